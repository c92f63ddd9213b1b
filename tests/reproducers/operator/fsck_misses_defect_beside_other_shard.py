"""`fsck` reports no defect for a dangling name while a mount of another shard changes its
directory.

Trigger: a directory of shard 0 names a file that the restored shard 1 lacks. While `fsck` runs, a
mount whose home is shard 1 creates unrelated files in that directory. With --control it uses
another directory.

Expected: each `fsck` exits with 1, as it does before and afterwards.
"""

import os
import shutil
import threading
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer


def create_files(directory, stop_event):
    index = 0
    while not stop_event.is_set():
        (directory / f"unrelated-{index}").write_text("data")
        index += 1


def find_mount_of_shard(cluster, shard_id):
    """The servers choose home shards by load, so this restarts a mount if none has `shard_id`."""
    for index in reversed(range(3)):
        if cluster.get_status(index)["session"]["session_id"] >> 48 == shard_id:
            return cluster.get_mount_path(index)
    cluster.restart_node("mount-0")
    return None


def check_fsck():
    with start_cluster(
        "--servers=1", "--shards=2", "--mounts=3", "--edges=0", "--rtt=2ms", "--lease=4s"
    ) as cluster:
        mount_paths = {
            cluster.get_status(index)["session"]["session_id"] >> 48: cluster.get_mount_path(index)
            for index in range(3)
        }
        for name in ("directory", "other"):
            (mount_paths[0] / name).mkdir()
        run_epochfs("flush", mount_paths[0])
        shard_directory, backup_directory = (
            cluster.directory / "data/server-0/shard-1",
            cluster.work_directory / "backup",
        )
        cluster.stop_node("server-0")
        run_command("cp", "-a", shard_directory, backup_directory)
        cluster.start_node("server-0")
        (mount_paths[1] / "directory/file").write_text("data")
        for name in [*cluster.list_nodes("mount"), "server-0"]:
            cluster.stop_node(name)
        shutil.rmtree(shard_directory)
        os.rename(backup_directory, shard_directory)
        cluster.start_node("server-0")
        time.sleep(3)
        for index in range(3):
            cluster.start_node(f"mount-{index}")
        mount_path = require_within(lambda: find_mount_of_shard(cluster, 1), 60, "a home shard")

        def run_fsck(label):
            exit_status, output = run_with_timeout([EPOCHFS, "fsck", mount_path], 60)
            print(f"{label}: exit_status={exit_status}: {output}")
            return exit_status

        if run_fsck("idle") != 1:
            raise RuntimeError("the restore has left no defect")
        stop_event = threading.Event()
        writer = threading.Thread(
            target=create_files,
            args=(mount_path / ("other" if IS_CONTROL else "directory"), stop_event),
        )
        writer.start()
        time.sleep(2)
        for _ in range(25):  # A check that lasts longer than 2 s has suspected the defect.
            exit_status, output = run_with_timeout([EPOCHFS, "fsck", mount_path], 2)
            if exit_status == 0:
                print(f"in use: {output}")
                break
        last_check = cluster.start_process(EPOCHFS, "fsck", mount_path)
        time.sleep(2)
        stop_event.set()
        writer.join()
        last_exit_status = last_check.wait(120)
        if run_fsck("idle again") != 1:
            raise RuntimeError("the defect has disappeared")
        return Outcome(
            exit_status in (None, 1) and last_exit_status == 1,
            f"expected exit_status=1 beside the writer; got {exit_status} and {last_exit_status}",
        )


run_reproducer(check_fsck)
