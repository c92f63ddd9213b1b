"""The unused grant of a cut office makes other offices' writes fail, with much space on the disk.

Trigger: a mount writes, and so holds a grant. Its office is cut off. Another program then takes
part of the server's disk, and leaves 400 MiB free.

Expected: a write of 50 MiB in another office succeeds or waits.
Control: the office is not cut off.
"""

import os
import time

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB
from support.processes import run_command
from support.runner import IS_CONTROL, Outcome, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--edges=1", "--rtt=2ms", "--lease=4s"]
    with start_cluster(*options, "--bandwidth=0") as cluster:
        cluster.stop_node("mount-0")
        cluster.stop_node("mount-1")
        attach_disk(cluster, "server-0", 3000 * MIB)
        cluster.start_node("mount-0")
        cluster.start_node("mount-1")
        for index in range(2):
            (cluster.get_mount_path(index) / f"build-{index}").mkdir()
        cluster.run_shell(f"head -c 600M /dev/zero >{cluster.get_path(0, 'build-0/file')}", 60)
        if not IS_CONTROL:
            cluster.partition_nodes("site-0")
        path = cluster.get_data_path("server-0")
        time.sleep(2)
        space = os.statvfs(path)
        filler_bytes = space.f_bavail * space.f_frsize - 400 * MIB
        run_command("fallocate", "-l", filler_bytes, path / "filler")
        time.sleep(8)
        script = f"head -c 50M /dev/zero >{cluster.get_path(1, 'build-1/file')} && echo written"
        output = cluster.run_shell(script, 25)
        return Outcome("No space" not in output, f"expected a write or a wait; got: {output}")


run_reproducer(run_case)
