"""An empty edge with a new credential at a lost edge's address no longer unblocks a recovery.

Trigger: a site has two edges. A mount saves a file and dies, and edge 1 is lost. The operator
starts an empty edge at its address, with a credential from `credential issue --role edge`. Edge 0
has every saved epoch. With --intact-disks the site has three edges, and two of them restart with
their disks and new credentials.

Expected: another mount reads the saved file within 20 s.
Control: the edges start with their previous credentials.
"""

import shutil
import sys

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

HAS_INTACT_DISKS = "--intact-disks" in sys.argv


def replace_credential(cluster, name):
    path = cluster.work_directory / f"{name}.pem"
    options = ["--role=edge", f"--name=new-{name}", f"--output={path}"]
    run_epochfs("credential", "issue", cluster.directory / "authority", *options)
    shutil.copy(path, next(word for word in cluster.command_lines[name] if word.endswith(".pem")))


def run_case():
    edge_count = 3 if HAS_INTACT_DISKS else 2
    with start_cluster("--servers=1", f"--edges={edge_count}", "--lease=3s") as cluster:
        (cluster.get_mount_path(0) / "build").mkdir()
        (cluster.get_mount_path(0) / "build/file").write_text("saved")
        cluster.kill_node("mount-0")
        for name in cluster.list_nodes("edge")[1:]:
            cluster.kill_node(name)
            if not HAS_INTACT_DISKS:
                shutil.rmtree(cluster.get_data_path(name))
            if not IS_CONTROL:
                replace_credential(cluster, name)
            cluster.start_node(name)
        return "saved", cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 20)


run_reproducer(run_case)
