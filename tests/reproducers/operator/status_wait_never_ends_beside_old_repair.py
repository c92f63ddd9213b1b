"""`admin status --wait` never succeeds if 0.4.0 has repaired the store of the preferred leader.

Trigger: release 0.4.0 repairs one table block on server 0. The other two stores are no references,
because their files were copied without their times. All servers are then upgraded. With --control
the copies keep their times, so the store of server 0 is replaced. With --mixed they keep them too,
and server 2 is not upgraded yet. It then takes the leadership, and the command runs again.

Expected: all replicas are healthy and nothing is left to move or copy, so `--wait` returns with 0
(docs/commands.md#administration).
"""

import os
import shutil
import sys

from support.cluster import start_cluster
from support.files import write_file
from support.processes import EPOCHFS, RELEASED_BINARY_0_4_0, run_command, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

IS_MIXED = "--mixed" in sys.argv
CONTENTS = [os.urandom(900) for _ in range(600)]


def damage_table(cluster):
    for path in cluster.get_data_path("server-0").rglob("*.sst"):
        if (offset := path.read_bytes().find(CONTENTS[300][:32])) >= 0:
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes(4), offset)


def copy_data_directory(cluster, name):
    path, copy_path = cluster.get_data_path(name), cluster.work_directory / name
    run_command("cp", "-a" if IS_CONTROL or IS_MIXED else "-r", path, copy_path)
    shutil.rmtree(path)
    copy_path.rename(path)


def check_wait():
    options = ["--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--rtt=1ms"]
    with start_cluster(*options, "-o", "close=async", binary=RELEASED_BINARY_0_4_0) as cluster:
        for index, content in enumerate(CONTENTS):
            write_file(cluster.get_path(0, str(index)), content)
        cluster.stop_nodes()  # A stopping server writes its tables.
        cluster.start_nodes()
        damage_table(cluster)
        run_with_timeout([EPOCHFS, "fsck", cluster.get_mount_path(0)], 20)
        cluster.wait_until_healthy()
        for name in ["server-1", "server-2"]:
            cluster.stop_node(name)
            copy_data_directory(cluster, name)
            cluster.start_node(name)
            cluster.wait_until_healthy()
        if IS_MIXED:
            for name in ["server-1", "server-0"]:
                cluster.restart_node(name, EPOCHFS)
                cluster.wait_until_healthy()
        else:
            cluster.upgrade_servers_and_edges()
        result = cluster.run_admin("status", "--wait", "25s", check=False)
        if IS_MIXED and result.returncode == 0:
            cluster.restart_node("server-1", EPOCHFS)
            cluster.wait_until_healthy()
            result = cluster.run_admin("status", "--wait", "25s", check=False)
        print(result.stdout, result.stderr)
        return "exit_status=0", f"exit_status={result.returncode}"


run_reproducer(check_wait)
