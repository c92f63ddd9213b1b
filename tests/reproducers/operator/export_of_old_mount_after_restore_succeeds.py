"""`admin export` succeeds with 0 epochs although no edge has the log of an old mount's session.

Trigger: a mount of an earlier release saves a file during a cut, and its session is evicted. After
an upgrade, the edges are emptied as in step 3 of the documented restore.
Expected: the export has the file, or fails.
Control: the edges keep their data.
"""

import shutil

from support.cluster import start_cluster
from support.processes import RELEASED_BINARY, require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster(
        "--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s", binary=RELEASED_BINARY
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "committed").write_text("committed")
        cluster.flush_mount(0)
        session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
        cluster.partition_nodes("site-0")
        (mount_path / "saved").write_text("saved")
        require_within(
            lambda: cluster.run_admin("evict", session_option, check=False).returncode == 0,
            40,
            "the eviction",
            1,
        )
        cluster.heal_partitions()
        cluster.upgrade_servers_and_edges()
        for name in [] if IS_CONTROL else cluster.list_nodes("edge"):
            cluster.stop_node(name)
            shutil.rmtree(cluster.get_data_path(name))
            cluster.start_node(name)

        output_directory = cluster.work_directory / "rescued"
        result = cluster.run_admin(
            "export", session_option, "--output", output_directory, check=False
        )
        print(result.stdout + result.stderr)
        return 0 if (output_directory / "files/saved").exists() else 1, result.returncode


run_reproducer(run_case)
