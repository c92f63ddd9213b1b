"""After a writer is killed in an O_DSYNC append, the next append overwrites saved records.

Trigger: a process on mount 1 opens a log with O_WRONLY|O_APPEND|O_DSYNC and forks a worker. The
worker gets SIGTERM while its append waits for the save. Mount 0 then appends a record, with fsync
and close. The parent appends a longer record.
Expected: the log ends with the record of mount 0 and then that of the parent.
Control: the worker is not killed.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 5
SAVED_RECORD = b"saved by mount 0\n"
PARENT_RECORD = b"a longer record from the parent process\n"


def run_round(cluster, name):
    descriptor = os.open(
        cluster.get_path(1, name), os.O_CREAT | os.O_WRONLY | os.O_APPEND | os.O_DSYNC
    )
    os.write(descriptor, b"start\n")
    worker_id = os.fork()
    if worker_id == 0:
        for _ in range(3 if IS_CONTROL else 100_000):
            os.write(descriptor, b"worker\n")
        os._exit(0)
    if not IS_CONTROL:
        time.sleep(0.1)
        os.kill(worker_id, signal.SIGTERM)
    os.waitpid(worker_id, 0)
    with open(cluster.get_path(0, name), "ab", buffering=0) as file:
        file.write(SAVED_RECORD)
        os.fsync(file.fileno())
    os.write(descriptor, PARENT_RECORD)
    os.close(descriptor)
    return read_file(cluster.get_path(0, name))


def run_case():
    expected = SAVED_RECORD + PARENT_RECORD
    # Edges only shorten the wait for the save in which the signal must arrive.
    with start_cluster("--servers=1", "--edges=0") as cluster:
        for index in range(ROUND_COUNT):
            content = run_round(cluster, f"log-{index}")
            print(f"round {index}: the log contains the saved record: {SAVED_RECORD in content}")
            if not content.endswith(expected):
                break
        return expected, content[-len(expected) :]


run_reproducer(run_case)
