"""A new session makes a mount with many open files exceed `memory_limit`.

Trigger: on a mount with `memory_limit=64MiB`, a process keeps 8,000 small, saved files open with
O_RDWR, which is below the documented 8,192. The mount is cut off beyond its lease, and its next
call opens a new session. With --suspend, `suspend` and `resume` replace the cut.
With --attributes, there are 1,500 empty files, each with an extended attribute of 60,000 bytes.
Expected: the daemon's peak resident size stays below 1.25 times the limit (docs/commands.md).
With --control, the session continues.
"""

import os
import resource
import sys
import time

from support.cluster import start_cluster
from support.files import KIB
from support.processes import read_status_field, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

HAS_ATTRIBUTES = "--attributes" in sys.argv
FILE_COUNT = 1500 if HAS_ATTRIBUTES else 8000
LIMIT_MIB = 64
MAX_PEAK_MIB = 1.25 * LIMIT_MIB


def open_files(directory, signal_path):
    resource.setrlimit(resource.RLIMIT_NOFILE, (2 * FILE_COUNT, 2 * FILE_COUNT))
    for index in range(FILE_COUNT):
        descriptor = os.open(f"{directory}/{index}", os.O_RDWR | os.O_CREAT)
        if HAS_ATTRIBUTES:
            os.setxattr(descriptor, "user.value", os.urandom(60000))
        else:
            os.write(descriptor, b"x" * 4000)
            os.pread(descriptor, 1, 0)
    signal_path.touch()
    time.sleep(300)


def run_case():
    with start_cluster(
        *("--servers=1", "--shards=1", "--mounts=1", "--edges=1", "--rtt=1ms", "--bandwidth=0"),
        *("--lease=4s", "-o", f"busy_poll=0,memory_limit={LIMIT_MIB}MiB"),
    ) as cluster:
        directory = cluster.get_path(0, "directory")
        os.mkdir(directory)
        signal_path = cluster.work_directory / "opened"
        cluster.start_caller(open_files, directory, signal_path)
        require_within(signal_path.exists)
        cluster.flush_mount(0)
        if not IS_CONTROL and "--suspend" in sys.argv:
            cluster.run_mount_command("suspend", 0)
            cluster.run_mount_command("resume", 0)
        elif not IS_CONTROL:
            cluster.partition_nodes("site-0")
            time.sleep(7)
            cluster.heal_partitions()
        assert len(os.listdir(directory)) == FILE_COUNT
        time.sleep(3)
        peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // KIB
        return make_outcome(
            peak_mib <= MAX_PEAK_MIB, f"peak_mib <= {MAX_PEAK_MIB}", f"peak_mib={peak_mib}"
        )


run_reproducer(run_case)
