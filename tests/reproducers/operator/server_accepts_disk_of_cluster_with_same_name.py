"""A server accepts the disk of an earlier cluster with the same name, and serves wrong data.

Trigger: a trial cluster is erased, and a new file system is created from the same cluster file.
Later one of its 3 servers starts with its data directory from the trial. With --control that
directory is empty.

Expected: the server refuses the directory or catches up, and a new mount reads all 10 saved files.
"""

import shutil
import signal
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

CONTENT = "saved\n" * 20_000


def check_saved_files():
    with start_cluster(
        "--servers=3",
        "--shards=1",
        "--mounts=1",
        "--edges=0",
        "--rtt=2ms",
        "--lease=3s",
        "-o",
        "disk_cache=0",
    ) as cluster:
        mount_path, data_directory, servers = (
            cluster.get_mount_path(0),
            cluster.directory / "data",
            cluster.list_nodes("server"),
        )
        for index in range(15):
            (mount_path / f"trial-{index}").write_text("trial\n" * 20_000)
        for name in ["mount-0", *reversed(servers)]:
            cluster.stop_node(name)
        (data_directory / "server-0").rename(cluster.work_directory / "trial")
        shutil.rmtree(data_directory)
        for name in servers:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        cluster.start_node("mount-0")
        for index in range(10):
            (mount_path / f"saved-{index}").write_text(CONTENT)
        for index in range(40):
            (mount_path / f"later-{index}").write_text("later")
        run_epochfs("flush", mount_path)

        cluster.stop_node("server-0")
        shutil.rmtree(data_directory / "server-0")
        if not IS_CONTROL:
            (cluster.work_directory / "trial").rename(data_directory / "server-0")
        time.sleep(2)
        cluster.start_node("server-0")
        time.sleep(10)
        print(cluster.run_admin("status", check=False).stdout)
        cluster.stop_node("mount-0", signal.SIGKILL)
        cluster.start_node("mount-0")
        print("new mount:", run_with_timeout(["ls", "-l", mount_path / "saved-0"], 15))
        print("fsck:", run_with_timeout([EPOCHFS, "fsck", mount_path], 30))
        for name in servers:
            print(name, *cluster.read_log(name).splitlines()[-2:], sep="\n  ")
        outputs = [
            run_with_timeout(["cat", mount_path / f"saved-{index}"], 5)[1] for index in range(10)
        ]
        file_count = outputs.count(CONTENT.strip())
        return Outcome(
            file_count == 10,
            f"expected 10 intact files; got {file_count}, starting with "
            f"{set(output[:12] for output in outputs)}",
        )


run_reproducer(check_saved_files)
