"""A copy that has run as a test gets no edges when it replaces the cluster.

Trigger: a copy runs as the test of a backup, and is then restored with --replace and the original
cluster file. With --control the test plan is applied, but the test never starts.

Expected: the cluster has the edges of the cluster file, as docs/operations.md says.
"""

import re

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def count_edges():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1") as cluster:
        cluster.stop_node("mount-0")
        cluster.stop_node("server-0")
        (address,) = cluster.list_server_addresses()
        text = (cluster.directory / "cluster.toml").read_text().partition("[[site]]")[0]
        text = re.sub("(?m)^backup_test.*$", "", text).replace(address, "127.0.0.1:7400")
        config_path = cluster.work_directory / "test.toml"
        config_path.write_text("backup_test = true\n" + text)
        data_path = cluster.get_data_path("server-0")
        run_epochfs(
            *("restore", cluster.work_directory / "test.plan", data_path, "--test"),
            *(f"--config={config_path}", f"--authority={cluster.directory}/authority"),
        )
        if not IS_CONTROL:
            credentials = cluster.directory / "credentials"
            process = cluster.start_logged_process(
                *("test", EPOCHFS, "server", "--id=0", f"--config={config_path}"),
                *(f"--credential={credentials}/server-0.pem", f"--data-directory={data_path}"),
            )
            run_epochfs(
                *("admin", "status", "--wait=60s", f"--config={config_path}"),
                f"--credential={credentials}/admin.pem",
            )
            process.terminate()
            process.wait()
        cluster.restore_servers("server-0")
        cluster.start_node("server-0")
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        print(cluster.run_admin("status").stdout, cluster.run_mount_command("status", 0).stdout)
        return 3, len(cluster.get_admin_status()["edges"])


run_reproducer(count_edges)
