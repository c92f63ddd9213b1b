"""A server that cannot start all its network threads neither exits nor serves.

Trigger: a server starts while its pids cgroup admits only 4 tasks. The limit is lifted after 2 s.
Expected: the server exits, so that its supervisor restarts it, or it serves.
With --control, the cgroup has no limit.
"""

import time

from support.cluster import Cluster
from support.processes import create_pids_cgroup, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    group_path = create_pids_cgroup()
    try:
        with Cluster() as cluster:
            cluster.start_nodes(
                "--servers=1", "--shards=1", "--mounts=0", "--edges=0", "-o", "busy_poll=0"
            )
            cluster.stop_node("server-0")
            (group_path / "pids.max").write_text("max" if IS_CONTROL else "4")
            cluster.command_lines["server-0"][:0] = [
                "sh",
                "-c",
                f'echo $$ > {group_path}/cgroup.procs && exec "$@"',
                "sh",
            ]
            process = cluster.start_node("server-0")
            time.sleep(2)
            (group_path / "pids.max").write_text("max")
            if wait_until(
                lambda: process.poll() is not None
                or cluster.read_log("server-0").count("leading term=") >= 2,
                30,
            ):
                return "exits or serves", "exits or serves"
            process.terminate()
            has_exited = wait_until(lambda: process.poll() is not None, 5)
            return "exits or serves", f"neither after 30 s, has_exited_on_sigterm={has_exited}"
    finally:
        wait_until(lambda: not (group_path / "cgroup.procs").read_text(), 20)
        group_path.rmdir()


run_reproducer(run_case)
