"""With a long lease, mounts switch to a replaced edge only after minutes.

Trigger: the cluster file has `lease = "10min"`. With --control the lease is 20 s.

Expected: the old edge has retired after 30 s, although the mount saves and flushes every second.
"""

import time
import tomllib

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_replacement():
    options = ["--servers", 1, "--shards", 1, "--mounts", 1, "--spare-edges", 1, "--rtt", "2ms"]
    with start_cluster(*options, "--lease", "20s" if IS_CONTROL else "10min") as cluster:
        time.sleep(2)
        old_address = tomllib.loads((cluster.directory / "cluster.toml").read_text())["site"][0][
            "edges"
        ][0]
        command_line = cluster.command_lines["edge-3"]
        cluster.run_admin(
            "replace-edge",
            "--site",
            "site-0",
            old_address,
            command_line[command_line.index("--listen") + 1],
        )
        for _ in range(30):
            (cluster.get_mount_path(0) / "file").write_text("data")
            run_epochfs("flush", cluster.get_mount_path(0))
            time.sleep(1)
            states = [edge["state"] for edge in cluster.get_admin_status()["edges"]]
            if "retiring" not in states:
                break
        return Outcome(
            "retiring" not in states, f"expected no retiring edge after 30 s; got {states}"
        )


run_reproducer(check_replacement)
