"""A server or an edge that has more clients than its limit on file descriptors admits."""

import os
import resource
import socket
from contextlib import ExitStack

import pytest
from harness import wait_until

DESCRIPTOR_LIMIT = 200


@pytest.mark.parametrize("name", ["server-2", "edge-0"])
def test_connections_leave_descriptors_for_the_log(start_cluster, name):
    cluster = start_cluster(servers=3, shards=1, mounts=1, rtt="2ms")
    resource.prlimit(cluster.get_pid(name), resource.RLIMIT_NOFILE, 2 * (DESCRIPTOR_LIMIT,))
    host, port = cluster.get_address(name).split(":")
    log_path = cluster.directory / f"log/{name}.log"
    with ExitStack() as stack:
        for _ in range(2 * DESCRIPTOR_LIMIT):
            stack.enter_context(socket.create_connection((host, int(port))))
        wait_until(lambda: "cannot accept a connection" in log_path.read_text())
        for index in range(40):  # More than two segments of the log.
            (cluster.mounts[0] / str(index)).write_bytes(os.urandom(1 << 20))
        cluster.flush(0)

    assert name in cluster.list_running_nodes()
