"""Without any fault: on a full file system, an unmount destroys writes whose fsync has succeeded.


Trigger: the file system is full. One process overwrites a counter in place and calls fsync after
each value. Another reads a hole of a mapped file and stores to it, which needs the overdraft,
or else is discarded. The mount is then unmounted.

Expected: another mount reads at least the last value whose fsync succeeded.
With --control the second process only reads.
"""

import contextlib
import os
import subprocess
import sys
import threading
import time

from support.cluster import start_cluster
from support.processes import is_process_running, wait_until
from support.runner import IS_CONTROL, run_reproducer

MAPPER = """
import ctypes, mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
mprotect = ctypes.CDLL(None).mprotect
address = ctypes.byref(ctypes.c_char.from_buffer(mapping))
assert mprotect(address, 65536, mmap.PROT_READ) == 0
os.sendfile(os.pipe()[1], descriptor, 61440, 4096)
mprotect(address, 65536, mmap.PROT_READ | mmap.PROT_WRITE)
if sys.argv[2] == "store":
    mapping[61440] = 1
os._exit(0)
"""


def count_with_fsync(path, saved_values, stop_event):
    with contextlib.suppress(OSError), open(path, "r+b", buffering=0) as file:
        while not stop_event.is_set():
            os.pwrite(file.fileno(), b"%08d" % (saved_values[-1] + 1), 0)
            os.fsync(file.fileno())
            saved_values.append(saved_values[-1] + 1)
            time.sleep(0.002)


def run_case():
    with start_cluster(
        "--servers=1", "--capacity=32MiB", "--rtt=60ms", "-o", "busy_poll=0"
    ) as cluster:
        writer_path = cluster.get_mount_path(0)
        (writer_path / "counter").write_bytes(b"%08d" % 0)
        with open(writer_path / "sparse", "wb") as file:
            file.truncate(65536)
        with contextlib.suppress(OSError), open(writer_path / "filler", "wb", buffering=0) as file:
            while True:
                file.write(b"x" * 16384)

        saved_values, stop_event = [0], threading.Event()
        counter = threading.Thread(
            target=count_with_fsync, args=(writer_path / "counter", saved_values, stop_event)
        )
        counter.start()
        try:
            for _ in range(1 if IS_CONTROL else 20):
                command = [sys.executable, "-c", MAPPER, writer_path / "sparse"]
                if cluster.start_process(*command, "read" if IS_CONTROL else "store").wait(60) == 0:
                    break
            else:
                raise RuntimeError("each store raised SIGBUS")
        finally:
            stop_event.set()
            counter.join(30)

        daemon_id = cluster.pids["mount-0"]
        subprocess.run(["umount", writer_path], check=True, timeout=30)
        assert wait_until(lambda: not is_process_running(daemon_id), 40), "the daemon did not exit"
        value = int((cluster.get_mount_path(1) / "counter").read_bytes())
        print(f"last saved value {saved_values[-1]}, value on the other mount {value}")
        return "0 saved writes lost", f"{max(saved_values[-1] - value, 0)} saved writes lost"


run_reproducer(run_case)
