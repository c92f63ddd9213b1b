"""A `pwrite` through an `O_RDWR` descriptor never returns while other mounts change its file.

Trigger: no fault. Groups of eight processes on four mounts open, write, truncate, punch, chown and
rename two files each, and keep their last descriptors open.
Expected: each call returns. With --control, all processes use one mount.
"""

import ctypes
import mmap
import os
import random
import time

from support.cluster import start_cluster
from support.processes import read_kernel_stack, wait_until
from support.runner import IS_CONTROL, run_reproducer

MOUNT_COUNT = 4
GROUP_SIZE = 8
WORKER_COUNT = 128
LOAD_SECONDS = 40
HANG_TIMEOUT_SECONDS = 20
RENAME_EXCHANGE = 2
OPEN_FLAGS = [
    os.O_RDONLY,
    os.O_RDWR,
    os.O_RDWR,
    os.O_WRONLY,
    os.O_WRONLY | os.O_APPEND,
    os.O_WRONLY | os.O_TRUNC,
]
libc = ctypes.CDLL(None)
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def run_random_call(generator, prefix, descriptors):
    path, other_path = (prefix + generator.choice("aaab") for _ in range(2))
    descriptor = generator.choice(descriptors)
    offset = generator.choice([0, generator.randrange(200_000)])
    size_bytes = generator.randrange(1, 100_000)
    calls = [
        lambda: os.pwrite(descriptor, b"x" * generator.randrange(1, 9000), offset),
        lambda: descriptors.append(os.open(path, os.O_CREAT | generator.choice(OPEN_FLAGS))),
        lambda: os.ftruncate(descriptor, size_bytes),
        lambda: libc.fallocate(descriptor, generator.choice([0, 1, 3, 16]), offset, size_bytes),
        lambda: os.pread(descriptor, size_bytes, 0),
        lambda: os.fstat(descriptor),
        lambda: os.fchmod(descriptor, generator.choice([0o777, 0o755, 0o2777, 0o6777])),
        lambda: os.fchown(descriptor, -1, generator.choice([1000, 1001])),
        lambda: os.rmdir(path),  # Looks up the file while it holds the lock of the directory.
        lambda: libc.renameat2(-1, path.encode(), -1, other_path.encode(), RENAME_EXCHANGE),
        lambda: os.rename(path, other_path),
        lambda: os.unlink(path),
    ]
    generator.choices(calls, weights=[6, 4, 2, 2, 1, 1, 1, 1, 2, 1, 0.2, 0.2])[0]()
    if len(descriptors) > 4:
        os.close(descriptors.pop(generator.randrange(len(descriptors))))


def run_worker(index, prefix, stop_flag):
    generator = random.Random(index)
    descriptors = [os.open(prefix + "a", os.O_CREAT | os.O_RDWR)]
    while not stop_flag[0]:
        time.sleep(generator.choice([0, 0, 0.01, 0.05]))
        try:
            run_random_call(generator, prefix, descriptors)
        except OSError:
            pass  # The access mode of a descriptor excludes some calls.


def run_case():
    options = ["--servers=1", f"--mounts={MOUNT_COUNT}", "--rtt=2ms", "-o", "busy_poll=0"]
    with start_cluster(*options) as cluster:
        stop_flag = mmap.mmap(-1, 1)
        for index in range(WORKER_COUNT):
            mount_index = 0 if IS_CONTROL else index % MOUNT_COUNT
            path = cluster.get_path(mount_index, f"group-{index // GROUP_SIZE}")
            if index % GROUP_SIZE == 0:
                os.mkdir(path)
            cluster.start_caller(run_worker, index, f"{path}/file-", stop_flag)
        time.sleep(LOAD_SECONDS)
        stop_flag[0] = 1

        def have_workers_exited():
            for process_id in list(cluster.caller_ids):
                if exit_code := cluster.wait_for_caller(process_id, 0):
                    raise RuntimeError(f"a worker failed with {exit_code=}")
            return not cluster.caller_ids

        wait_until(have_workers_exited, HANG_TIMEOUT_SECONDS)
        for process_id in cluster.caller_ids:
            print(f"{process_id=}: {read_kernel_stack(process_id)}")
        return "0 blocked workers", f"{len(cluster.caller_ids)} blocked workers"


run_reproducer(run_case)
