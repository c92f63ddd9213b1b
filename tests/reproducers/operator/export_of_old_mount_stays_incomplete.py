"""After an upgrade, `admin export` always fails although all three edges have the session's log.

Trigger: a mount of an earlier release saves a file during a cut, and its session is evicted. The
documented upgrade then restarts the servers and edges. No disk is lost.
Expected: the export writes the file and exits with 0.
Control: the mount runs the new release too. All nodes restart in the same way.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY, require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster(
        *("--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s"),
        binary=EPOCHFS if IS_CONTROL else RELEASED_BINARY,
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

        output_directory = cluster.work_directory / "rescued"
        result = cluster.run_admin(
            "export", session_option, "--output", output_directory, check=False
        )
        print(result.stdout + result.stderr)
        return (0, "saved"), (result.returncode, (output_directory / "files/saved").read_text())


run_reproducer(run_case)
