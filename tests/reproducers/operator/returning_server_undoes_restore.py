"""A server that was added after a backup returns after the restore, and erases later saves.

Trigger: server 3 replaces server 2 after a backup, and then loses power. The backup of servers 0 to
2 is restored by the five documented steps; the restored cluster has no server 3. Users save 10
files. Then the machine of server 3 boots and its service starts. With --control it starts with an
empty data directory.

Expected: a new mount reads all 10 files.
"""

import os
import shutil
import signal
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, run_command, run_epochfs, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

SERVERS = ["server-2", "server-1", "server-0"]


def check_saved_files():
    options = [
        "--servers=3",
        "--shards=1",
        "--spare-servers=1",
        "--mounts=1",
        "--edges=0",
        "--rtt=2ms",
        "--lease=3s",
        "-o",
        "disk_cache=0",
    ]
    with start_cluster(*options) as cluster:
        mount_path, data_directory = cluster.get_mount_path(0), cluster.directory / "data"

        def start_nodes():
            for name in SERVERS:
                cluster.start_node(name)
            cluster.wait_until_healthy()
            cluster.start_node("mount-0")

        for name in ["mount-0", *SERVERS]:
            cluster.stop_node(name)
        for name in SERVERS:
            run_command("cp", "-a", data_directory / name, cluster.work_directory / name)
        start_nodes()
        command_line = cluster.command_lines["server-3"]
        # A small disk limit makes the server compact its log after a few MiB instead of 128 MiB.
        command_line[command_line.index("--disk-limit") + 1] = "100MiB"
        cluster.restart_node("server-3")
        cluster.run_admin("replace-server", 2, command_line[command_line.index("--listen") + 1])
        cluster.run_admin("status", "--wait", "40s")
        cluster.restart_node("server-0")  # Raises the term.
        cluster.wait_until_healthy()
        for index in range(100):
            (mount_path / f"abandoned-{index}").write_bytes(os.urandom(150_000))
        cluster.stop_node("server-3", signal.SIGKILL)

        for name in ["mount-0", *SERVERS]:
            cluster.stop_node(name)
        for name in SERVERS:
            shutil.rmtree(data_directory / name)
            os.rename(cluster.work_directory / name, data_directory / name)
        start_nodes()
        for index in range(10):
            (mount_path / f"saved-{index}").write_text("saved\n")
        run_epochfs("flush", mount_path)

        if IS_CONTROL:
            shutil.rmtree(data_directory / "server-3")
        cluster.start_node("server-3")
        time.sleep(10)
        print(run_with_timeout([EPOCHFS, "admin", "status", *cluster.get_admin_options()], 15)[1])
        for name in cluster.list_nodes("server"):
            print(
                name,
                os.listdir(data_directory / name),
                *cluster.read_log(name).splitlines()[-3:],
                sep="\n  ",
            )
        cluster.stop_node("mount-0", signal.SIGKILL)
        cluster.start_node("mount-0")
        print("fsck:", run_with_timeout([EPOCHFS, "fsck", mount_path], 30))
        exit_status, output = run_with_timeout(["sh", "-c", f"cat {mount_path}/saved-*"], 20)
        file_count = output.split().count("saved")
        return Outcome(
            file_count == 10,
            f"expected 10 saved files; got {file_count}, exit_status={exit_status} "
            f"{output[-60:]!r}",
        )


run_reproducer(check_saved_files)
