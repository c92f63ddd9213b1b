"""Runs the activities of one mount, between two generations.

The wall clock selects the windows for these phases, so that those of all mounts overlap.
"""

import errno
import faulthandler
import json
import os
import resource
import signal
import subprocess
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from random import Random

from promises import activity_mappings, layout
from promises.activity import Activity, ActivityFunction
from promises.activity_directory import change_directory, read_status
from promises.activity_locks import access_counter_ranges, increment_counter, read_counter
from promises.activity_times import change_file_times, read_times
from promises.history import (
    LOCK_PHASE,
    SECRET_MAPPING_ACTIVITY,
    ActivityFailure,
    HistoryFile,
    RegisterRead,
)
from promises.layout import COUNTER_NAMES, Workload, open_descriptor
from promises.mapping import PAGE_BYTES
from promises.stream import sync_file_system

PERIOD_SECONDS, WINDOW_SECONDS = 12, 5
# Each mount starts with one phase of each kind, so that the shortest run judges all checks.
INITIAL_PHASE_SECONDS = 3
ACTIVITIES: dict[str, dict[str, ActivityFunction]] = {
    LOCK_PHASE: {
        **{name: partial(increment_counter, name) for name in layout.EXCLUSIVE_COUNTER_NAMES},
        layout.SHARED_FLOCK_COUNTER: partial(access_counter_ranges, layout.SHARED_FLOCK_COUNTER),
        layout.RANGE_COUNTERS: partial(access_counter_ranges, layout.RANGE_COUNTERS),
    },
    "mappings and directory": {
        "update_registers": activity_mappings.update_registers,
        "erase_secrets": activity_mappings.erase_secrets,
        SECRET_MAPPING_ACTIVITY: activity_mappings.store_beside_secrets,
        "change_directory": change_directory,
        "change_file_times": change_file_times,
    },
}
EXCEPTION_EXIT_CODE = 255


def get_current_window() -> tuple[str, float]:
    """Returns the kind of the latest window and its remaining seconds, negative after its end."""
    index, elapsed_seconds = divmod(time.time(), PERIOD_SECONDS)
    return list(ACTIVITIES)[int(index) % len(ACTIVITIES)], WINDOW_SECONDS - elapsed_seconds


def create_shared_objects(workload: Workload) -> None:
    directory = workload.root / layout.SHARED
    (directory / layout.CONTENDED_DIRECTORY).mkdir(0o755, parents=True)
    for name in (layout.REGISTER_FILE, *COUNTER_NAMES, *(f"{n}.lock" for n in COUNTER_NAMES)):
        (directory / name).write_bytes(bytes(PAGE_BYTES))
    (directory / layout.TIMES_FILE).touch()
    os.utime(directory / layout.TIMES_FILE, ns=(0, 0))


def run_activities(kind: str, activity: Activity) -> list[str]:
    """Returns the errno or signal names of the activities that failed."""
    names = {start_process(function, activity): name for name, function in ACTIVITIES[kind].items()}
    with ThreadPoolExecutor(len(names)) as executor:
        errors = executor.map(partial(wait_for_activity, activity), names, names.values())
        return list(filter(None, errors))


def wait_for_activity(activity: Activity, pid: int, name: str) -> str:
    """Records and returns the errno or signal name that ended the process, if any."""
    code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    if code == 0:
        return ""
    error = signal.Signals(-code).name if code < 0 else errno.errorcode.get(code, "exception")
    start_ns = time.time_ns()
    session_start_ns = query_session_start_ns(activity.workload)
    failure = ActivityFailure(*activity.make_header(start_ns), name, session_start_ns)
    activity.history.append_record(replace(failure, error=error))
    return error


def query_status_value(workload: Workload, section: str, name: str) -> int | None:
    command = [str(workload.binary), "status", "--json", str(workload.root.parent)]
    result = subprocess.run(command, capture_output=True, text=True)
    value = json.loads(result.stdout)[section].get(name) if result.returncode == 0 else None
    return None if value is None else int(value)


def query_session_start_ns(workload: Workload) -> int:
    """Returns a lower bound on the start time of the mount's current or next session."""
    start_ns = time.time_ns()
    age_ms = query_status_value(workload, "session", "age_ms")
    return 0 if age_ms is None else start_ns - (age_ms + 1) * 10**6


def start_process(function: ActivityFunction, activity: Activity) -> int:
    """Returns the pid of a process that exits with the errno of its first failed call."""
    seed = activity.random.random()
    if pid := os.fork():
        return pid
    exit_code = EXCEPTION_EXIT_CODE
    try:
        faulthandler.disable()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        activity.random.seed(seed)
        function(activity)
        exit_code = 0
    except OSError as error:
        exit_code = error.errno
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def clear_write_back_errors(root: int) -> None:
    """Linux keeps a failed write-back of a mapped page for the next fsync, and for the next syncfs.

    That holds on any file system and for descriptors opened later, so those calls would report a
    loss from before the recovery. Only one EIO is ignored for each of them.
    """

    def save_with_one_retry(save: Callable[[int], None], descriptor: int) -> None:
        try:
            save(descriptor)
        except OSError as error:
            if error.errno != errno.EIO:
                raise
            save(descriptor)

    save_with_one_retry(sync_file_system, root)
    for name in (layout.REGISTER_FILE, *COUNTER_NAMES):
        with open_descriptor(f"{layout.SHARED}/{name}", os.O_RDONLY, root) as descriptor:
            save_with_one_retry(os.fsync, descriptor)


def audit_shared_objects(workload: Workload, root: int, history: HistoryFile) -> None:
    activity = Activity(workload, root, history, 0, Random(workload.seed))
    start_ns = time.time_ns()
    with activity.open_shared(layout.REGISTER_FILE, os.O_RDONLY) as descriptor:
        values = activity_mappings.read_registers(descriptor, workload.mount_count)
    for name in COUNTER_NAMES:
        with activity.open_shared(name, os.O_RDONLY) as descriptor:
            values[name] = read_counter(descriptor)
    history.append_record(RegisterRead(*activity.make_header(start_ns), values))
    with activity.open_shared(layout.CONTENDED_DIRECTORY, os.O_RDONLY) as directory:
        history.append_record(read_status(activity, directory))
    history.append_record(read_times(activity))
