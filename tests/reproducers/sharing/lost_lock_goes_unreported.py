"""The holder of a lost lock reads a half-finished update without EIO, and a descendant still
writes.


Trigger: a process on mount 0 holds a flock, and a cut outlasts its session. Mount 1 takes the lock
and writes the first half of an update. Then:   read:  an unrelated process on mount 0 reads the
file, which fills the page cache. The holder's          read on its locked descriptor is then served
without a request.   write: a grandchild of the holder, which has inherited the locked descriptor
and whose parent has          exited, as after `sh -c 'command &'`, creates a file.

Expected: both fail with EIO. With --control nobody else reads, and the parent stays alive.
"""

import fcntl
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

HOLDER = """
import errno, fcntl, os, sys

def print_outcome(name, call):
    try:
        print(name, call(), flush=True)
    except OSError as error:
        print(name, errno.errorcode[error.errno], flush=True)

def create_file():
    os.close(os.open(sys.argv[1] + ".output", os.O_WRONLY | os.O_CREAT))
    return "succeeded"

descriptor = os.open(sys.argv[1], os.O_RDONLY)
fcntl.flock(descriptor, fcntl.LOCK_EX)
pipe_reader, pipe_writer = os.pipe()
if os.fork() == 0:
    os.close(pipe_writer)
    if os.fork() == 0:
        if os.read(pipe_reader, 1):
            print_outcome("write", create_file)
    elif sys.argv[2] == "control":
        os.wait()
    os._exit(0)
print("locked", flush=True)
sys.stdin.readline()
print_outcome("read", lambda: os.pread(descriptor, 100, 0).decode())
os.write(pipe_writer, b"x")
sys.stdin.readline()
"""


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        paths = [cluster.get_mount_path(index) / "record" for index in range(2)]
        paths[1].write_text("old-old")
        holder = cluster.start_process(
            sys.executable,
            "-c",
            HOLDER,
            paths[0],
            "control" if IS_CONTROL else "trigger",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert holder.stdout.readline() == "locked\n"
        cluster.partition_nodes("site-0")
        with open(paths[1], "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"new")
            cluster.heal_partitions()
            assert wait_until(lambda: cluster.count_sessions(0) > 1, 30), "no session expired"
            time.sleep(1)
            if not IS_CONTROL:
                paths[0].read_text()
            holder.stdin.write("\n")
            outcomes = [holder.stdout.readline().strip() for _ in range(2)]
        return "read EIO, write EIO", ", ".join(outcomes)


run_reproducer(run_case)
