"""Writes through O_RDWR descriptors to a full file system hang, and the daemon starts threads
without limit until it exceeds memory_limit and loses its session.


Trigger: on each of three mounts, six threads call pwrite, pread and ftruncate on their own sparse
files, which lie on several shards and keep the file system full. No file is mapped or used by two
threads, and there is no fault. The machine has at least 6,000 threads; the script adds sleeping
ones as needed. The control uses O_WRONLY and O_RDONLY descriptors instead.

Expected: each call returns within 11 s, and each daemon stays within memory_limit plus 1 MiB per
writer. The script kills the daemons at the first violation.
"""

import contextlib
import errno
import glob
import os
import random
import signal
import threading
import time

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, KIB, MIB, write_file
from support.processes import read_status_field
from support.runner import IS_CONTROL, Outcome, run_reproducer

MOUNT_COUNT = 3
WRITERS_PER_MOUNT = 6
FILES_PER_WRITER = 12
MACHINE_THREAD_COUNT = 6000
MEMORY_LIMIT_MIB = 64
MAX_RESIDENT_MIB = MEMORY_LIMIT_MIB + WRITERS_PER_MOUNT
MAX_CALL_SECONDS = 11  # Two space requests that each skip a silent writer after 5 s.
RUN_SECONDS = 70


class Writer(threading.Thread):
    def __init__(self, cluster, index, is_control, stop_event):
        super().__init__(daemon=True)
        self.generator = random.Random(index)
        self.stop_event = stop_event
        self.call_start_time = None
        self.descriptor_pairs = []  # For writing and for reading.
        for file_index in range(FILES_PER_WRITER):
            name = f"file-{index}-{file_index}"
            write_file(cluster.get_path(file_index % MOUNT_COUNT, name), b"")  # Selects the shard.
            path = cluster.get_path(index % MOUNT_COUNT, name)
            self.descriptor_pairs.append(
                (os.open(path, os.O_WRONLY), os.open(path, os.O_RDONLY))
                if is_control
                else (os.open(path, os.O_RDWR),) * 2
            )

    def run(self):
        while not self.stop_event.is_set():
            write_descriptor, read_descriptor = self.generator.choice(self.descriptor_pairs)
            offset = self.generator.randrange(8 * MIB)
            self.call_start_time = time.monotonic()
            try:
                choice = self.generator.random()
                if choice < 0.05:
                    os.ftruncate(write_descriptor, offset - offset % BLOCK_BYTES)
                elif choice < 0.65:
                    size_bytes = self.generator.randrange(1, 300 * KIB)
                    os.pwrite(write_descriptor, self.generator.randbytes(size_bytes), offset)
                else:
                    os.pread(read_descriptor, 5000, offset)
            except OSError as error:
                if error.errno != errno.ENOSPC and not self.stop_event.is_set():
                    print(f"unexpected error={error!r}")
                self.stop_event.wait(0.001)

    def close_descriptors(self):
        for descriptor in {descriptor for pair in self.descriptor_pairs for descriptor in pair}:
            with contextlib.suppress(OSError):
                os.close(descriptor)


def start_sleeping_threads():
    for _ in range(MACHINE_THREAD_COUNT - len(glob.glob("/proc/[0-9]*/task/*"))):
        threading.Thread(target=time.sleep, args=(3600,), daemon=True).start()


def run_case():
    stop_event = threading.Event()
    start_sleeping_threads()
    with start_cluster(
        "--servers=1",
        "--rtt=1ms",
        "--capacity=20MiB",
        f"--mounts={MOUNT_COUNT}",
        "-o",
        f"memory_limit={MEMORY_LIMIT_MIB}MiB",
        "-o",
        "busy_poll=0",
    ) as cluster:
        pids = [cluster.pids[f"mount-{index}"] for index in range(MOUNT_COUNT)]
        writers = [
            Writer(cluster, index, IS_CONTROL, stop_event)
            for index in range(MOUNT_COUNT * WRITERS_PER_MOUNT)
        ]
        for writer in writers:
            writer.start()
        deadline = time.monotonic() + RUN_SECONDS
        call_seconds = 0
        is_correct = True
        try:
            while is_correct and time.monotonic() < deadline:
                time.sleep(0.5)
                oldest_start_time = min(writer.call_start_time for writer in writers)
                call_seconds = max(call_seconds, time.monotonic() - oldest_start_time)
                resident_mib = max(read_status_field(pid, "VmHWM") for pid in pids) // KIB
                thread_count = max(read_status_field(pid, "Threads") for pid in pids)
                is_correct = call_seconds <= MAX_CALL_SECONDS and resident_mib <= MAX_RESIDENT_MIB
        finally:
            stop_event.set()
            for pid in pids:
                os.kill(pid, signal.SIGKILL)
            for writer in writers:
                writer.join(20)
                writer.close_descriptors()
    return Outcome(
        is_correct,
        f"expected calls within {MAX_CALL_SECONDS} s and at most {MAX_RESIDENT_MIB} MiB; got "
        f"call_seconds={call_seconds:.1f} resident_mib={resident_mib} "
        f"thread_count={thread_count}",
    )


run_reproducer(run_case)
