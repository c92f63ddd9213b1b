"""An emptied server adopts the cluster id of a server that a restore has missed.

Trigger: server 3 is added after a backup. The restore empties its data directory, but misses
server 0. After 8 s server 0 is stopped and restored, as docs/operations.md says. Server 3 is then
added again. With --control no server is missed. With --emptied the plan is also applied to the
emptied directory, as docs/operations.md requires.

Expected: `admin status` lists server 3 as up.
"""

import os
import shutil
import sys
import time

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs, wait_until
from support.runner import IS_CONTROL, run_reproducer

SERVERS = ["server-0", "server-1", "server-2"]


def check_added_server():
    options = ["--servers=3", "--shards=3", "--spare-servers=1", "--mounts=1", "--edges=0"]
    with start_cluster(*options) as cluster:
        address = cluster.get_address("server-3")
        command = ["restore", "--config", cluster.directory / "cluster.toml"]
        command.append(cluster.work_directory / "restore.plan")

        def restore_server(name):
            shutil.rmtree(cluster.get_data_path(name))
            run_command("cp", "-a", cluster.work_directory / name, cluster.get_data_path(name))
            run_epochfs(*command, cluster.get_data_path(name))

        def get_server_state():
            return cluster.get_admin_status(check=True)["servers"][3]["state"]

        for name in ["mount-0", *SERVERS]:
            cluster.stop_node(name)
        for name in SERVERS:
            run_command("cp", "-a", cluster.get_data_path(name), cluster.work_directory / name)
        for name in SERVERS:
            cluster.start_node(name)
        cluster.wait_until_healthy()
        cluster.run_admin("add-server", address)
        cluster.run_admin("status", "--wait", "60s")

        for name in [*SERVERS, "server-3"]:
            cluster.stop_node(name)
        run_epochfs(*command, "--authority", cluster.directory / "authority", "--replace")
        for name in SERVERS if IS_CONTROL else SERVERS[1:]:
            restore_server(name)
        shutil.rmtree(cluster.get_data_path("server-3"))
        if "--emptied" in sys.argv:
            os.mkdir(cluster.get_data_path("server-3"))
            run_epochfs(*command, "--emptied", cluster.get_data_path("server-3"))
        for name in [*SERVERS, "server-3"]:
            cluster.start_node(name)
        time.sleep(8)
        if not IS_CONTROL:
            cluster.stop_node("server-0")
            restore_server("server-0")
            cluster.start_node("server-0")
        cluster.wait_until_healthy()
        cluster.run_admin("add-server", address)
        time.sleep(5)
        wait_until(lambda: get_server_state() == "up", 20, 1)
        print(cluster.read_log("server-3").splitlines()[-1])
        return "up", get_server_state()


run_reproducer(check_added_server)
