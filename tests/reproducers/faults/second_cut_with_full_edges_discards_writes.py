"""A link that returns briefly during a long cut discards accepted writes, if the edges are full.

Trigger: three mounts write and close files in private directories while their office is cut off for
longer than the lease, until the edges are full. The link returns until the first mount has uploaded
what the edges lack, and fails again for 13 s. All nodes stay up.
Expected: builds in an office with edges pause and then continue, even if the edges fill up, and no
call fails (docs/guarantees.md#the-office-is-cut-off).
With --control, the link does not return between the two cuts.
"""

import os
import time

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

MOUNT_COUNT = 3
LEASE_SECONDS = 4
FILE_BYTES = 4 * MIB


def write_output(path):
    if (outcome := get_outcome(write_file, path, os.urandom(FILE_BYTES))) != "ok":
        print(f"{path}: {outcome}")
        return 1
    return 0


def count_failed_builds():
    options = ["--servers=1", "--shards=1", f"--mounts={MOUNT_COUNT}", "--bandwidth=50Mbit"]
    with start_cluster(*options, f"--lease={LEASE_SECONDS}s", "-o", "busy_poll=0") as cluster:
        for name in cluster.list_nodes("edge"):
            command_line = cluster.command_lines[name]
            command_line[command_line.index("--disk-limit") + 1] = "16MiB"
            cluster.restart_node(name)
        directories = [cluster.get_path(index, f"build-{index}") for index in range(MOUNT_COUNT)]
        for directory in directories:
            os.mkdir(directory)
        for index, directory in enumerate(directories):
            write_file(f"{directory}/before", os.urandom(FILE_BYTES))  # Measures the link.
            cluster.flush_mount(index)
        for index, directory in enumerate(directories):
            write_file(f"{directory}/first", b"obtains the leases")
            require_within(lambda: cluster.get_status(index)["edges"]["connected_count"] == 3)
            require_within(lambda: cluster.get_status(index)["edges"]["is_attached"])

        cluster.partition_nodes("site-0")
        caller_ids = []
        for directory, file_count in zip(directories, [1, 3, 3]):
            paths = [f"{directory}/{index}" for index in range(file_count)]
            caller_ids += [cluster.start_caller(write_output, path) for path in paths]
        time.sleep(2 * LEASE_SECONDS)
        if not IS_CONTROL:
            cluster.heal_partitions()
            require_within(lambda: cluster.count_sessions(0) > 1, 40, "a new session of mount 0")
            cluster.partition_nodes("site-0")
        time.sleep(13)
        cluster.heal_partitions()
        exit_codes = [cluster.wait_for_caller(caller_id, 60) for caller_id in caller_ids]
        for name in cluster.list_nodes("mount"):
            for line in cluster.read_log(name).splitlines():
                if "discarded" in line:
                    print(name, line[:220])
        return [0] * len(caller_ids), exit_codes


run_reproducer(count_failed_builds)
