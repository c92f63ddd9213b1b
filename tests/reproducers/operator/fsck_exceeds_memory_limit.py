"""`fsck` makes the mount's daemon exceed its memory_limit.

Trigger: no fault. Many names lie on another shard than their objects, as when one mount creates
files in the directories of another.
Expected: the peak resident size of the idle mount that runs `fsck` stays within the limit.
Control: the same mount creates the directories and the files.
"""

import os

from support.cluster import start_cluster
from support.processes import read_status_field
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 64
DIRECTORY_COUNT = 8
FILES_PER_DIRECTORY = 20_000


def create_files(directory):
    os.chdir(directory)
    for index in range(FILES_PER_DIRECTORY):
        os.mknod(str(index))


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--edges=0", "--rtt=1ms") as cluster:
        cluster.command_lines["mount-2"] += ["-o", f"memory_limit={LIMIT_MIB}MiB"]
        cluster.restart_node("mount-2")
        for index in range(DIRECTORY_COUNT):
            os.mkdir(cluster.get_path(1 if IS_CONTROL else 0, index))
        writer_ids = [
            cluster.start_caller(create_files, cluster.get_path(1, index))
            for index in range(DIRECTORY_COUNT)
        ]
        if any(cluster.wait_for_caller(writer_id, 200) != 0 for writer_id in writer_ids):
            raise RuntimeError("a writer failed")
        cluster.flush_mount(1)
        print(cluster.run_mount_command("fsck", 2).stdout)
        peak_mib = read_status_field(cluster.pids["mount-2"], "VmHWM") // 1024
        return make_outcome(peak_mib <= LIMIT_MIB, f"at most {LIMIT_MIB} MiB", peak_mib)


run_reproducer(run_case)
