"""The activity in which all mounts set and read the times of one file."""

import os
import time
from dataclasses import replace

from promises.activity import Activity
from promises.history import FileTimes
from promises.layout import SHARED, TIMES_FILE

CHMOD_PROBABILITY = 0.02


def change_file_times(activity: Activity) -> None:
    while activity.is_running():
        records: list[FileTimes] = []
        is_saved = False
        try:
            for _ in range(activity.random.randint(1, 3)):
                if activity.random.random() < CHMOD_PROBABILITY:
                    # This change needs the exclusive lease, so it ends the file's hot state.
                    os.chmod(f"{SHARED}/{TIMES_FILE}", 0o644, dir_fd=activity.root)
                if activity.random.random() < 0.5:
                    set_times(activity, records)
                records.append(read_times(activity))
                activity.sleep_randomly(0, 0.01, 0.05)
            with activity.open_shared(".", os.O_RDONLY) as directory:
                os.fsync(directory)
            is_saved = True
        finally:
            for record in records:
                activity.history.append_record(replace(record, is_saved=is_saved))


def set_times(activity: Activity, records: list[FileTimes]) -> None:
    """Sets both times to a value that no other call uses. Also records a call that fails."""
    start_ns = time.time_ns()
    time_ns = start_ns - start_ns % activity.workload.mount_count + activity.workload.mount_index
    has_returned = False
    try:
        os.utime(f"{SHARED}/{TIMES_FILE}", ns=(time_ns, time_ns), dir_fd=activity.root)
        has_returned = True
    finally:
        header = activity.make_header(start_ns)
        records.append(FileTimes(*header, time_ns, time_ns, True, has_returned))


def read_times(activity: Activity) -> FileTimes:
    start_ns = time.time_ns()
    if activity.random.random() < 0.3:
        with activity.open_shared(TIMES_FILE, os.O_RDONLY) as descriptor:
            start_ns = time.time_ns()
            status = os.fstat(descriptor)
    else:
        status = os.stat(f"{SHARED}/{TIMES_FILE}", dir_fd=activity.root)
    return FileTimes(*activity.make_header(start_ns), status.st_atime_ns, status.st_mtime_ns)
