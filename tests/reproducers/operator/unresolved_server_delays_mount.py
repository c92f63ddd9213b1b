"""A mount waits for the name lookup of one listed server, although all others answer at once.

Trigger: the mount lists three running servers by address, and a fourth by a name whose name server
is silent. Runs in private network and mount namespaces.
Expected: the mount starts within 5 s, because the query for revocations has a timeout of 3 s.
Control: the fourth entry is the address of a stopped server.
"""

import socket
import time

from support.cluster import start_cluster
from support.mounts import start_mount
from support.processes import run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--mounts=1", "--rtt=2ms") as cluster:
        listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        listener.bind(("127.0.53.1", 53))
        config_path = cluster.directory / "resolv.conf"
        config_path.write_text("nameserver 127.0.53.1\n")
        run_command("mount", "--no-mtab", "--bind", config_path, "/etc/resolv.conf")
        addresses = cluster.list_server_addresses()
        addresses.append("127.0.0.1:7400" if IS_CONTROL else "server.test:7400")
        cluster.list_server_addresses = lambda: addresses
        start_time = time.monotonic()
        start_mount(cluster, "new")
        elapsed_seconds = time.monotonic() - start_time
        return make_outcome(elapsed_seconds < 5, "at most 5 s", f"{elapsed_seconds:.1f} s")


run_reproducer(run_case)
