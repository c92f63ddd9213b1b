"""A repeated `init` silently leaves the old cluster file in the directory of an added server.

Trigger: a server is added with --setup. A bootstrap server then gets another port in the cluster
file, `init` is repeated, and each server is restarted from its directory in setup/.
Expected: `init` updates every copy of the cluster file, so an import succeeds.
Control: the new cluster file is copied into the added server's directory by hand.
"""

import shutil

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=2", "--spare-servers=1", "--mounts=0", "--edges=0"]
    with start_cluster(*options) as cluster:
        setup_path = cluster.work_directory / "setup"
        config_path = cluster.directory / "cluster.toml"
        shutil.copytree(cluster.directory / "authority", setup_path / "authority")
        run_epochfs("init", config_path, setup_path)
        old_address, added_address = map(cluster.get_address, cluster.list_nodes("server"))
        cluster.run_admin("add-server", added_address, "--setup", setup_path)
        cluster.run_admin("status", "--wait=100s")

        new_address = f"{old_address.split(':')[0]}:7900"
        text = config_path.read_text().replace(old_address, new_address)
        config_path.write_text(f"previous_servers = {[old_address]}\n{text}")
        result = run_epochfs("init", config_path, setup_path)
        print(result.stdout + result.stderr, end="")
        copy_path = setup_path / "server-1/cluster.toml"
        if IS_CONTROL:
            shutil.copy(config_path, copy_path)
        for name in cluster.list_nodes("server"):
            cluster.stop_node(name)
            script = (
                f"cd {setup_path / name} && . ./options && exec {EPOCHFS} server $OPTIONS "
                "--config cluster.toml --credential credential.pem "
                f"--data-directory {cluster.get_data_path(name)}"
            )
            cluster.start_logged_process(name, "sh", "-c", script)
        source_path = cluster.work_directory / "source"
        for index in range(200):
            (source_path / str(index) / "child").mkdir(parents=True)
        exit_status, output = run_with_timeout(
            [EPOCHFS, "import", source_path, "/copy", *cluster.get_admin_options()], 35
        )
        print(output[-500:])
        return {"has_new_address": True, "exit_status": 0}, {
            "has_new_address": new_address in copy_path.read_text(),
            "exit_status": exit_status,
        }


run_reproducer(run_case)
