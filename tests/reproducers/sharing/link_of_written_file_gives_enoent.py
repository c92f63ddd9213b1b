"""`link` of an existing file fails with ENOENT while a process writes to that file.

Trigger: no fault. A process on mount 0 keeps writing to `log`. One after another, mount 1 links it
as `snapshot`, mount 0 removes `snapshot`, and mount 0 links `log` as `backup`. Every second
link uses a descriptor, so that no LOOKUP can repair the kernel's link count.
Expected: every link succeeds, because `log` always exists.
Control: mount 0 also makes the first link.
"""

import collections
import os
import time

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer

LOAD_SECONDS = 10


def write_records(path):
    descriptor = os.open(path, os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"record", 0)


def link_descriptor(descriptor, target_path):
    # With `src_dir_fd`, Python calls linkat with AT_SYMLINK_FOLLOW.
    os.link(f"/proc/self/fd/{descriptor}", target_path, src_dir_fd=descriptor)


def run_case():
    with start_cluster("--servers=1", "--rtt=1ms") as cluster:
        outcomes = collections.Counter()
        deadline = time.monotonic() + LOAD_SECONDS
        while time.monotonic() < deadline and not outcomes["ENOENT"]:
            local_path = cluster.get_path(0, outcomes.total())
            remote_path = cluster.get_path(0 if IS_CONTROL else 1, outcomes.total())
            os.mkdir(local_path)
            write_file(f"{local_path}/log", b"")
            writer_id = cluster.start_caller(write_records, f"{local_path}/log")
            while os.stat(f"{local_path}/log").st_size == 0:
                time.sleep(0.001)
            descriptor = os.open(f"{local_path}/log", os.O_PATH)
            os.link(f"{remote_path}/log", f"{remote_path}/snapshot")
            os.unlink(f"{local_path}/snapshot")
            calls = [(os.link, f"{local_path}/log"), (link_descriptor, descriptor)]
            outcomes[get_outcome(*calls[outcomes.total() % 2], f"{local_path}/backup")] += 1
            os.close(descriptor)
            assert os.path.exists(f"{local_path}/log")
            os.kill(writer_id, 9)
            cluster.wait_for_caller(writer_id, 30)
        print(dict(outcomes))
        return ["ok"], sorted(outcomes)


run_reproducer(run_case)
