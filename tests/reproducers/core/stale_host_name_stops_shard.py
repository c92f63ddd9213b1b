"""A shard stays down for good after a host name has briefly led to another of its servers.

Trigger: the cluster file has host names. Two of three servers restart and receive each other's IP
address, as containers and DHCP clients can. The name service follows 3 s later. With --one-server,
only server 1 restarts, and its name has the address of server 2 for 3 s.

Expected: within 30 s of the update, the shard is healthy and a save succeeds.
Control: the name service is updated before the servers start.
"""

import sys
import time

from support.cluster import start_cluster
from support.host_names import PORT, recreate_with_host_names, set_option
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        hosts = recreate_with_host_names(cluster, "server")
        first, second = hosts.ip_addresses["server-1"], hosts.ip_addresses["server-2"]
        if "--one-server" in sys.argv:
            stale_addresses, current_addresses = {"server-1": second}, {"server-1": first}
        else:
            stale_addresses = {"server-1": first, "server-2": second}
            current_addresses = {"server-1": second, "server-2": first}

        for name in current_addresses:
            cluster.stop_node(name)
        for name, ip_address in (current_addresses if IS_CONTROL else stale_addresses).items():
            hosts.set_address(name, ip_address)
        for name, ip_address in current_addresses.items():
            set_option(cluster.command_lines[name], "--listen", f"{ip_address}:{PORT}")
            cluster.start_node(name)
        time.sleep(3)
        for name, ip_address in current_addresses.items():
            hosts.set_address(name, ip_address)

        is_healthy = wait_until(cluster.is_healthy, 30, 1)
        output = cluster.run_shell(f"cp /etc/passwd {cluster.get_path(0)} && echo saved", 8)
        result = cluster.run_admin("status", check=False)
        print(result.stdout, result.stderr)
        return {"is_healthy": True, "save": "saved"}, {"is_healthy": is_healthy, "save": output}


run_reproducer(run_case)
