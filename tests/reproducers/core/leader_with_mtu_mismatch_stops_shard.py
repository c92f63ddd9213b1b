"""A leader whose switch port drops full-sized packets keeps its term, and its shard stops.

Trigger: the MTU of the leader's switch port falls to 1,400 bytes, while the server keeps 1,500.
Keepalives pass, and log entries do not. The other four servers and the mount are fully connected.

Expected: a save of 100 KiB succeeds within 50 s, because the shard has a majority.
Control: the port drops all packets.
"""

from support.network_cluster import NetworkCluster
from support.processes import EPOCHFS, require_within
from support.runner import IS_CONTROL, run_reproducer


def get_leader_id(cluster):
    return cluster.get_admin_status().get("shards", [{}])[0].get("leader")


def run_case():
    with NetworkCluster() as cluster:
        cluster.start_nodes(server_count=5, shard_count=1, edge_count=0, mount_count=1)
        for name in cluster.command_lines:
            # A veth pair would pass unsegmented packets of any size.
            cluster.run_ip_commands(name, "link set eth0 gso_max_segs 1")
        cluster.restart_node("mount-0")
        require_within(lambda: get_leader_id(cluster) == 0, 60, "server 0 to lead")
        path = cluster.get_path(0, "file")
        script = f"head -c 100K /dev/urandom >{path} && {EPOCHFS} flush {path} && echo saved"
        if (output := cluster.run_shell(script, 20)) != "saved":
            raise RuntimeError(f"the save before the fault gave {output=}")

        cluster.run_ip_commands(
            "admin", f"link set server-0 {'down' if IS_CONTROL else 'mtu 1400'}"
        )
        output = cluster.run_shell(script, 50)
        for name in ("server-0", "server-1", "mount-0"):
            print(name, *cluster.read_log(name).splitlines()[-4:], sep="\n  ")
        return "saved", output


run_reproducer(run_case)
