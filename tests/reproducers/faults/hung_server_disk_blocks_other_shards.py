"""A read that hangs on one server's disk blocks mounts long after its shard has a new leader.

Trigger: the disk of server 0, one of three, stops answering reads and writes. A mount reads a file
of the shard that it leads. Three mounts then each create a file in the root directory.
Expected: all calls return within 45 s.
With --control, server 0 is also paused with SIGSTOP.
"""

import os
import signal
import time

from support.cluster import Cluster
from support.disks import move_node_to_nested_disk
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

MOUNT_COUNT = 3
TIMEOUT_SECONDS = 45


def run_case():
    with Cluster() as cluster:
        cluster.start_nodes(
            "--servers=3", "--shards=3", f"--mounts={MOUNT_COUNT}", "--edges=0", "-o", "busy_poll=0"
        )
        block_disk = move_node_to_nested_disk(cluster, "server-0")
        paths = [cluster.get_mount_path(index) for index in range(MOUNT_COUNT)]
        for index, path in enumerate(paths):
            (path / f"old-{index}").write_bytes(os.urandom(1 << 20))
            cluster.flush_mount(index)
        cluster.stop_node("server-0")  # The restart empties its caches.
        cluster.start_node("server-0")
        time.sleep(3)
        require_within(
            lambda: cluster.run_admin("status", "--json").stdout.count('"leader_count":1') == 3,
            60,
            "each server leads one shard",
        )
        for index, path in enumerate(paths):
            (path / f"recent-{index}").write_text("data")

        block_disk()
        if IS_CONTROL:
            os.kill(cluster.pids["server-0"], signal.SIGSTOP)
        deadline = time.monotonic() + TIMEOUT_SECONDS
        processes = [
            cluster.start_shell(
                f"cd {path} && cat old-? >/dev/null && sleep 1 && "
                f"echo data > new-{index} && echo done in $SECONDS s"
            )
            for index, path in enumerate(paths)
        ]
        outputs = [
            cluster.get_output(process, max(0, round(deadline - time.monotonic())))
            for process in processes
        ]
        print(outputs, cluster.run_admin("status", check=False).stdout, sep="\n")
        blocked_count = sum(not output.startswith("done") for output in outputs)
        return "blocked_mount_count=0", f"blocked_mount_count={blocked_count}"


run_reproducer(run_case)
