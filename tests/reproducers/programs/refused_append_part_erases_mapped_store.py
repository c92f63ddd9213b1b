"""The refused rest of a stalled append erases a mapped store, and fsync reports no error.

Trigger: a write appends 12,000 bytes through O_RDWR, with O_APPEND from fcntl. Its first 5,000 are
applied, and it blocks on the rest of its buffer, which maps a file of a paused mount. Another mount
appends and saves a record. A mapping on the first mount stores to that record, and the write
continues. Only the second round of a cluster has shown the loss.
Expected: another mount reads the stored byte, or the fsync of the mapping's descriptor fails.
Control: the store follows the return of the write.
"""

import collections
import ctypes
import fcntl
import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import LIBC, PAGE_BYTES, get_outcome, read_file, write_file
from support.processes import EPOCHFS, require_within, run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer

APPENDER_COUNT, ROUND_COUNT = 2, 2
REMOTE_INDEX, PAUSED_INDEX = APPENDER_COUNT, APPENDER_COUNT + 1
HEADER_BYTES, RESIDENT_BYTES, RECORD_BYTES, STORE_OFFSET = 9000, 5000, 12000, 15000
OUTCOMES = ("kept", "reported", "lost", "not overtaken")


def map_buffer(cluster, name):
    write_file(cluster.get_path(REMOTE_INDEX, name), b"w" * 8 * PAGE_BYTES)
    with open(cluster.get_path(PAUSED_INDEX, name), "rb") as file:
        source = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
    source.madvise(mmap.MADV_RANDOM)
    begin = -RESIDENT_BYTES % PAGE_BYTES
    source[begin : begin + RESIDENT_BYTES] = b"w" * RESIDENT_BYTES
    return memoryview(source)[begin : begin + RECORD_BYTES]


def run_appender(cluster, index, name, phases):
    """Sets phases[index] to 1 once it is ready, and to 2 after its store."""
    write_file(cluster.get_path(REMOTE_INDEX, name), b"x" * HEADER_BYTES)
    buffer = map_buffer(cluster, f"{name}.buffer")
    append_descriptor = os.open(cluster.get_path(index, name), os.O_RDWR)
    fcntl.fcntl(append_descriptor, fcntl.F_SETFL, os.O_APPEND)
    store_descriptor = os.open(cluster.get_path(index, name), os.O_RDWR)
    remote_descriptor = os.open(cluster.get_path(REMOTE_INDEX, name), os.O_WRONLY | os.O_APPEND)
    LIBC.mmap.restype = ctypes.c_long
    protection = mmap.PROT_READ | mmap.PROT_WRITE
    address = LIBC.mmap(None, 16 * PAGE_BYTES, protection, mmap.MAP_SHARED, store_descriptor, None)
    phases[index] = 1
    require_within(lambda: phases[PAUSED_INDEX], 60)
    append = ThreadPoolExecutor(1).submit(os.write, append_descriptor, buffer)
    time.sleep(1)
    os.write(remote_descriptor, b"r" * 20000)
    os.fsync(remote_descriptor)
    was_overtaken = phases[PAUSED_INDEX] == 1
    if IS_CONTROL:
        phases[index] = 2
        append.result()
    ctypes.memset(address + STORE_OFFSET, ord("s"), 1)
    was_overtaken &= IS_CONTROL or phases[PAUSED_INDEX] == 1
    phases[index] = 2
    append.result()
    if get_outcome(os.fsync, store_descriptor) != "ok":
        return OUTCOMES.index("reported")
    is_kept = read_file(cluster.get_path(REMOTE_INDEX, name))[STORE_OFFSET] == ord("s")
    return OUTCOMES.index("not overtaken" if not was_overtaken else "kept" if is_kept else "lost")


def run_round(cluster, round_index):
    phases = mmap.mmap(-1, PAUSED_INDEX + 1)
    caller_ids = [
        cluster.start_caller(run_appender, cluster, index, f"{round_index}-{index}", phases)
        for index in range(APPENDER_COUNT)
    ]
    require_within(lambda: 0 not in phases[:APPENDER_COUNT], 60)
    cluster.send_signal(f"mount-{PAUSED_INDEX}", signal.SIGSTOP)
    phases[PAUSED_INDEX], deadline = 1, time.monotonic() + 15
    while 1 in phases[:APPENDER_COUNT] and time.monotonic() < deadline:
        time.sleep(0.05)
    time.sleep(1)
    phases[PAUSED_INDEX] = 2
    cluster.send_signal(f"mount-{PAUSED_INDEX}", signal.SIGCONT)
    exit_codes = [cluster.wait_for_caller(caller_id, 60) for caller_id in caller_ids]
    outcomes = [dict(enumerate(OUTCOMES)).get(code, f"exit_code={code}") for code in exit_codes]
    print(outcomes)
    for index in range(APPENDER_COUNT):
        run_command(EPOCHFS, "recover", cluster.get_path(index), check=False)
    return outcomes


def run_case():
    options = ("--servers=1", f"--mounts={PAUSED_INDEX + 1}", "--rtt=2ms", "--lease=40s")
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        counts = collections.Counter()
        for round_index in range(ROUND_COUNT):
            counts.update(run_round(cluster, round_index))
        return make_outcome(counts["lost"] == 0, "no lost store", dict(counts))


run_reproducer(run_case)
