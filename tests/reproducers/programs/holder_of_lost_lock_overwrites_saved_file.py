"""The holder of a lost lock gets no EIO, and overwrites a file that the next holder has saved.

Trigger: a background process inherits a flock from a parent that exits. It also maps the locked
file, and a second thread closes the descriptor of that mapping. Its session then expires, and
another mount takes the lock and saves a state file.
Expected: the first holder's write to the state file fails with EIO.
Control: the thread that has opened the descriptor of the mapping also closes it.
"""

import ctypes
import fcntl
import mmap
import os
import threading

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, get_outcome, read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--lease=2s") as cluster:
        lock_path, state_path = cluster.get_path(0, "index"), cluster.get_path(0, "state")
        write_file(cluster.get_path(1, "index"), bytes(PAGE_BYTES))
        result_pipe, start_pipe = os.pipe(), os.pipe()

        def start_holder():
            fcntl.flock(os.open(lock_path, os.O_RDONLY), fcntl.LOCK_EX)
            if os.fork() != 0:
                return
            descriptor = os.open(lock_path, os.O_RDONLY)
            arguments = (PAGE_BYTES, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, 0)
            assert LIBC.mmap(None, *map(ctypes.c_long, arguments)) != -1
            if IS_CONTROL:
                os.close(descriptor)
            else:
                thread = threading.Thread(target=os.close, args=(descriptor,))
                thread.start()
                thread.join()
            os.write(result_pipe[1], b"x")
            os.read(start_pipe[0], 1)
            os.write(result_pipe[1], get_outcome(write_file, state_path, b"first holder").encode())

        assert cluster.wait_for_caller(cluster.start_caller(start_holder), 10) == 0
        os.read(result_pipe[0], 1)
        cluster.partition_nodes("mount-0")
        fcntl.flock(os.open(cluster.get_path(1, "index"), os.O_RDONLY), fcntl.LOCK_EX)
        write_file(cluster.get_path(1, "state"), b"second holder")
        cluster.heal_partitions()
        require_within(lambda: cluster.count_sessions(0) > 1)
        os.write(start_pipe[1], b"x")
        outcome = os.read(result_pipe[0], 100).decode()
        return ("EIO", b"second holder"), (outcome, read_file(cluster.get_path(1, "state")))


run_reproducer(run_case)
