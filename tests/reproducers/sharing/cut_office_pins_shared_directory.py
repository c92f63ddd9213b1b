"""A cut office blocks rmdir, rename and chmod of a shared directory for the whole cut.


Trigger: four mounts in two sites repeatedly create and remove symlinks in three directories, so all
of them know these as shared. Every one of those calls has returned after its commit. All mounts
flush, and 3 s later site 0 is cut off. Its pins on the directories protect no epoch.

Expected: on site 1, rmdir, mv and chmod of the directories return once the sessions of site 0 have
expired (lease 3 s; timeout 30 s). With --control, site 1 creates a file in each directory instead.
"""

import time

from support.cluster import start_cluster
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

COMMANDS = ["rmdir", "mv", "chmod"]


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=4", "--lease=3s", "--rtt=10ms", "-o", "busy_poll=0"
    ) as cluster:
        for command in COMMANDS:
            (cluster.get_mount_path(1) / f"cache/{command}/shared").mkdir(parents=True)
        for index in range(24):
            for command in COMMANDS:
                path = cluster.get_mount_path(index % 4) / f"cache/{command}/shared/lock-{index}"
                path.symlink_to("owner")
                path.unlink()
        for index in range(4):
            cluster.flush_mount(index)
        time.sleep(3)

        cluster.partition_nodes("site-0")
        calls = {}
        for command in COMMANDS:
            path = cluster.get_mount_path(1) / f"cache/{command}/shared"
            arguments = {"rmdir": [path], "mv": [path, f"{path}.old"], "chmod": ["750", path]}
            calls[command] = cluster.start_process(
                *(["touch", path / "file"] if IS_CONTROL else [command, *arguments[command]])
            )
        wait_until(lambda: all(call.poll() is not None for call in calls.values()), 30)
        blocked_commands = [command for command, call in calls.items() if call.poll() != 0]
        return "blocked commands []", f"blocked commands {blocked_commands}"


run_reproducer(run_case)
