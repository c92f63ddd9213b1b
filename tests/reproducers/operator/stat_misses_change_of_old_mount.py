"""During an upgrade, `stat` misses the changes of 0.3.0 mounts.

Trigger: the documented upgrade has reached step 4. Servers, edges and one mount run the current
release. Two mounts still run 0.3.0, and create subdirectories of one directory in turn. After each
mkdir has returned, the new mount calls stat on the directory. With --control all mounts are
upgraded.

Expected: st_nlink counts every subdirectory.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY
from support.runner import IS_CONTROL, Outcome, run_reproducer

ROUND_COUNT = 40


def check_link_counts():
    with start_cluster(
        "--servers=3", "--shards=1", "--mounts=3", binary=RELEASED_BINARY
    ) as cluster:
        cluster.upgrade_servers_and_edges()
        for index in (0, 1, 2) if IS_CONTROL else (2,):
            cluster.restart_node(f"mount-{index}", EPOCHFS)
        directories = [cluster.get_mount_path(index) / "common" for index in range(3)]
        directories[0].mkdir()
        stale_count = 0
        for index in range(ROUND_COUNT):
            (directories[index % 2] / f"child-{index}").mkdir()
            stale_count += directories[2].stat().st_nlink != index + 3
        return Outcome(
            stale_count == 0,
            f"expected 0 of {ROUND_COUNT} stale link counts on the new mount; got {stale_count}",
        )


run_reproducer(check_link_counts)
