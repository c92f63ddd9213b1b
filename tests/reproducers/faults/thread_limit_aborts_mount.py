"""A mount aborts when it cannot start one more thread.

Trigger: for 5 s, the daemon's pids cgroup admits no further task, while two mounts append to one
file.
Expected: calls may wait meanwhile; afterwards the daemon runs, and the file has all records.
With --control, the cgroup has no limit.
"""

import time

from support.cluster import Cluster
from support.processes import create_pids_cgroup, is_process_running, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    group_path = create_pids_cgroup()
    try:
        with Cluster() as cluster:
            cluster.start_nodes(
                "--servers=1", "--shards=1", "--rtt=4ms", "--lease=3s", "-o", "busy_poll=0"
            )
            first_path, second_path = (cluster.get_mount_path(index) / "log" for index in range(2))
            for path in (first_path, second_path) * 2:  # Each thread pool starts its first thread.
                cluster.run_shell(f"echo record >> {path}; cat {path}; sleep 0.3", 20)
            process_id = cluster.pids["mount-0"]
            (group_path / "cgroup.procs").write_text(str(process_id))
            if not IS_CONTROL:
                (group_path / "pids.max").write_text((group_path / "pids.current").read_text())
            processes = [
                cluster.start_shell(
                    f"for index in $(seq 30); do echo record >> {first_path}; "
                    f"echo record >> {second_path}; done"
                )
                for _ in range(8)
            ]
            time.sleep(5)
            (group_path / "pids.max").write_text("max")
            for process in processes:
                cluster.get_output(process, 30)
            print(cluster.read_log("mount-0")[-200:])
            record_count = cluster.run_shell(f"wc -l < {second_path}", 20)
            return (
                "is_running=True, record_count=484",
                f"is_running={is_process_running(process_id)}, record_count={record_count}",
            )
    finally:
        wait_until(lambda: not (group_path / "cgroup.procs").read_text(), 20)
        group_path.rmdir()


run_reproducer(run_case)
