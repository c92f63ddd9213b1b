"""A new address for one server makes a grown cluster lose its leader during a rolling restart.

Trigger: two of three bootstrap servers were replaced. The third gets another port in the cluster
file. It and one added server are restarted, so a majority runs with the new file.
Expected: a mount saves a file while all three servers run. With --control, only one bootstrap
server was replaced.
"""

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=3", "--shards=1", "--spare-servers=2", "--mounts=1", "--edges=0"]
    with start_cluster(*options, "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        replaced_ids = [0] if IS_CONTROL else [0, 1]
        for server_id in replaced_ids:
            address = cluster.get_address(f"server-{server_id + 3}")
            cluster.run_admin("replace-server", server_id, address)
        cluster.run_admin("status", "--wait=100s")
        for server_id in replaced_ids:
            cluster.stop_node(f"server-{server_id}")

        old_address = cluster.get_address("server-2")
        new_address = f"{old_address.split(':')[0]}:7900"
        config_path = cluster.directory / "cluster.toml"
        text = config_path.read_text().replace(old_address, new_address)
        config_path.write_text(f"previous_servers = {[old_address]}\n{text}")
        cluster.restart_node("server-2")
        require_within(cluster.get_admin_status, 60, "a leader")
        cluster.restart_node("server-3")
        output = cluster.run_shell(f"echo data > {cluster.get_path(0, 'file')} && echo saved", 15)
        for name in ("server-3", "server-4"):
            lines = cluster.read_log(name).splitlines()
            print(*[line for line in lines if "ignoring the server" in line][:1])
        return "saved", output


run_reproducer(run_case)
