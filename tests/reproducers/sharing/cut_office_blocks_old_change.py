"""A cut office blocks a file that it changed long ago, if its mount has been active elsewhere.


Trigger: mount 0 edits a header that mount 1 created, and then only appends one line per second to
an unrelated log. 60 s after the edit, site 0 is cut off. The idle time is counted per session, so
the edge-backed lease on the header lasts for as long as the mount makes any change.

Expected: site 1 reads the header once the session has expired (lease 3 s; timeout 20 s).
With --control mount 0 is idle for those 60 s.
"""

import subprocess
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        editor_path, reader_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        for name in ("include", "logs"):
            (reader_path / name).mkdir()
        (reader_path / "include/header.h").write_text("old")
        with open(editor_path / "logs/log", "ab", buffering=0) as log:
            (editor_path / "include/header.h").write_text("new")
            for _ in range(60):
                if not IS_CONTROL:
                    log.write(b"line\n")
                time.sleep(1)

        cluster.partition_nodes("site-0")
        reader = cluster.start_process(
            "cat", reader_path / "include/header.h", stdout=subprocess.DEVNULL
        )
        wait_until(lambda: reader.poll() is not None, 20)
        return (
            "the read returns",
            "the read returns" if reader.poll() == 0 else "the read still waits",
        )


run_reproducer(run_case)
