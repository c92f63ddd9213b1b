"""A long cut discards the stores to a mapped file that no other mount uses, and disables the mount.


Trigger: on the only mount, a process writes its output through a shared mapping, as a linker does.
The office, whose edges stay reachable, is cut off for longer than the lease.

Expected: the process pauses and finishes, and an unrelated mkdir succeeds afterwards.
With --control the process uses pwrite.
"""

import errno
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

WRITER = """
import mmap, os, resource, sys, time
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_RDWR | os.O_CREAT)
os.ftruncate(descriptor, 100 * 4096)
mapping = mmap.mmap(descriptor, 0)
print("mapped", flush=True)
for page_index in range(100):
    if sys.argv[2] == "pwrite":
        os.pwrite(descriptor, b"x", page_index * 4096)
    else:
        mapping[page_index * 4096] = ord("x")
    time.sleep(0.1)
os.fsync(descriptor)
"""


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=3s", "-o", "busy_poll=0") as cluster:
        mount_path = cluster.get_mount_path(0)
        writer = cluster.start_process(
            sys.executable,
            "-c",
            WRITER,
            mount_path / "output",
            "pwrite" if IS_CONTROL else "store",
            stdout=subprocess.PIPE,
            text=True,
        )
        assert writer.stdout.readline() == "mapped\n"
        time.sleep(1)
        cluster.partition_nodes("site-0")
        time.sleep(7)
        cluster.heal_partitions()
        exit_status = writer.wait(60)
        try:
            (mount_path / "unrelated").mkdir()
            outcome = "succeeded"
        except OSError as error:
            outcome = errno.errorcode[error.errno]
        return "writer status 0, mkdir succeeded", f"writer status {exit_status}, mkdir {outcome}"


run_reproducer(run_case)
