"""A mount that cannot reach its leader gets no relay while one follower cannot reach it either.

Trigger: the packets from the leader of three servers to a mount and to one follower are dropped.
The other follower has all its links, and the mount reaches a majority of the servers. Each answer
that names no leader restarts the time after which the mount would ask for a relay.

Expected: the intact follower relays, and the mount commits within 35 s.
With --control only the link to the mount is broken.
"""

import time

from support.files import write_file
from support.network_cluster import NetworkCluster
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 35


def commit_file(cluster):
    write_file(cluster.get_path(0, "file"), b"data")
    cluster.flush_mount(0)


def run_case():
    with NetworkCluster() as cluster:
        cluster.start_nodes(server_count=3, shard_count=1, edge_count=3, mount_count=1)
        cluster.wait_until_healthy()
        commit_file(cluster)
        if not IS_CONTROL:
            cluster.drop_packets("server-0", "server-1")
        time.sleep(5)
        cluster.drop_packets("server-0", "mount-0")
        caller_id = cluster.start_caller(commit_file, cluster)
        exit_code = cluster.wait_for_caller(caller_id, TIMEOUT_SECONDS)
        assert exit_code in (0, None)
        print(f"has_expired={' expired at' in cluster.read_log('server-0')}")
        return "committed", "committed" if exit_code == 0 else f"blocked for {TIMEOUT_SECONDS} s"


run_reproducer(run_case)
