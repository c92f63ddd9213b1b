"""An unlinked file keeps its space after its last user was killed during a `write`.

Trigger: two mounts have a file of 32 MiB open, and the first unlinks it and is stopped for 3 s. The
second mount's process blocks in `write` and is killed. That mount keeps changing other files.
Expected: the space is free within 50 s of the last `close`. `--control` kills it without the
`write`.
"""
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

WRITE_SOURCE = """
import os, sys
descriptor = os.open(sys.argv[1], os.O_WRONLY)
print()
input()
os.write(descriptor, b"x")
print()
input()
os.write(descriptor, b"x")
input()
"""


def check_space():
    with start_cluster("--servers=1", "--shards=1", "-o", "busy_poll=0") as cluster:
        first, second = list(map(cluster.get_mount_path, range(2)))
        (second / "work").mkdir()
        (first / "file").write_bytes(os.urandom(32 << 20))
        descriptor = os.open(first / "file", os.O_RDONLY)
        writer = cluster.start_python(
            "writer",
            WRITE_SOURCE,
            second / "file",
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        writer.stdout.readline()
        (first / "file").unlink()
        writer.stdin.write(b"\n")
        writer.stdout.readline()
        os.pread(descriptor, 1, 0)
        run_epochfs("flush", first)
        os.kill(cluster.pids["mount-0"], signal.SIGSTOP)
        if not IS_CONTROL:
            writer.stdin.write(b"\n")
        time.sleep(1)
        writer.kill()
        time.sleep(2)
        os.kill(cluster.pids["mount-0"], signal.SIGCONT)
        writer.wait(10)
        time.sleep(1)
        os.close(descriptor)
        for index in range(50):
            (second / "work/log").write_text(str(index))
            time.sleep(1)
            used_bytes = cluster.get_admin_status(check=True)["shards"][0]["used_bytes"]
            if used_bytes < 1 << 20:
                break
        return make_outcome(
            used_bytes < 1 << 20, "under 1 MiB used", f"used_bytes={used_bytes} after {index + 1} s"
        )


run_reproducer(check_space)
