"""Readers hang after another mount changes the owner of their directories.

Trigger: no fault. The daemon of mount 1 lacks CAP_DAC_READ_SEARCH, as in a container, so it has no
file handles. Several processes there read and list a tree, while mount 0 runs chown -R on it four
times. The readers keep their access through a group.
Expected: every reader ends within 30 s of the last change.
With --control, the daemon keeps that capability.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome, read_file
from support.processes import read_kernel_stack, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 9
READER_COUNT = 4
TIMEOUT_SECONDS = 30


def read_tree(path, stop_path):
    while not os.path.exists(stop_path):
        get_outcome(read_file, f"{path}/file")
        get_outcome(os.listdir, path)
        get_outcome(os.stat, f"{path}/file")


def print_blocked_threads(process_ids):
    for process_id in process_ids:
        for thread_id in os.listdir(f"/proc/{process_id}/task"):
            if "request_wait_answer" in (stack := read_kernel_stack(thread_id) or ""):
                print(f"process_id={process_id} thread_id={thread_id}: {stack}")


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=10ms", "-o", "busy_poll=0") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-1"][:0] = ["setpriv", "--bounding-set=-dac_read_search"]
            cluster.restart_node("mount-1")
        readers = [
            cluster.start_user_process(USER_ID, [OTHER_USER_ID]) for _ in range(READER_COUNT)
        ]
        for round_index in range(ROUND_COUNT):
            writer_path, reader_path = (cluster.get_path(index, round_index) for index in range(2))
            for name in ("", "a", "a/b"):
                create_object(f"{writer_path}/{name}", OTHER_USER_ID, 0o750)
            create_object(f"{writer_path}/a/b/file", OTHER_USER_ID, 0o640, b"data")
            stop_path = cluster.work_directory / f"stop-{round_index}"
            for reader in readers:
                reader.start_call(read_tree, f"{reader_path}/a/b", stop_path)
            for owner_id in (7, 5, 7, 5):
                time.sleep(0.4)
                run_with_timeout(["chown", "-R", owner_id, writer_path], 5)
            stop_path.touch()
            if not all(reader.connection.poll(TIMEOUT_SECONDS) for reader in readers):
                print_blocked_threads([cluster.pids["mount-1"], *cluster.caller_ids])
                return Outcome(False, f"a reader hangs in round {round_index}")
            for reader in readers:
                reader.get_result()
        return Outcome(True, f"no reader hangs in {ROUND_COUNT} rounds")


run_reproducer(run_case)
