"""A removed server with a full disk makes every write fail, on a file system that is 1% full.

Trigger: another program keeps filling the disk of server 1. The operator drains that server, and
`admin status` shows it `removed` and all shards healthy on other servers.

Expected: a write of 60 MiB succeeds.
Control: the other program stops when the disk is full for the first time.
"""

import threading
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import BLOCK_BYTES, MIB
from support.runner import IS_CONTROL, run_reproducer


def fill_disk(path):
    with open(path, "wb", buffering=0) as file:
        while True:
            try:
                file.write(bytes(BLOCK_BYTES))
            except OSError:
                if IS_CONTROL:
                    return
                time.sleep(0.01)


def run_case():
    options = ["--servers=4", "--replicas=3", "--shards=4", "--edges=0", "--mounts=1", "--rtt=2ms"]
    with start_cluster(*options) as cluster:
        attach_disk(cluster, "server-1", 300 * MIB)
        filler_path = cluster.get_data_path("server-1") / "filler"
        threading.Thread(target=fill_disk, args=[filler_path], daemon=True).start()
        time.sleep(3)
        cluster.run_admin("drain-server", 1)
        print(cluster.run_admin("status", "--wait=60s").stdout)
        script = f"head -c 60M /dev/zero >{cluster.get_path(0, 'file')} && echo written"
        return "written", cluster.run_shell(script, 30)


run_reproducer(run_case)
