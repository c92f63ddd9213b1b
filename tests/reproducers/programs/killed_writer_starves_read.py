"""A killed writer survives SIGKILL, and blocks the reads of a file while another mount extends it.

Trigger: mount 1 keeps appending. On mount 0, one process reads the end of the file, and two
overwrite its last byte, through O_WRONLY and through O_RDWR. The latter is killed and restarted.
Expected: each killed writer exits, and the reads continue.
Control: the writer is asked to exit instead.
"""

import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.processes import read_kernel_stack, wait_until
from support.runner import IS_CONTROL, run_reproducer

DURATION_SECONDS = 25
STALL_TIMEOUT_SECONDS = 20
APPEND_COUNT, READ_COUNT, IS_STOPPING = range(3)
RECORD_BYTES = 100


def append_records(path, state):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    while True:
        os.write(descriptor, b"x" * RECORD_BYTES)
        state[APPEND_COUNT] += 1
        time.sleep(0.002)


def read_last_record(path, state):
    descriptor = os.open(path, os.O_RDWR)
    while True:
        get_outcome(os.pread, descriptor, RECORD_BYTES, state[APPEND_COUNT] * RECORD_BYTES)
        state[READ_COUNT] += 1
        time.sleep(0.0002)


def overwrite_last_record(path, state, flags):
    descriptor = os.open(path, flags)
    while flags == os.O_WRONLY or not state[IS_STOPPING]:
        get_outcome(os.pwrite, descriptor, b"x", state[APPEND_COUNT] * RECORD_BYTES + 1)
        time.sleep(0.0002)


def is_waiting_for_inode_lock(process_id):
    stack = read_kernel_stack(process_id) or ""
    return stack.startswith(("fuse_file_write_iter", "rwsem_down_write"))


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=4ms", "-o", "busy_poll=0") as cluster:
        write_file(path := cluster.get_path(0, "log"), b"x" * RECORD_BYTES)
        state = memoryview(mmap.mmap(-1, 24)).cast("q")
        cluster.start_caller(append_records, cluster.get_path(1, "log"), state)
        cluster.start_caller(read_last_record, path, state)
        cluster.start_caller(overwrite_last_record, path, state, os.O_WRONLY)
        deadline = time.monotonic() + DURATION_SECONDS
        while time.monotonic() < deadline:
            state[IS_STOPPING] = 0
            writer_id = cluster.start_caller(overwrite_last_record, path, state, os.O_RDWR)
            wait_until(lambda pid=writer_id: is_waiting_for_inode_lock(pid), 2, 0.01)
            if IS_CONTROL:
                state[IS_STOPPING] = 1
            else:
                os.kill(writer_id, signal.SIGKILL)
            if cluster.wait_for_caller(writer_id, 2) is not None:
                continue
            append_count, read_count = state[APPEND_COUNT], state[READ_COUNT]
            if cluster.wait_for_caller(writer_id, STALL_TIMEOUT_SECONDS) is None:
                print(f"append_count={state[APPEND_COUNT] - append_count}", end=" ")
                print(f"read_count={state[READ_COUNT] - read_count}")
                return "an exit", f"a writer blocked in {read_kernel_stack(writer_id)}"
        return "an exit", "an exit"


run_reproducer(run_case)
