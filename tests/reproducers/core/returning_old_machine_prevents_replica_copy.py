"""A replaced machine that boots again keeps its replacement from ever copying the shard.

Trigger: server 1 dies. The operator replaces it as docs/deployment.md says, under the same host
name. The old machine is then repaired and boots at its old IP address, with its service enabled.

Expected: the shard becomes healthy within 30 s.
Control: the old machine stays off.
"""

from support.cluster import start_cluster
from support.files import MIB, write_random_file
from support.host_names import PORT, recreate_with_host_names, set_option, start_replacement
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

# Exceeds the log of a server, so that the new machine needs a copy.
FILE_BYTES = 300 * MIB


def run_case():
    options = ["--servers=3", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms"]
    with start_cluster(*options, "--bandwidth=0", "-o", "disk_cache=0") as cluster:
        hosts = recreate_with_host_names(cluster, "server")
        write_random_file(cluster.get_path(0, "artifact"), FILE_BYTES)
        cluster.kill_node("server-1")
        old_address = f"{hosts.ip_addresses['server-1']}:{PORT}"
        set_option(cluster.command_lines["server-1"], "--listen", old_address)
        start_replacement(cluster, hosts, "server-1", "127.0.9.20")
        if not IS_CONTROL:
            cluster.start_node("server-1")
        wait_until(lambda: not cluster.is_healthy(), 3)
        is_healthy = wait_until(cluster.is_healthy, 30, 1)
        print(cluster.run_admin("status").stdout)
        for name in ("server-0", "server-1", "new-server-1"):
            print(name, *cluster.read_log(name).splitlines()[-2:], sep="\n  ")
        return {"is_healthy": True}, {"is_healthy": is_healthy}


run_reproducer(run_case)
