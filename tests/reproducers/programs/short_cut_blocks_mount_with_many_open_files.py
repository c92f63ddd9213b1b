"""An office cut shorter than the lease blocks a mount that has many files open with O_RDWR.

Trigger: a process has written 2,000 files and keeps them open. The office is cut off for 16 s of
the lease of 20 s. The daemon then uses a whole CPU, and answers no call. FILE_COUNT sets the count.
Expected: after the cut, msync saves an earlier store, and the holder of a flock can write.
Control: the files are opened with O_WRONLY.
"""

import fcntl
import mmap
import os
import resource
import time
from multiprocessing import Pipe

from support.cluster import start_cluster
from support.files import PAGE_BYTES, get_outcome, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = int(os.environ.get("FILE_COUNT", 2000))
CUT_SECONDS = int(os.environ.get("CUT_SECONDS", 16))
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 20))


def read_cpu_seconds(process_id):
    fields = read_file(f"/proc/{process_id}/stat").rpartition(b")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def use_files(cluster, connection):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    write_file(cluster.get_path(0, "mapped"), b"o" * PAGE_BYTES)
    locked_descriptor = os.open(cluster.get_path(0, "locked"), os.O_CREAT | os.O_WRONLY)
    fcntl.flock(locked_descriptor, fcntl.LOCK_EX)
    flags = os.O_CREAT | (os.O_WRONLY if IS_CONTROL else os.O_RDWR)
    for index in range(FILE_COUNT):
        os.write(os.open(cluster.get_path(0, str(index)), flags), b"x" * PAGE_BYTES)
    mapping = mmap.mmap(os.open(cluster.get_path(0, "mapped"), os.O_RDWR), 0)
    connection.send("opened")
    connection.recv()
    mapping[:1] = b"n"
    connection.send("stored")
    connection.recv()
    connection.send((get_outcome(mapping.flush), get_outcome(os.write, locked_descriptor, b"x")))
    connection.recv()


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        connection, caller_connection = Pipe()
        cluster.start_caller(use_files, cluster, caller_connection)
        connection.recv()
        cluster.flush_mount(0)
        connection.send("store")
        connection.recv()
        cpu_seconds = read_cpu_seconds(cluster.pids["mount-0"])
        cluster.partition_nodes("site-0")
        time.sleep(CUT_SECONDS)
        cluster.heal_partitions()
        heal_time = time.monotonic()
        connection.send("save")
        outcomes = connection.recv() if connection.poll(TIMEOUT_SECONDS) else "no reply"
        cpu_seconds = read_cpu_seconds(cluster.pids["mount-0"]) - cpu_seconds
        print(f"wait_seconds={time.monotonic() - heal_time:.1f} {cpu_seconds=:.1f}")
        print([line for line in cluster.read_log("server-0").splitlines() if "expir" in line])
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
        return ("ok", "ok"), outcomes


run_reproducer(run_case)
