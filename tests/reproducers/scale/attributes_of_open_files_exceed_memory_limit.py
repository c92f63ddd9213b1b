"""The extended attributes of open files make the daemon exceed `memory_limit`.

Trigger: no fault and no mapping. On a mount with `memory_limit=64MiB`, a process creates 4,000
small files with O_RDWR, reads them back, gives each an extended attribute of 60,000 bytes and keeps
them open. The manual allows 8,192 open files.
Expected: the daemon's resident size stays below 1.25 times the limit (docs/commands.md).
With --control, the process closes each file.
"""

import os
import resource
import time

from support.cluster import start_cluster
from support.files import KIB
from support.processes import read_status_field, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_COUNT = 4000
LIMIT_MIB = 64
MAX_PEAK_MIB = 1.25 * LIMIT_MIB


def open_files(directory, signal_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_COUNT, 2 * FILE_COUNT))
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{directory}/{index}", os.O_RDWR | os.O_CREAT)
        os.write(descriptor, b"x" * 4000)
        os.pread(descriptor, 1, 0)
        os.setxattr(descriptor, "user.value", os.urandom(60000))
        if IS_CONTROL:
            os.close(descriptor)
    signal_path.touch()
    time.sleep(300)


def run_case():
    with start_cluster(
        *("--servers=1", "--shards=1", "--mounts=1", "--edges=1", "--rtt=1ms", "--bandwidth=0"),
        *("-o", f"busy_poll=0,close=async,memory_limit={LIMIT_MIB}MiB"),
    ) as cluster:
        directory = cluster.get_path(0, "directory")
        os.mkdir(directory)
        signal_path = cluster.work_directory / "opened"
        cluster.start_caller(open_files, directory, signal_path)
        require_within(signal_path.exists, 50)
        cluster.flush_mount(0)
        time.sleep(3)
        peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // KIB
        resident_mib = read_status_field(cluster.pids["mount-0"], "VmRSS") // KIB
        return make_outcome(
            peak_mib <= MAX_PEAK_MIB,
            f"peak_mib <= {MAX_PEAK_MIB}",
            f"peak_mib={peak_mib}, resident_mib={resident_mib}",
        )


run_reproducer(run_case)
