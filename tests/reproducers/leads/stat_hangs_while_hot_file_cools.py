"""A `stat` that arrives while a hot file cools waits for as long as another mount appends.

Trigger: three mounts make a file hot with `touch`. One of them is stopped for 1.5 s. Meanwhile a
fourth starts to append every millisecond, and then a fifth calls `stat`. EDGE_COUNT defaults to 0.
Expected: `stat` returns within 15 s. `--control` omits the `touch` calls.
"""
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

APPEND_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
input()
while True:
    os.write(descriptor, b"x")
    time.sleep(0.001)
"""


def check_progress():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--edges",
        os.environ.get("EDGE_COUNT", 0),
        "--mounts=5",
        "-o",
        "busy_poll=0",
    ) as cluster:
        durations = []
        for round_index in range(4):
            paths = [
                mount / f"file-{round_index}"
                for mount in list(map(cluster.get_mount_path, range(5)))
            ]
            paths[0].write_text("x")
            writer = cluster.start_python(
                "writer", APPEND_SOURCE, paths[3], stdin=subprocess.PIPE, bufsize=0
            )
            time.sleep(0.5)
            for path in [] if IS_CONTROL else 4 * paths[:3]:
                os.utime(path)
            if round_index % 2 == 0:
                paths[4].stat()
            os.kill(cluster.pids["mount-0"], signal.SIGSTOP)
            writer.stdin.write(b"\n")
            time.sleep(0.7)
            start_time = time.monotonic()
            caller = cluster.start_logged_process("caller", "stat", paths[4])
            time.sleep(0.8)
            os.kill(cluster.pids["mount-0"], signal.SIGCONT)
            has_returned = wait_until(lambda: caller.poll() is not None, 15)
            assert writer.poll() is None
            writer.kill()
            assert caller.wait(30) == 0
            durations.append(round(time.monotonic() - start_time, 1))
            if not has_returned:
                break
        return make_outcome(
            has_returned,
            "stat returns beside the writer",
            f"has_returned={has_returned}; durations={durations} s",
        )


run_reproducer(check_progress)
