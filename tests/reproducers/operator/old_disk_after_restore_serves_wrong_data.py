"""After a restore, one disk of the abandoned history joins, leads and serves wrong data.

Trigger: two backups are taken, and the first is restored by the five documented steps. Users then
save 10 files. Later one of 3 servers gets its disk from the second backup, the latest copy that
exists. With --control it gets the disk of the first backup.

Expected: a new mount reads all 10 files.
"""

import shutil
import signal
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

CONTENT = "saved\n" * 20_000


def copy_directory(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    destination.parent.mkdir(exist_ok=True)
    run_command("cp", "-a", source, destination)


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
        first_backup, second_backup = (
            cluster.work_directory / "first",
            cluster.work_directory / "second",
        )

        def restart_cluster(source=None, destination=None):
            for name in ["mount-0", *reversed(servers)]:
                cluster.stop_node(name)
            for name in servers if source else []:
                copy_directory(source / name, destination / name)
            for name in servers:
                cluster.start_node(name)
            cluster.wait_until_healthy()
            cluster.start_node("mount-0")

        restart_cluster(data_directory, first_backup)
        for index in range(15):
            (mount_path / f"abandoned-{index}").write_text("abandoned\n" * 20_000)
        restart_cluster(data_directory, second_backup)
        restart_cluster(first_backup, data_directory)
        for index in range(10):
            (mount_path / f"saved-{index}").write_text(CONTENT)
        for index in range(40):
            (mount_path / f"later-{index}").write_text("later")
        run_epochfs("flush", mount_path)

        cluster.stop_node("server-0")
        copy_directory(
            (first_backup if IS_CONTROL else second_backup) / "server-0",
            data_directory / "server-0",
        )
        time.sleep(2)
        cluster.start_node("server-0")
        time.sleep(10)
        print(cluster.run_admin("status", check=False).stdout)
        print("running mount:", run_with_timeout(["ls", "-l", mount_path / "saved-0"], 15))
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
