"""SIGQUIT does not end a page fault or a sendfile that waits during a cut.

Trigger: each call sleeps on a page of its own read-ahead. With --other-reader, another process has
started that read-ahead.
Expected: a signal that ends the process ends the call (docs/processes.md#signals).
Control: the signal is SIGTERM, which dumps no core.
"""

import mmap
import os
import resource
import signal
import sys

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer

OFFSET = 6 * MIB
CALLS = {
    "load": lambda descriptor: mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)[OFFSET],
    "sendfile": lambda descriptor: os.sendfile(os.memfd_create("copy"), descriptor, OFFSET, 1),
}


def run_call(name, descriptor):
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    CALLS[name](descriptor)


def is_ended_by_signal(cluster, name, descriptor):
    if "--other-reader" in sys.argv:
        os.posix_fadvise(descriptor, OFFSET, MIB, os.POSIX_FADV_WILLNEED)
    caller_id = cluster.start_caller(run_call, name, descriptor)
    require_within(lambda: "folio_wait" in read_kernel_stack(caller_id), 30, "the wait for a page")
    os.kill(caller_id, signal.SIGTERM if IS_CONTROL else signal.SIGQUIT)
    return (cluster.wait_for_caller(caller_id, 10) or 0) < 0


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--edges=0", "--rtt=2ms", "--lease=60s", "-o", "busy_poll=0"
    ) as cluster:
        for name in CALLS:
            write_file(cluster.get_path(1, name), os.urandom(8 * MIB))
        descriptors = {name: os.open(cluster.get_path(0, name), os.O_RDONLY) for name in CALLS}
        for descriptor in descriptors.values():
            os.fstat(descriptor)
        cluster.partition_nodes("site-0")
        ended_names = [
            name for name in CALLS if is_ended_by_signal(cluster, name, descriptors[name])
        ]
        cluster.heal_partitions()
        return list(CALLS), ended_names


run_reproducer(run_case)
