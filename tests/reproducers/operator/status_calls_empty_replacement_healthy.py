"""`admin status` calls a replaced server healthy, although its new machine has copied nothing.

Trigger: the operator replaces two of three server machines as docs/deployment.md says: the same
directory from setup/, under the same address, each once `admin status` shows the shard healthy. The
addresses are host names. The old machines are switched off only at the end.

Expected: a server counts as healthy only if the machine at its address has the saved file.
Control: each old server is stopped when its name moves.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.host_names import recreate_with_host_names, start_replacement
from support.processes import wait_until
from support.runner import IS_CONTROL, Outcome, run_reproducer

CONTENT = os.urandom(900)


def has_content(cluster, name):
    paths = filter(os.path.isfile, cluster.get_data_path(name).rglob("*"))
    return any(CONTENT[100:132] in path.read_bytes() for path in paths)


def run_case():
    with start_cluster("--servers=3", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        hosts = recreate_with_host_names(cluster, "server")
        write_file(cluster.get_path(0, "file"), CONTENT)
        empty_names = []
        for index, name in enumerate(["server-1", "server-2"]):
            if IS_CONTROL:
                cluster.stop_node(name)
            start_replacement(cluster, hosts, name, f"127.0.9.{20 + index}")
            time.sleep(5)
            if not wait_until(cluster.is_healthy, 15, 2):
                return Outcome(True, f"{name} does not count as healthy")
            if not has_content(cluster, f"new-{name}"):
                empty_names.append(name)
        print("healthy in 10 polls:", sum(cluster.is_healthy() for _ in range(10)))
        return {"healthy_but_empty": []}, {"healthy_but_empty": empty_names}


run_reproducer(run_case)
