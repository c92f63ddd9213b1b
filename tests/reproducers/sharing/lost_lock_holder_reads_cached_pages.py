"""The holder of a lost lock gets no EIO from a `sendfile` of cached pages.

Trigger: a process on mount 0 holds a flock, and a cut outlasts its session. Mount 1 takes the lock
and writes the first half of an update. An unrelated process on mount 0 reads the file, which fills
the page cache. The holder then calls `sendfile` on its locked descriptor. It is a race.
With --later, the holder repeats its call until the daemon has had time to drop the page.
Expected: EIO.
Control: the holder calls `pread`.
"""

import fcntl
import os
import sys

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

# The kernel may evict the page between the two reads of an attempt.
ATTEMPT_COUNT = 50


def read_with_sendfile(descriptor, size_bytes, offset):
    with open(os.memfd_create("copy"), "rb") as copy:
        os.sendfile(copy.fileno(), descriptor, offset, size_bytes)
        return os.pread(copy.fileno(), size_bytes, 0)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=4s", "-o", "busy_poll=0") as cluster:
        path, remote_path = (cluster.get_path(index, "record") for index in range(2))
        write_file(remote_path, b"old-old")
        holder = cluster.start_user_process(0)
        descriptor = holder.run_call(os.open, path, os.O_RDONLY)
        assert holder.run_call(fcntl.flock, descriptor, fcntl.LOCK_EX) == "OK"
        cluster.partition_nodes("site-0")
        with open(remote_path, "r+b", buffering=0) as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            file.write(b"new")
            cluster.heal_partitions()
            require_within(lambda: cluster.count_sessions(0) > 1, 60, "the next session")
            read_record = os.pread if IS_CONTROL else read_with_sendfile
            results = set()
            for _ in range(ATTEMPT_COUNT):
                assert read_file(path) == b"new-old"
                if "--later" in sys.argv and results <= {"EIO"}:
                    wait_until(lambda: holder.run_call(read_record, descriptor, 7, 0) == "EIO", 10)
                results.add(holder.run_call(read_record, descriptor, 7, 0))
        return {"EIO"}, results


run_reproducer(run_case)
