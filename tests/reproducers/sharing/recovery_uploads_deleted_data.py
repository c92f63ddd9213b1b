"""The recovery of a dead mount uploads its deleted temporary files three times, while others wait.


Trigger: on a link of 20 Mbit/s with a lease of 3 s, a mount writes, closes and deletes 40 MiB of
temporary files, saves an output of 5 bytes, and is killed. The backlog limit counts the folded
size, which is a few bytes, but the recovery reads the unfolded epochs from every edge.

Expected: another site reads the output within 25 s; the session expires after about 4 s.
With --control there are no temporary files.
"""

import json
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.processes import run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 25


def run_case():
    options = ["--servers", 1, "--sites", 2, "--lease", "3s", "--bandwidth", "20Mbit"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        contents = [os.urandom(512 << 10) for _ in range(0 if IS_CONTROL else 80)]
        build_path = cluster.get_mount_path(0) / "build"
        build_path.mkdir()
        cluster.flush_mount(0)
        for content in contents:
            (build_path / "temporary").write_bytes(content)
            (build_path / "temporary").unlink()
        (build_path / "output").write_text("saved")
        cluster.send_signal("mount-0", signal.SIGKILL)

        start_time = time.monotonic()
        reader = cluster.start_process(
            "cat", cluster.get_mount_path(1) / "build/output", stdout=subprocess.DEVNULL
        )
        wait_until(lambda: reader.poll() is not None, 75)
        duration_seconds = time.monotonic() - start_time
        status = json.loads(run_epochfs("cluster", "status", cluster.directory, "--json").stdout)
        print("WAN traffic of site-0:", status["sites"]["site-0"])
        expected = f"the read returns within {TIMEOUT_SECONDS} s"
        if reader.poll() == 0 and duration_seconds <= TIMEOUT_SECONDS:
            return expected, expected
        return expected, f"cat has exit status {reader.poll()} after {duration_seconds:.0f} s"


run_reproducer(run_case)
