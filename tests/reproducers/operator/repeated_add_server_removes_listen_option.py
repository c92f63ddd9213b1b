"""A repeated `admin add-server --setup` rewrites the server's options so that it cannot start.

Trigger: a server with a numeric address replaces a bootstrap server, whose entry in the cluster
file is then overwritten with that address, as docs/operations.md allows. `add-server` is repeated.
Expected: the server starts from its directory in setup/, because repeating is harmless.
Control: the cluster file stays as it was.
"""

import shutil

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_with_timeout
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--spare-servers=1", "--mounts=1", "--edges=0"
    ) as cluster:
        setup_path = cluster.work_directory / "setup"
        shutil.copytree(cluster.directory / "authority", setup_path / "authority")
        old_address, new_address = map(cluster.get_address, cluster.list_nodes("server"))
        cluster.run_admin("replace-server", 0, new_address, "--setup", setup_path)
        cluster.run_admin("status", "--wait=60s")
        if not IS_CONTROL:
            config_path = cluster.directory / "cluster.toml"
            config_path.write_text(config_path.read_text().replace(old_address, new_address))
        cluster.run_admin("add-server", new_address, "--setup", setup_path)

        cluster.stop_node("server-1")
        script = (
            f"cd {setup_path}/server-1 && . ./options && exec {EPOCHFS} server $OPTIONS "
            "--config cluster.toml --credential credential.pem "
            f"--data-directory {cluster.get_data_path('server-1')}"
        )
        exit_status, output = run_with_timeout(["sh", "-c", script], 4)
        return make_outcome(
            exit_status is None, "a running server", (exit_status, output.splitlines()[-1])
        )


run_reproducer(run_case)
