"""One `ls -l` that waits for a cut office blocks the sibling trees on its mount for the whole cut.


Trigger: four mounts in two sites each create directories in /builds, so that /builds is shared.
Mount 0 builds in /builds/private, and its site is cut off. After its sessions have expired, a user
on mount 1 runs `stat /builds/private`, which has to wait. That lookup holds the lock of /builds.

Expected: on mount 1, a mkdir in /builds and a read in the tree of mount 3 (same site) return within
30 s. With --control nobody runs the stat.
"""

import subprocess
import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=4", "--lease=3s", "-o", "busy_poll=0"
    ) as cluster:
        builds = [cluster.get_mount_path(index) / "builds" for index in range(4)]
        builds[1].mkdir()
        for index in range(12):
            (builds[index % 4] / f"tree-{index}").mkdir()
        (builds[0] / "private").mkdir()
        for index in range(100):
            (builds[0] / "private" / str(index)).write_text("output")
        (builds[3] / "tree-3/file").write_text("output")
        time.sleep(2)

        cluster.partition_nodes("site-0")
        time.sleep(8)
        if not IS_CONTROL:
            cluster.start_process("stat", builds[1] / "private", stdout=subprocess.DEVNULL)
        calls = {}
        for command, path in [("mkdir", "new-tree"), ("cat", "tree-3/file")]:
            time.sleep(1)
            calls[command] = cluster.start_process(
                command, builds[1] / path, stdout=subprocess.DEVNULL
            )
        wait_until(lambda: all(call.poll() is not None for call in calls.values()), 30)
        blocked_commands = [command for command, call in calls.items() if call.poll() != 0]
        for command in blocked_commands:
            with open(f"/proc/{calls[command].pid}/wchan") as file:
                print(command, "sleeps in", file.read())
        return "blocked commands []", f"blocked commands {blocked_commands}"


run_reproducer(run_case)
