"""A killed `utimensat` of a hot file is applied after another mount's later, saved `utimensat`.

Trigger: a file is hot. One mount is cut off for 2 s, and its `touch -d` is killed and reaped.
Another mount then sets another time and flushes. The cut ends.
Expected: the file keeps the later time. `--control` does not make the file hot.
"""
import os
import threading
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

UTIME_SOURCE = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_PATH)
time.sleep(1)
os.utime(f"/proc/self/fd/{descriptor}", (1000, 1000))
"""


def check_times():
    with start_cluster("--servers=1", "--shards=1", "--mounts=3", "-o", "busy_poll=0") as cluster:
        paths = [mount / "file" for mount in list(map(cluster.get_mount_path, range(3)))]
        paths[0].write_text("x")
        for path in [] if IS_CONTROL else 4 * paths:
            os.utime(path)
        caller = cluster.start_python("caller", UTIME_SOURCE, paths[0])
        time.sleep(0.6)
        cluster.partition_nodes("mount-0")
        time.sleep(1)
        caller.kill()
        print("status of the first caller:", caller.wait(5))
        healer = threading.Timer(1, cluster.heal_partitions)
        healer.start()
        os.utime(paths[1], (2000, 2000))
        run_epochfs("flush", cluster.get_mount_path(1))
        first_time = paths[2].stat().st_mtime
        healer.join()
        run_epochfs("flush", cluster.get_mount_path(0))
        time.sleep(1)
        last_time = paths[2].stat().st_mtime
        return make_outcome(
            first_time == last_time == 2000,
            "mtime 2000, then 2000",
            f"{first_time}, then {last_time}",
        )


run_reproducer(check_times)
