"""`admin export` succeeds with 0 epochs although no edge has the session's log.

Trigger: a session with a saved file is evicted, and the servers are backed up. Step 3 of the
documented restore then empties the edges.
Expected: the export has the file, or fails because it cannot prove that it has every saved epoch.
Control: the edges restart with their data.
"""

import shutil

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s") as cluster:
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
        require_within(lambda: cluster.count_sessions(0) == 2, 30, "the mount's next session")

        # The stopped server's data directory serves as both the backup and its restored copy.
        names = cluster.list_nodes("server") + cluster.list_nodes("edge")
        for name in names:
            cluster.stop_node(name)
        if not IS_CONTROL:
            for name in cluster.list_nodes("edge"):
                shutil.rmtree(cluster.get_data_path(name))
        for name in names:
            cluster.start_node(name)
        cluster.wait_until_healthy()

        output_directory = cluster.work_directory / "rescued"
        result = cluster.run_admin(
            "export", session_option, "--output", output_directory, check=False
        )
        return make_outcome(
            result.returncode != 0 or (output_directory / "files/saved").exists(),
            "files/saved or a failure",
            (result.returncode, result.stdout + result.stderr),
        )


run_reproducer(run_case)
