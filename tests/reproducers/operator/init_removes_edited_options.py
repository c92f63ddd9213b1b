"""Each repeated `init` silently removes a server's edited options and replaces its credential.

Trigger: `add-server --setup` also names a bootstrap server, which the cluster accepts as a no-op.
That server's address later changes in the cluster file.
Expected: a repeated `init` keeps the edited --disk-limit and the credential.
Control: `add-server` names only the new server.
"""

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=0") as cluster:
        setup_path = cluster.work_directory / "setup"
        config_path = cluster.directory / "cluster.toml"
        setup_path.mkdir()
        run_command("cp", "-a", cluster.directory / "authority", setup_path)
        run_epochfs("init", config_path, setup_path)
        address = cluster.get_address("server-0")
        addresses = ["127.0.0.2:7400", *([] if IS_CONTROL else [address])]
        cluster.run_admin("add-server", *addresses, "--setup", setup_path)
        config_path.write_text(config_path.read_text().replace(address, "127.0.0.3:7400"))
        options_path = setup_path / "server-0/options"
        credential_path = setup_path / "server-0/credential.pem"
        results = []
        for _ in range(2):
            options_path.write_text('OPTIONS="--id 0 --disk-limit 100GiB"\n')
            credential_text = credential_path.read_text()
            run_epochfs("init", config_path, setup_path)
            results.append("--disk-limit" in options_path.read_text())
            results.append(credential_path.read_text() == credential_text)
        return [True] * 4, results


run_reproducer(run_case)
