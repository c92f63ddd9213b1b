"""Runs commands and inspects processes."""

import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

import harness

EPOCHFS = str(harness.EPOCHFS)
RELEASED_BINARY_0_4_0 = str(harness.REPOSITORY / "build-releases/0.4.0/epochfs")
RELEASED_BINARY = str(harness.REPOSITORY / "build-releases/0.3.0/epochfs")


def run_command(*arguments, timeout=120, check=True, **options):
    arguments = list(map(str, arguments))
    result = subprocess.run(
        arguments, capture_output=True, text=True, errors="replace", timeout=timeout, **options
    )
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}"
        )
    return result


def run_epochfs(*arguments, **options):
    return run_command(EPOCHFS, *arguments, **options)


def flush_mount(mount_path):
    run_epochfs("flush", mount_path)


def get_status(mount_path):
    return json.loads(run_epochfs("status", "--json", mount_path).stdout)


def run_with_timeout(arguments, timeout):
    """Returns (exit status, output). The exit status is None after `timeout` seconds."""
    with tempfile.TemporaryFile("w+") as output:
        process = subprocess.Popen(list(map(str, arguments)), stdout=output, stderr=output)
        try:
            exit_status = process.wait(timeout)
        except subprocess.TimeoutExpired:
            process.kill()
            exit_status = None
        output.seek(0)
        return exit_status, output.read().strip()


def wait_until(predicate, timeout_seconds=30, interval_seconds=0.05):
    """Returns the first true result of `predicate`, or False after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return False
        time.sleep(interval_seconds)
    return result


def require_within(predicate, timeout_seconds=30, description="a condition", interval_seconds=0.05):
    if not (result := wait_until(predicate, timeout_seconds, interval_seconds)):
        raise RuntimeError(
            f"timeout_seconds={timeout_seconds} passed in the wait for {description}"
        )
    return result


def is_process_running(pid):
    try:
        paths = list(Path(f"/proc/{pid}/task").glob("*/stat"))
        return any(path.read_text().rpartition(")")[2].split()[0] not in "ZX" for path in paths)
    except (OSError, IndexError):
        return Path(f"/proc/{pid}").exists()


def read_command_line(pid):
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[:-1]


def read_status_field(pid, field_name):
    with open(f"/proc/{pid}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith(field_name))


def list_child_ids(parent_id, name=None):
    """Includes the children of all threads. `name` selects those with that `comm`."""
    child_ids = []
    for path in Path("/proc").glob("[0-9]*/comm"):
        with contextlib.suppress(OSError, StopIteration):
            process_id = int(path.parent.name)
            if read_status_field(process_id, "PPid") == parent_id and (
                name is None or path.read_text() == f"{name}\n"
            ):
                child_ids.append(process_id)
    return child_ids


def read_kernel_stack(thread_id):
    with contextlib.suppress(OSError), open(f"/proc/{thread_id}/stack") as stack_file:
        return " < ".join(line.split()[1].split("+")[0] for line in stack_file.readlines()[:7])


def take_cpu_priority():
    """On one CPU, no daemon then runs until this thread sleeps. No child inherits that."""
    os.sched_setscheduler(0, os.SCHED_FIFO | os.SCHED_RESET_ON_FORK, os.sched_param(1))


def create_pids_cgroup():
    root_path = Path("/sys/fs/cgroup")
    parent_path = root_path / "pids" if (root_path / "pids").is_dir() else root_path
    return Path(tempfile.mkdtemp(prefix="epochfs-", dir=parent_path))


def run_idle_threads(thread_count):
    """Makes each scan of /proc slower. Never returns."""
    event = threading.Event()
    for _ in range(thread_count):
        threading.Thread(target=event.wait).start()
    event.wait()
