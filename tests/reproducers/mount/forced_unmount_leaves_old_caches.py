"""After `umount -f` of a busy mount, the daemon releases its leases although the kernel keeps its
caches. read, stat, sendfile and loads then return what another mount has replaced.

--control ends the daemon with SIGTERM instead.
--timed-caches checks only read and stat, whose caches have a timeout. The write does not wait for
the exit of the daemon.
"""

import errno
import mmap
import os
import signal
import sys

from support.cluster import start_cluster
from support.processes import is_process_running, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

HAS_ONLY_TIMED_CACHES = "--timed-caches" in sys.argv


def get_result(call):
    try:
        return call()
    except OSError as error:
        return errno.errorcode[error.errno]


def read_copy(copy_data):
    target = os.memfd_create("copy")
    copy_data(target)
    return os.pread(target, 3, 0)


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(b"old" * 2000)
        cluster.flush_mount(0)
        os.chdir(cluster.get_path(1))
        file = os.open("file", os.O_RDONLY)
        mapping = mmap.mmap(file, 0, prot=mmap.PROT_READ)
        calls = {
            "sendfile": lambda: read_copy(lambda target: os.sendfile(target, file, 0, 3)),
            "load": lambda: read_copy(lambda target: os.write(target, mapping)),
            "read": lambda: os.pread(file, 3, 0),
            "stat": lambda: os.stat("file").st_size,
        }
        if HAS_ONLY_TIMED_CACHES:
            del calls["sendfile"], calls["load"]
        old_results = {name: call() for name, call in calls.items()}
        if IS_CONTROL:
            cluster.send_signal("mount-1", signal.SIGTERM)
        else:
            print(cluster.run_shell(f"cd /; umount -f {cluster.get_path(1)}", 10))
        if not HAS_ONLY_TIMED_CACHES:
            require_within(lambda: not is_process_running(cluster.pids["mount-1"]), 60, "the exit")
        with open(path, "r+b") as writer:
            writer.write(b"new" * 3000)
        results = {name: get_result(call) for name, call in calls.items()}
        is_correct = not results.items() & old_results.items()
        return make_outcome(is_correct, "errors or the new data", results)


run_reproducer(run_case)
