"""A server refuses a `cluster-map` that 0.3.0 wrote.

Trigger: `admin add-server` adds a machine that still has release 0.3.0 to a cluster of format
version 4. The server stays `down`, so the operator installs the current release and restarts it.
With --control the added server has the current release from the start, and is restarted too.

Expected: the restarted server runs, and `admin status` lists it as `up`.
"""

import shutil
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY, is_process_running
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_upgrade():
    with start_cluster(
        "--servers=3", "--shards=1", "--mounts=1", "--edges=0", "--spare-servers=1"
    ) as cluster:
        command_line = cluster.command_lines["server-3"]
        cluster.stop_node("server-3")
        shutil.rmtree(cluster.directory / "data/server-3")
        cluster.start_node("server-3", EPOCHFS if IS_CONTROL else RELEASED_BINARY)
        cluster.run_admin("add-server", command_line[command_line.index("--listen") + 1])
        time.sleep(5)
        print(f"state before the upgrade: {cluster.get_admin_status()['servers'][3]['state']}")

        cluster.restart_node("server-3", EPOCHFS)
        time.sleep(6)
        print(cluster.read_log("server-3").splitlines()[-1])
        is_running = is_process_running(cluster.pids["server-3"])
        state = cluster.get_admin_status()["servers"][3]["state"]
        return Outcome(
            is_running and state == "up",
            f"expected running=True and state=up; got {is_running} and {state}",
        )


run_reproducer(check_upgrade)
