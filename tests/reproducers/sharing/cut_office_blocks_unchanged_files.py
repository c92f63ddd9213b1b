"""A cut office blocks files that it has never changed, for the whole cut.


Mount 1 (site 1) creates all files. Three mounts of site 0, two of which have written some unrelated
output files, then each do one thing, and flush:   prefetch: rewrite 2 of the 20 files in 4 of the
10 directories of a source tree   read:     open a file with O_RDWR, read it and close it, as a
reader of an SQLite database does   rmdir:    call rmdir on a directory that is not empty, which
fails Site 0 is then cut off.

Expected: site 1 reads a file in an untouched source directory, the database, and the file in the
directory, at the latest after the sessions of site 0 have expired (lease 3 s; timeout 30 s).
With --control, site 0 only reads the same paths through O_RDONLY.
"""

import contextlib
import os
import subprocess
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

UNCHANGED_PATHS = {"prefetch": "source/8/15", "read": "data/database", "rmdir": "spool/job/file"}


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=5", "--lease=3s", "-o", "busy_poll=0"
    ) as cluster:
        owner_path = cluster.get_mount_path(1)
        source_paths = [f"source/{index // 20}/{index % 20}" for index in range(200)]
        for path in [*source_paths, "data/database", "spool/job/file"]:
            (owner_path / path).parent.mkdir(parents=True, exist_ok=True)
            (owner_path / path).write_bytes(b"content")
        for index in (2, 4):
            (owner_path / f"output-{index}").mkdir()
        cluster.flush_mount(1)
        time.sleep(32)  # No object counts as recently changed by mount 1 any more.
        for index in (2, 4):
            for file_index in range(5):
                (cluster.get_mount_path(index) / f"output-{index}/{file_index}").write_bytes(b"x")

        for directory_index in range(4):
            for file_index in range(2):
                path = cluster.get_mount_path(0) / f"source/{directory_index}/{file_index}"
                if IS_CONTROL:
                    path.read_bytes()
                else:
                    path.write_bytes(b"edited")
        with contextlib.suppress(OSError):
            (os.listdir if IS_CONTROL else os.rmdir)(cluster.get_mount_path(4) / "spool/job")
        with open(
            cluster.get_mount_path(2) / "data/database", "rb" if IS_CONTROL else "r+b"
        ) as file:
            file.read()
        for index in (0, 2, 4):
            cluster.flush_mount(index)
        time.sleep(2)

        cluster.partition_nodes("site-0")
        readers = {
            name: cluster.start_process(
                "cat", cluster.get_mount_path(3) / path, stdout=subprocess.DEVNULL
            )
            for name, path in UNCHANGED_PATHS.items()
        }
        wait_until(lambda: all(reader.poll() is not None for reader in readers.values()), 30)
        blocked_names = [name for name, reader in readers.items() if reader.poll() != 0]
        return "blocked cases []", f"blocked cases {blocked_names}"


run_reproducer(run_case)
