"""On Linux 6.1 and 6.12, a write-back during the start of a mount deadlocks its daemon.

Trigger: short processes have written to a local ext4, so the kernel throttles the next thread that
dirties a page, and starts the write-back of that page. Five mounts start, each after such writes.
Expected: each mount starts within 20 s.
With --control, the processes write nothing.
"""

import time
from pathlib import Path

from support.cluster import start_cluster
from support.disks import mount_new_image
from support.files import PAGE_BYTES, write_file
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

MOUNT_COUNT = 5
WRITER_COUNT = 20


def write_and_sleep(path):
    """At the exit, the kernel charges these pages to the next threads that dirty one."""
    write_file(path, bytes(0 if IS_CONTROL else 20 * PAGE_BYTES))
    time.sleep(1)


def restart_mount(cluster):
    """Returns whether the mount has started."""
    previous_count = cluster.read_log("mount-0").count("mounted ")
    cluster.start_node("mount-0")
    return wait_until(lambda: cluster.read_log("mount-0").count("mounted ") > previous_count, 20)


def abort_connection(mount_path):
    (line,) = (line for line in open("/proc/self/mountinfo") if line.split()[4] == mount_path)
    major, minor = map(int, line.split()[2].split(":"))
    Path(f"/sys/fs/fuse/connections/{major << 20 | minor}/abort").write_text("1")


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=1") as cluster:
        disk_path = cluster.work_directory / "disk"
        mount_new_image(cluster.work_directory / "disk.img", disk_path, "64M")
        for index in range(MOUNT_COUNT):
            cluster.stop_node("mount-0")
            paths = [disk_path / f"{index}-{number}" for number in range(WRITER_COUNT)]
            for caller_id in [cluster.start_caller(write_and_sleep, path) for path in paths]:
                assert cluster.wait_for_caller(caller_id, 30) == 0
            if not restart_mount(cluster):
                abort_connection(cluster.get_path(0))
                return f"start_count={MOUNT_COUNT}", f"start_count={index}"
        return f"start_count={MOUNT_COUNT}", f"start_count={MOUNT_COUNT}"


run_reproducer(run_case)
