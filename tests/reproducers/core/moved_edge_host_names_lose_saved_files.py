"""A saved file is lost without an error or a lost disk after the edges' host names have moved.

Trigger: the operator replaces the three edge machines of an office as docs/deployment.md says: the
same directory from setup/, under the same address, one at a time. The addresses are host names, and
the old machines have not been switched off yet. A mount, which is still connected to those, saves a
file and dies.

Expected: another mount reads the file, or waits for the recovery.
Control: each old edge is stopped when its name moves.
"""

import time

from support.cluster import start_cluster
from support.host_names import recreate_with_host_names, start_replacement
from support.processes import require_within
from support.runner import IS_CONTROL, Outcome, run_reproducer


def count_connected_edges(cluster):
    return cluster.get_status(0)["edges"]["connected_count"]


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=3", "--lease=4s") as cluster:
        hosts = recreate_with_host_names(cluster, "edge")
        for index, name in enumerate(cluster.list_nodes("edge")):
            if IS_CONTROL:
                cluster.stop_node(name)
            start_replacement(cluster, hosts, name, f"127.0.9.{20 + index}")
            time.sleep(2)
            require_within(lambda: count_connected_edges(cluster) == 3, 30, "3 connected edges")

        (cluster.get_mount_path(0) / "build").mkdir()
        (cluster.get_mount_path(0) / "build/file").write_text("saved")
        cluster.kill_node("mount-0")
        output = cluster.run_shell(f"cat {cluster.get_path(1, 'build/file')}", 20)
        print(*cluster.read_log("server-0").splitlines()[-2:], sep="\n")
        return Outcome(
            output == "saved" or output.startswith("no result"),
            f"expected the saved file or a wait; got: {output}",
        )


run_reproducer(run_case)
