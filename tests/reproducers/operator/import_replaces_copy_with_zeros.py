"""`import` replaces a whole copy with zeros that the source never had, and exits with 0.

Trigger: a program truncates a source file of 1 MiB, as `>` does, after the import has opened it and
while the import waits for a round trip.

Expected: the import skips the file and fails, or the copy is a version of the source.
Control: the file has 32 KiB.
"""

import os
import select

from support.cluster import start_cluster
from support.files import KIB, LIBC, MIB, read_file, write_file
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_BYTES = 32 * KIB if IS_CONTROL else MIB
IN_OPEN = 0x20


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=60ms") as cluster:
        source_path = cluster.work_directory / "source" / "output.o"
        source_path.parent.mkdir()
        command = [EPOCHFS, "import", source_path.parent, "/copy", *cluster.get_admin_options()]
        versions = [b"1" * FILE_BYTES, b"2" * FILE_BYTES, b""]
        write_file(source_path, versions[0])
        run_command(*command)
        write_file(source_path, versions[1])
        # The import must recall this mount's lease, which takes the round trip.
        copy_path = cluster.get_path(0, "copy/output.o")
        os.utime(copy_path)

        descriptor = LIBC.inotify_init()
        LIBC.inotify_add_watch(descriptor, bytes(source_path), IN_OPEN)
        process = cluster.start_process(*command)
        if not select.select([descriptor], [], [], 30)[0]:
            raise RuntimeError(f"the import has not opened path={source_path}")
        select.select([], [], [], 0.02)
        os.truncate(source_path, 0)
        exit_status = process.wait(60)

        content = read_file(copy_path)
        return Outcome(
            content in versions,
            f"expected a version of the source; got {exit_status=} and a copy with "
            f"size_bytes={len(content)} and zero_count={content.count(0)}",
        )


run_reproducer(run_case)
