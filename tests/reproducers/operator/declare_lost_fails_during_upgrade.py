"""`admin declare-lost` fails in a partly upgraded cluster.

Trigger: server 2 of 3 is dead, and server 1 is upgraded from 0.3.0, so the shard waits and `admin
status` advises `declare-lost 2`. Server 0 still runs 0.3.0. With --control it is upgraded too.

Expected: the command exits with 0.
"""

import signal
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_declaration():
    with start_cluster(
        "--servers=3", "--shards=3", "--mounts=1", "--edges=0", binary=RELEASED_BINARY
    ) as cluster:
        cluster.stop_node("server-2", signal.SIGKILL)
        time.sleep(2)
        for name in ("server-1", "server-0") if IS_CONTROL else ("server-1",):
            cluster.restart_node(name, EPOCHFS)
        time.sleep(5)
        print(cluster.run_admin("status", check=False).stdout, end="")
        result = cluster.run_admin("declare-lost", 2, check=False, timeout=90)
        return Outcome(
            result.returncode == 0,
            f"expected exit status 0; got {result.returncode} {result.stderr.strip()!r}",
        )


run_reproducer(check_declaration)
