"""After a restore, `add-server --setup` gives a new server the address of an earlier one.

Trigger: a server is added after the backup. After the restore, another address gets the same id.
Expected: the `options` file that the command says to copy to the new machine names its address.
Control: no server is added between the backup and the restore.
"""

import re
import shutil

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

OLD_ADDRESS = "127.0.0.2:7400"
NEW_ADDRESS = "127.0.0.3:7400"


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        setup_path = cluster.work_directory / "setup"
        backup_path = cluster.work_directory / "backup"
        shutil.copytree(cluster.directory / "authority", setup_path / "authority")
        cluster.stop_node("server-0")
        shutil.copytree(cluster.get_data_path("server-0"), backup_path)
        cluster.start_node("server-0")
        if not IS_CONTROL:
            cluster.run_admin("add-server", OLD_ADDRESS, "--setup", setup_path)

        cluster.stop_node("server-0")
        shutil.rmtree(cluster.get_data_path("server-0"))
        shutil.copytree(backup_path, cluster.get_data_path("server-0"))
        cluster.start_node("server-0")
        print(cluster.run_admin("add-server", NEW_ADDRESS, "--setup", setup_path).stdout, end="")
        options_text = (setup_path / "server-1/options").read_text()
        return NEW_ADDRESS, re.search(r'--listen ([^ "]+)', options_text)[1]


run_reproducer(run_case)
