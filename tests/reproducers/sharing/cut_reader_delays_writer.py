"""A write waits for the expiry of a mount that has only read the file, and was then cut off.

Trigger: mount 0 reads a file and closes it. Its office is cut off before it becomes idle.
Expected: a write on mount 1 returns within a third of the lease period.
Control: mount 0 does not read the file.
"""

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 10


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--sites=2", "--rtt=4ms") as cluster:
        write_file(cluster.get_path(1, "file"), b"old")
        if not IS_CONTROL:
            read_file(cluster.get_path(0, "file"))
        cluster.partition_nodes("site-0")
        caller_id = cluster.start_caller(write_file, cluster.get_path(1, "file"), b"new")
        exit_code = cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
        cluster.heal_partitions()
        assert exit_code == 0 or cluster.wait_for_caller(caller_id, 60) == 0
        return "is_delayed=False", f"is_delayed={exit_code is None}"


run_reproducer(run_case)
