"""On a full file system a read and a write of one file block each other, and the daemon starts
threads without limit.

Trigger: one mount, no fault and no mapping. The file system is almost full, and a process keeps
retrying a write that fails with ENOSPC. A sparse file is open with O_RDWR, while one process reads
it through O_RDONLY and another overwrites 8 of its bytes through O_WRONLY.
Expected: every call returns within 15 s, with its result or ENOSPC, and the daemon has a bounded
number of threads.
Control: the same processes, on a file system that is not full.

The script stops at MAX_THREAD_COUNT. Without that limit the daemon exhausts the process ids of the
machine.
"""
import errno
import mmap
import os
import signal
import struct
import time

from support.cluster import start_cluster
from support.processes import read_kernel_stack
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, CALL_TIMEOUT_SECONDS, MAX_THREAD_COUNT, FILE_BYTES = 40, 15, 500, 200000


def write_unless_full(descriptor, data, offset):
    try:
        return os.pwrite(descriptor, data, offset)
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise
        return 0


def repeat_call(path, flags, function, pause_seconds, start_times, index):
    descriptor = os.open(path, flags)
    while True:
        # struct.pack_into would first store zeros, which another process can read.
        memoryview(start_times).cast("d")[index] = time.monotonic()
        function(descriptor)
        time.sleep(pause_seconds)


def run_case():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--mounts=1",
        "--rtt=2ms",
        "--capacity",
        "256MiB" if IS_CONTROL else "16MiB",
    ) as cluster:
        path, filler_path = cluster.get_path(0, "sparse"), cluster.get_path(0, "filler")
        with open(path, "wb") as sparse_file:
            sparse_file.write(b"." * 4096)
            sparse_file.truncate(FILE_BYTES)
        filler_descriptor, filler_bytes, block = (
            os.open(filler_path, os.O_WRONLY | os.O_CREAT),
            0,
            os.urandom(1 << 20),
        )
        while filler_bytes < 16 << 20 and write_unless_full(
            filler_descriptor, block[:65536], filler_bytes
        ):
            filler_bytes += 65536
        # The remaining 512 KiB suffice for the sparse file, and not for a write of 1 MiB.
        filler_bytes -= 512 << 10
        os.ftruncate(filler_descriptor, filler_bytes)
        os.close(filler_descriptor)

        start_times, daemon_id = mmap.mmap(-1, 32), cluster.pids["mount-0"]
        start_times[:] = struct.pack("d", time.monotonic()) * 4
        calls = {
            "idle": (path, os.O_RDWR, lambda descriptor: None, 0.5),
            "read": (
                path,
                os.O_RDONLY,
                lambda descriptor: os.pread(descriptor, FILE_BYTES, 0),
                0.0005,
            ),
            "overwrite": (
                path,
                os.O_WRONLY,
                lambda descriptor: write_unless_full(descriptor, b"12345678", 0),
                0.0005,
            ),
            "retried write": (
                filler_path,
                os.O_WRONLY,
                lambda descriptor: write_unless_full(descriptor, block, filler_bytes),
                0.005,
            ),
        }
        caller_ids = [
            cluster.start_caller(repeat_call, *arguments, start_times, index)
            for index, arguments in enumerate(calls.values())
        ]
        deadline, thread_count, durations = time.monotonic() + RUN_SECONDS, 0, [0]
        while (
            time.monotonic() < deadline
            and thread_count <= MAX_THREAD_COUNT
            and max(durations) <= CALL_TIMEOUT_SECONDS
        ):
            time.sleep(0.1)
            thread_count = len(os.listdir(f"/proc/{daemon_id}/task"))
            durations = [
                time.monotonic() - start_time for start_time in struct.unpack("4d", start_times)
            ]
        if any(cluster.wait_for_caller(caller_id, 0) is not None for caller_id in caller_ids):
            raise RuntimeError("a caller has exited")
        is_fault = thread_count > MAX_THREAD_COUNT or max(durations) > CALL_TIMEOUT_SECONDS
        if is_fault:
            for name, caller_id, duration in zip(calls, caller_ids, durations):
                print(f"{name}: in one call for {duration:.1f} s: {read_kernel_stack(caller_id)}")
            os.kill(daemon_id, signal.SIGKILL)
    return Outcome(
        not is_fault,
        f"expected calls within {CALL_TIMEOUT_SECONDS} s and at most {MAX_THREAD_COUNT} daemon "
        "threads; "
        f"got a call in progress for {max(durations):.1f} s and {thread_count} threads",
    )


run_reproducer(run_case)
