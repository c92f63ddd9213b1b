"""A read of a shared log never returns while its own mount and another mount keep appending.

Trigger: no fault, default settings. On each of two mounts, one process appends a line to one log
and then sleeps for 20 ms. A third process on the first mount opens the log and reads its 8 MiB,
three times.
Expected: each of those reads finishes within 30 s, which is 750 round trips.
Control: the first appender runs on the second mount too, so the reader's mount does not write.
"""
import mmap
import os
import struct
import time

from support.cluster import start_cluster
from support.processes import read_kernel_stack
from support.runner import IS_CONTROL, Outcome, run_reproducer

INITIAL_BYTES, READ_COUNT, TIMEOUT_SECONDS = 8 << 20, 3, 30


def append_lines(path, counters, counter_index):
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    for line_count in range(1, 1 << 60):
        os.write(descriptor, b"one line of the log\n")
        memoryview(counters).cast("q")[counter_index] = line_count
        time.sleep(0.02)


def read_log(path):
    return int(len(os.read(os.open(path, os.O_RDONLY), 2 * INITIAL_BYTES)) < INITIAL_BYTES)


def run_case():
    with start_cluster("--servers=1", "--mounts=2") as cluster:
        with open(cluster.get_path(0, "log"), "wb") as log_file:
            log_file.write(b"." * INITIAL_BYTES)
        counters, durations = mmap.mmap(-1, 16), []
        for counter_index, mount_index in enumerate([int(IS_CONTROL), 1]):
            cluster.start_caller(
                append_lines, cluster.get_path(mount_index, "log"), counters, counter_index
            )
        time.sleep(1)
        for _ in range(READ_COUNT):
            start_time, start_counts = time.monotonic(), struct.unpack("qq", counters)
            reader_id = cluster.start_caller(read_log, cluster.get_path(0, "log"))
            exit_code = cluster.wait_for_caller(reader_id, TIMEOUT_SECONDS)
            if exit_code is None:
                print("reader:", read_kernel_stack(reader_id))
                append_counts = [
                    end - start for start, end in zip(start_counts, struct.unpack("qq", counters))
                ]
                return Outcome(
                    not (True),
                    f"expected each read to return within {TIMEOUT_SECONDS} s; got read "
                    f"{len(durations) + 1} "
                    f"still blocked, while {append_counts} later appends returned",
                )
            if exit_code != 0:
                raise RuntimeError(f"the reader failed with exit_code={exit_code}")
            durations.append(time.monotonic() - start_time)
    return Outcome(
        not (False),
        f"expected each read to return within {TIMEOUT_SECONDS} s; got at most "
        f"{max(durations):.2f} s",
    )


run_reproducer(run_case)
