"""With the daemon in its own PID namespace, creates and unlinks in a shared directory stall for the
entry timeout.

Trigger: no fault and no rename. The daemon of mount 1 runs in a new PID namespace. On each of two
mounts, two processes create, look up and unlink symlinks in one directory. The stall lasts 19 s, or
as long as `entry_timeout`.
Expected: every call returns within 10 s.
Control: the daemon stays in the callers' PID namespace.
With --visible-reader a process in the daemon's namespace keeps looking up those names.
"""
import contextlib
import mmap
import os
import random
import signal
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, read_kernel_stack
from support.runner import IS_CONTROL, Outcome, run_reproducer

RUN_SECONDS, CALL_TIMEOUT_SECONDS, CALLER_COUNT, DIRECTORY_COUNT = 40, 10, 4, 100
VISIBLE_READER = f"""
import os, sys, time
while True:
    for name in range(4):
        os.path.lexists("%s/%d/%d" % (sys.argv[1], 2 * time.monotonic() % {DIRECTORY_COUNT}, name))
    time.sleep(0.001)
"""


def wait_until(predicate):
    deadline = time.monotonic() + 30
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError("mount 1 did not restart within 30 s")
        time.sleep(0.05)


def read_command(process_id):
    with contextlib.suppress(OSError), open(f"/proc/{process_id}/cmdline") as command_file:
        return command_file.read().split("\0")[:-1]


def change_names(root, start_times, index):
    while True:
        start_times[index] = time.monotonic()
        path = f"{root}/{int(2 * time.monotonic()) % DIRECTORY_COUNT}/{random.randrange(4)}"
        with contextlib.suppress(FileExistsError, FileNotFoundError):
            random.choice([os.lstat, os.unlink, lambda path: os.symlink("target", path)])(path)
        time.sleep(0.001)


def run_case():
    with start_cluster(
        "--servers=1", "--mounts=2", "--rtt=4ms"
    ) as cluster, contextlib.ExitStack() as cleanup:
        for index in range(DIRECTORY_COUNT):
            os.mkdir(cluster.get_path(0, index))
        if not IS_CONTROL:
            daemon_id = cluster.pids["mount-1"]
            command = read_command(daemon_id)
            os.kill(daemon_id, signal.SIGTERM)
            wait_until(lambda: not read_command(daemon_id))
            daemon = subprocess.Popen(
                ["unshare", "--pid", "--fork", "--kill-child", EPOCHFS, *command[1:]],
                stderr=subprocess.DEVNULL,
            )
            cleanup.callback(daemon.kill)
            cleanup.callback(
                subprocess.run, ["umount", "-f", "-l", cluster.get_path(1)], timeout=30
            )
            wait_until(lambda: os.path.ismount(cluster.get_path(1)))
            if "--visible-reader" in sys.argv:
                prefix = ["nsenter", f"--pid=/proc/{daemon.pid}/ns/pid_for_children"]
                cluster.start_logged_process(
                    "reader", *prefix, sys.executable, "-c", VISIBLE_READER, cluster.get_path(1)
                )
        start_times = memoryview(mmap.mmap(-1, 8 * CALLER_COUNT)).cast("d")
        for index in range(CALLER_COUNT):
            start_times[index] = time.monotonic()
        caller_ids = [
            cluster.start_caller(change_names, cluster.get_path(index % 2), start_times, index)
            for index in range(CALLER_COUNT)
        ]
        for caller_id in caller_ids:
            cleanup.callback(
                lambda process_id: process_id in cluster.caller_ids
                and os.kill(process_id, signal.SIGKILL),
                caller_id,
            )
        deadline, longest_seconds = time.monotonic() + RUN_SECONDS, 0
        while time.monotonic() < deadline and longest_seconds <= CALL_TIMEOUT_SECONDS:
            time.sleep(0.1)
            longest_seconds = max(longest_seconds, time.monotonic() - min(start_times))
        if any(cluster.wait_for_caller(caller_id, 0) is not None for caller_id in caller_ids):
            raise RuntimeError("a caller has exited")
        for caller_id in caller_ids[1::2] if longest_seconds > CALL_TIMEOUT_SECONDS else []:
            print("caller on mount 1:", read_kernel_stack(caller_id))
    return Outcome(
        not (longest_seconds > CALL_TIMEOUT_SECONDS),
        f"expected every call within {CALL_TIMEOUT_SECONDS} s; got one in progress for "
        f"{longest_seconds:.1f} s",
    )


run_reproducer(run_case)
