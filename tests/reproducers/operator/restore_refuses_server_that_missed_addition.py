"""`restore` refuses the copy of a server that was down when another server was added.

Trigger: server 2 is down from before `admin add-server` until the backup. The operator restores the
cluster with a new address for the added server. With --control server 2 returns before the backup.

Expected: the plan applies to each data directory, and server 2 learns the new address.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_command, wait_until
from support.runner import IS_CONTROL, run_reproducer


def restore_backup():
    options = ["--servers=3", "--spare-servers=2", "--shards=1", "--mounts=0", "--edges=0"]
    with start_cluster(*options) as cluster:
        cluster.wait_until_healthy()
        cluster.stop_node("server-2")
        old_address, new_address = map(cluster.get_address, ["server-3", "server-4"])
        cluster.run_admin("add-server", old_address)
        require_within((cluster.get_data_path("server-3") / "cluster-map").exists, 60, "the map")
        if IS_CONTROL:
            cluster.start_node("server-2")
            cluster.run_admin("status", "--wait=50s")
        for name in list(cluster.pids):
            cluster.stop_node(name)

        names = cluster.list_nodes("server")[:4]
        result = run_command(
            *(EPOCHFS, "restore", cluster.work_directory / "plan", "--replace"),
            *map(cluster.get_data_path, names),
            f"--config={cluster.directory}/cluster.toml",
            f"--authority={cluster.directory}/authority",
            *("--server", "3", new_address),
            check=False,
        )
        print(result.stderr)
        if result.returncode != 0:
            return "new address", "refusal"
        cluster.command_lines["server-3"] = [
            str(word).replace(old_address, new_address)
            for word in cluster.command_lines["server-3"]
        ]
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        map_path = cluster.get_data_path("server-2") / "cluster-map"
        has_new_address = wait_until(lambda: new_address.encode() in map_path.read_bytes(), 60)
        return "new address", "new address" if has_new_address else "no new address"


run_reproducer(restore_backup)
