"""After a restore of inconsistent copies, `rm` of a name that `fsck` reports aborts the daemon.

Trigger: a file of shard 1 is moved out of a directory of shard 0, and only shard 0 is restored from
a copy. The operator mounts again and removes the name that `fsck` reports. With --control both
shards are restored.

Expected: `rm` succeeds or fails, and the daemon keeps running.
"""

import shutil
import time

from support.cluster import start_cluster
from support.processes import (
    EPOCHFS,
    is_process_running,
    run_command,
    run_epochfs,
    run_with_timeout,
)
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_removal():
    with start_cluster(
        "--servers=1", "--shards=2", "--mounts=3", "--edges=0", "--rtt=2ms", "--lease=4s"
    ) as cluster:
        index = next(
            index
            for index in range(3)
            if cluster.get_status(index)["session"]["session_id"] >> 48 == 1
        )
        mount_path = cluster.get_mount_path(index)
        (mount_path / "directory").mkdir()
        (mount_path / "file").write_text("data")
        run_epochfs("flush", mount_path)

        data_directory = cluster.directory / "data/server-0"
        backup_directory = cluster.work_directory / "backup"
        cluster.stop_node("server-0")
        run_command("cp", "-a", data_directory, backup_directory)
        cluster.start_node("server-0")
        (mount_path / "file").rename(mount_path / "directory/file")
        run_epochfs("flush", mount_path)

        cluster.stop_node("server-0")
        for name in ("shard-0", "shard-1") if IS_CONTROL else ("shard-0",):
            shutil.rmtree(data_directory / name)
            run_command("cp", "-a", backup_directory / name, data_directory / name)
        cluster.start_node("server-0")
        time.sleep(3)
        cluster.restart_node(f"mount-{index}")

        print(run_with_timeout([EPOCHFS, "fsck", mount_path], 40)[1])
        _, output = run_with_timeout(["rm", mount_path / "file"], 30)
        time.sleep(2)
        print(output, cluster.read_log(f"mount-{index}")[-300:], sep="\n")
        is_running = is_process_running(cluster.pids[f"mount-{index}"])
        return Outcome(
            is_running, f"expected a running daemon after rm; got is_running={is_running}"
        )


run_reproducer(check_removal)
