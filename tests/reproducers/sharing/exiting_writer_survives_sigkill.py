"""A process that exits with a changed file open cannot be killed while its mount is cut off.


Trigger: the mount is isolated. A process writes to an open file and calls _exit, as any program
with redirected output does. The implicit close waits for a save. The process then gets SIGKILL.

Expected: it ends within 15 s. With --control it calls close itself before it exits.
"""

import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

WRITER = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(descriptor, b"first")
print("written", flush=True)
command = sys.stdin.readline()
os.write(descriptor, b"second")
if command == "close\\n":
    os.close(descriptor)
os._exit(0)
"""


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:
        writer = cluster.start_process(
            sys.executable,
            "-c",
            WRITER,
            cluster.get_mount_path(0) / "file",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert writer.stdout.readline() == "written\n"
        cluster.partition_nodes("mount-0")
        time.sleep(0.5)
        writer.stdin.write("close\n" if IS_CONTROL else "exit\n")
        time.sleep(2)
        writer.kill()
        has_ended = wait_until(lambda: writer.poll() is not None, 15)
        return (
            "the process ends",
            "the process ends" if has_ended else "it survives SIGKILL for 15 s",
        )


run_reproducer(run_case)
