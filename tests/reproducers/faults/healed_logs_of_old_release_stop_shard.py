"""Logs that release 0.4.0 has refilled still count as lost, so a healthy shard does not start.

Trigger: on release 0.4.0, server 1 loses its log and catches up. Later server 2 does the same. All
servers then stop, and start with this release. With --mixed server 2 still runs 0.4.0, as after
a power loss during a rolling upgrade. With --control only server 1 has lost its log.

Expected: the shard starts, because all three logs are complete.
"""

import sys

from support.cluster import start_cluster
from support.files import write_file
from support.processes import EPOCHFS, RELEASED_BINARY_0_4_0, require_within
from support.runner import IS_CONTROL, run_reproducer

DAMAGED_NAMES = ["server-1"] if IS_CONTROL else ["server-1", "server-2"]
REFUSAL_MESSAGE = "a majority of its replicas has lost log entries"


def run_case():
    options = ["--servers=3", "--shards=1", "--edges=0", "--mounts=1"]
    with start_cluster(*options, binary=RELEASED_BINARY_0_4_0) as cluster:
        server_names = cluster.list_nodes("server")
        for name in DAMAGED_NAMES:
            cluster.stop_node(name)
            for path in cluster.get_data_path(name).glob("shard-0/current/log/*.segment"):
                with open(path, "r+b") as file:
                    file.write(b"damage")
            cluster.start_node(name)
            cluster.wait_until_healthy()
            write_file(cluster.get_path(0, name), b"saved data")
        for name in ["mount-0", *server_names]:
            cluster.stop_node(name)
        log_lengths = {name: len(cluster.read_log(name)) for name in server_names}
        for name in server_names:
            is_upgraded = name != "server-2" or "--mixed" not in sys.argv
            cluster.start_node(name, EPOCHFS if is_upgraded else None)

        def has_logged(message):
            return any(
                message in cluster.read_log(name)[log_lengths[name] :] for name in server_names
            )

        require_within(lambda: has_logged("leading term") or has_logged(REFUSAL_MESSAGE))
        return "a leader", "a leader" if has_logged("leading term") else REFUSAL_MESSAGE


run_reproducer(run_case)
