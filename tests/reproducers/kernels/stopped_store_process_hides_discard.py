"""On Linux 6.12, syncfs succeeds after a second discard while `syncfs-error` is stopped.

Trigger: that process gets SIGSTOP. A discard and `recover` then happen twice, each time with
concurrent calls of syncfs.
Expected: each call fails, and one through a new descriptor succeeds after `recover`.
Control: the process is killed instead, in the third of four rounds.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import LIBC
from support.processes import list_child_ids, require_within
from support.runner import IS_CONTROL, run_reproducer

LEASE_SECONDS = 4
CALLER_COUNT = 4


def create_and_save(descriptor, name):
    os.mkdir(name, dir_fd=descriptor)
    return -LIBC.syncfs(descriptor)


def run_round(cluster, index, signal_number):
    os.makedirs(cluster.get_path(0, f"{index}/saved"))
    cluster.flush_mount(0)
    descriptors = [os.open(cluster.get_path(0, index), os.O_RDONLY) for _ in range(CALLER_COUNT)]
    process_ids = list_child_ids(cluster.pids["mount-0"], "syncfs-error")
    for process_id in process_ids if signal_number else []:
        os.kill(process_id, signal_number)
    cluster.partition_nodes("mount-0")
    caller_ids = [cluster.start_caller(create_and_save, value, str(value)) for value in descriptors]
    time.sleep(2 * LEASE_SECONDS)
    cluster.heal_partitions()
    results = [cluster.wait_for_caller(caller_id, 40) for caller_id in caller_ids]
    require_within(lambda: cluster.get_status(0)["discarded"], 30, "the discard")
    assert os.listdir(cluster.get_path(1, index)) == ["saved"]
    cluster.run_mount_command("recover", 0)
    later_result = create_and_save(os.open(cluster.get_path(0, index), os.O_RDONLY), "later")
    print(f"{signal_number=} {process_ids=} {results=} {later_result=}")
    return results == [1] * CALLER_COUNT and later_result == 0


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=0", "--rtt=1ms", f"--lease={LEASE_SECONDS}s"]
    with start_cluster(*options) as cluster:
        signals = [0, 0, signal.SIGKILL, 0] if IS_CONTROL else [signal.SIGSTOP, 0]
        return [True] * len(signals), [run_round(cluster, *pair) for pair in enumerate(signals)]


run_reproducer(run_case)
