"""After one session expiry, open files are never protected against a later unlink again.


Trigger: a program on mount 0 has a file open and mapped. A cut outlasts the session and loses
nothing. The file keeps its name throughout. 15 s after the next session has opened, with no fault
in progress, mount 1 replaces the file by rename, as docs/processes.md advises for libraries.

Expected: the descriptor and the mapping still return the old content.
With --control there is no cut.
"""

import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

READER = """
import errno, mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_RDONLY)
mapping = mmap.mmap(descriptor, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
print(mapping[:3].decode(), flush=True)
sys.stdin.readline()
try:
    print("read", os.pread(descriptor, 3, 0).decode(), flush=True)
except OSError as error:
    print("read", errno.errorcode[error.errno], flush=True)
print("load", mapping[:3].decode(), flush=True)
"""


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        reader_path, writer_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        (writer_path / "library").write_bytes(b"old" * 100_000)
        cluster.flush_mount(1)
        reader = cluster.start_process(
            sys.executable,
            "-c",
            READER,
            reader_path / "library",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert reader.stdout.readline() == "old\n"
        if not IS_CONTROL:
            cluster.partition_nodes("site-0")
            time.sleep(6)
            cluster.heal_partitions()
            assert wait_until(lambda: cluster.count_sessions(0) > 1, 30), "no session expired"
        session_count = cluster.count_sessions(0)
        time.sleep(15)

        (writer_path / "library.new").write_bytes(b"new")
        (writer_path / "library.new").rename(writer_path / "library")
        time.sleep(1)
        cluster.flush_mount(1)
        time.sleep(1)
        lines = reader.communicate("\n", timeout=30)[0].splitlines()
        assert cluster.count_sessions(0) == session_count, "a session expired without a cut"
        return "read old, load old, status 0", ", ".join([*lines, f"status {reader.returncode}"])


run_reproducer(run_case)
