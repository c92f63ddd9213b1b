"""The activity in which all mounts change one directory and read its times and link count."""

import os
import time
from dataclasses import replace

from promises.activity import Activity
from promises.history import DirectoryChange, DirectoryStatus
from promises.layout import CONTENDED_DIRECTORY, SHARED
from promises.stream import forbid_space_error

NAME_COUNT = 3
# In the last part of each period of the wall clock, no mount starts a change.
PERIOD_SECONDS, CHANGING_SECONDS = 1.5, 0.8


def change_directory(activity: Activity) -> None:
    with activity.open_shared(CONTENDED_DIRECTORY, os.O_RDONLY) as directory:
        suffix = f"-{activity.workload.mount_index}"
        names = {name for name in os.listdir(directory) if name.endswith(suffix)}
        while activity.is_running():
            records: list[DirectoryChange | DirectoryStatus] = []
            is_saved = False
            try:
                for _ in range(activity.random.randint(1, 3)):
                    if time.time() % PERIOD_SECONDS < CHANGING_SECONDS:
                        toggle_entry(activity, directory, names, records)
                    records.append(read_status(activity, directory))
                    activity.sleep_randomly(0, 0.01, 0.05)
                with forbid_space_error():
                    os.fsync(directory)
                is_saved = True
            finally:
                for record in records:
                    activity.history.append_record(replace(record, is_saved=is_saved))


def toggle_entry(
    activity: Activity,
    directory: int,
    names: set[str],
    records: list[DirectoryChange | DirectoryStatus],
) -> None:
    """Creates or removes a subdirectory or a FIFO. Also records a call that fails."""
    kind = activity.random.choice(["directory", "directory", "fifo"])
    name = f"{kind}{activity.random.randrange(NAME_COUNT)}-{activity.workload.mount_index}"
    start_ns = time.time_ns()
    names ^= {name}
    try:
        if name not in names:
            with forbid_space_error():
                (os.rmdir if kind == "directory" else os.unlink)(name, dir_fd=directory)
        elif kind == "directory":
            os.mkdir(name, dir_fd=directory)
        else:
            os.mkfifo(name, dir_fd=directory)
    finally:
        subdirectory_count = sum(name.startswith("directory") for name in names)
        records.append(DirectoryChange(*activity.make_header(start_ns), subdirectory_count))


def read_status(activity: Activity, directory: int) -> DirectoryStatus:
    start_ns = time.time_ns()
    if activity.random.random() < 0.5:
        status = os.fstat(directory)
    else:
        status = os.stat(f"{SHARED}/{CONTENDED_DIRECTORY}", dir_fd=activity.root)
    header = activity.make_header(start_ns)
    return DirectoryStatus(*header, status.st_nlink, status.st_mtime_ns, status.st_ctime_ns)
