"""A mount whose wall clock is ahead starves on any object that other mounts keep changing.


Trigger: three mounts append to one log file. The wall clock of a fourth mount is one hour ahead (a
preloaded library shifts CLOCK_REALTIME of that daemon only). It reads the log. Needs cc.

Expected: the read returns within 40 s; it takes well under a second with a correct clock.
With --control the same library shifts the clock by 0 s. --shift=SECONDS selects another shift.
"""

import os
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, is_process_running, wait_until
from support.runner import IS_CONTROL, run_reproducer

TIMEOUT_SECONDS = 40

CLOCK_LIBRARY = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock_id, struct timespec* time) {
  static int (*get_real_time)(clockid_t, struct timespec*);
  if (!get_real_time) get_real_time = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = get_real_time(clock_id, time);
  time->tv_sec += result == 0 && clock_id == CLOCK_REALTIME ? SHIFT_SECONDS : 0;
  return result;
}
"""

APPENDER = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND)
while True:
    os.write(descriptor, b"record\\n")
    time.sleep(0.005)
"""


def remount_with_clock_shift(cluster, index, shift_seconds):
    library_path = cluster.directory.parent / "clock.so"
    subprocess.run(
        [
            "cc",
            "-shared",
            "-fPIC",
            f"-DSHIFT_SECONDS={shift_seconds}",
            "-xc",
            "-",
            "-o",
            library_path,
        ],
        input=CLOCK_LIBRARY,
        text=True,
        check=True,
    )
    daemon_id = cluster.pids[f"mount-{index}"]
    subprocess.run(["umount", cluster.get_mount_path(index)], check=True, timeout=30)
    assert wait_until(lambda: not is_process_running(daemon_id), 30), "the daemon did not exit"
    subprocess.run(
        [EPOCHFS, "cluster", "up", cluster.directory],
        env={**os.environ, "LD_PRELOAD": str(library_path)},
        check=True,
        capture_output=True,
        timeout=120,
    )


def run_case():
    shifts = [int(argument[8:]) for argument in sys.argv if argument.startswith("--shift=")]
    with start_cluster("--servers=1", "--mounts=4", "-o", "busy_poll=0") as cluster:
        remount_with_clock_shift(cluster, 3, 0 if IS_CONTROL else [*shifts, 3600][0])
        (cluster.get_mount_path(0) / "log").write_bytes(b"")
        appenders = [
            cluster.start_process(
                sys.executable, "-c", APPENDER, cluster.get_mount_path(index) / "log"
            )
            for index in range(3)
        ]
        time.sleep(3)

        start_time = time.monotonic()
        reader = cluster.start_process(
            "cat", cluster.get_mount_path(3) / "log", stdout=subprocess.DEVNULL
        )
        wait_until(lambda: reader.poll() is not None, TIMEOUT_SECONDS)
        print(f"cat has exit status {reader.poll()} after {time.monotonic() - start_time:.1f} s")
        assert all(appender.poll() is None for appender in appenders), "an appender has failed"
        expected = f"the read returns within {TIMEOUT_SECONDS} s"
        return expected, expected if reader.poll() == 0 else "the read still waits"


run_reproducer(run_case)
