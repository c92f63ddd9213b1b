"""Before the servers are upgraded, `admin export` stalls, loses the paths, and succeeds.

Trigger: the cluster runs release 0.3.0, and the command is of the current release. An evicted
session has saved a file in a committed directory.
Expected: the export has that file under its path, or fails.
Control: the servers and edges are upgraded before the export.
"""

from support.cluster import start_cluster
from support.processes import RELEASED_BINARY, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    options = ["--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s"]
    with start_cluster(*options, binary=RELEASED_BINARY) as cluster:
        directory = cluster.get_mount_path(0) / "project"
        directory.mkdir()
        (directory / "committed").write_text("committed")
        cluster.flush_mount(0)
        session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
        cluster.partition_nodes("site-0")
        (directory / "saved").write_text("saved")
        require_within(
            lambda: cluster.run_admin("evict", session_option, check=False).returncode == 0,
            40,
            "the eviction",
            1,
        )
        cluster.heal_partitions()
        if IS_CONTROL:
            cluster.upgrade_servers_and_edges()
        output_directory = cluster.work_directory / "rescued"
        result = cluster.run_admin(
            "export", session_option, "--output", output_directory, check=IS_CONTROL
        )
        print(result.stdout + result.stderr, end="")
        paths = [
            str(path.relative_to(output_directory)) for path in output_directory.rglob("saved")
        ]
        expected_paths = ["files/project/saved"]
        return make_outcome(
            result.returncode != 0 or paths == expected_paths, expected_paths, paths
        )


run_reproducer(run_case)
