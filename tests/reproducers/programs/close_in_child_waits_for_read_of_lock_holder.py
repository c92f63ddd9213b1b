"""A process with an fcntl lock cannot start a program while one of its threads waits in a read.

Trigger: a process holds a read lock through an O_RDONLY descriptor. One thread reads an uncached
page during a cut. A child then executes /bin/true, which closes the inherited descriptor.
Expected: /bin/true runs within 5 s, because that close releases no lock and saves nothing.
Control: the process holds no lock.
"""

import fcntl
import os
import threading
import time

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_random_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1") as cluster:
        write_random_file(cluster.get_path(1, "file"), 32 * MIB)
        descriptor = os.open(cluster.get_path(0, "file"), os.O_RDONLY)
        if not IS_CONTROL:
            fcntl.lockf(descriptor, fcntl.LOCK_SH)
        os.pread(descriptor, 1, 0)
        cluster.partition_nodes("mount-0")
        threading.Thread(target=get_outcome, args=(os.pread, descriptor, 1, 20 * MIB)).start()
        time.sleep(0.5)
        child_id = cluster.start_caller(os.execv, "/bin/true", ["true"])
        return "exited", "exited" if cluster.wait_for_caller(child_id, 5) == 0 else "blocked"


run_reproducer(run_case)
