"""The pause of one follower blocks a mount for over 5 s, because it still relays for that mount.

Trigger: the link from the leader to a mount is broken until a follower relays, and is repaired.
Ten seconds later, with all links intact, that follower is paused.

Expected: a save returns within 4 s, as after the failure of any one server.
With --control the other follower is paused.
"""

import signal
import time

from support.files import write_file
from support.network_cluster import NetworkCluster
from support.runner import IS_CONTROL, Outcome, run_reproducer


def measure_commit_seconds(cluster):
    start_time = time.monotonic()
    write_file(cluster.get_path(0, "file"), b"data")
    cluster.flush_mount(0)
    return time.monotonic() - start_time


def run_case():
    with NetworkCluster() as cluster:
        cluster.start_nodes(server_count=3, shard_count=1, edge_count=3, mount_count=1)
        time.sleep(2)
        cluster.drop_packets("server-0", "mount-0")
        print(f"the relay started after {measure_commit_seconds(cluster):.1f} s")
        address = cluster.addresses["mount-0"]
        cluster.run_ip_commands("server-0", f"neighbour delete {address} dev eth0")
        time.sleep(10)
        (name,) = (
            name
            for name in ("server-1", "server-2")
            if ("relaying" in cluster.read_log(name)) != IS_CONTROL
        )
        measure_commit_seconds(cluster)
        cluster.send_signal(name, signal.SIGSTOP)
        delay_seconds = measure_commit_seconds(cluster)
        return Outcome(delay_seconds < 4, f"expected under 4 s; got {delay_seconds:.1f} s")


run_reproducer(run_case)
