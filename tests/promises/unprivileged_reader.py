"""Tries to read the guarded files as a user without privileges."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from random import Random

from promises import layout
from promises.history import HistoryFile, SecretRead, get_error_name
from promises.layout import UNPRIVILEGED_ID, Workload, open_descriptor
from promises.reader import choose_stream


def read_guarded_file(path: Path, delay_seconds: float) -> tuple[str, str]:
    """Returns the name of the error, and the content."""
    try:
        with open_descriptor(path, os.O_RDONLY) as descriptor:
            time.sleep(delay_seconds)
            return "", os.read(descriptor, layout.SECTOR_BYTES).decode(errors="replace").strip()
    except OSError as error:
        return get_error_name(error), ""


def read_secrets(workload: Workload, history: HistoryFile, is_stopped: Callable[[], bool]) -> None:
    """Drops the privileges of the process."""
    # The ancestors of the mount point need not admit the unprivileged user.
    base_directory = workload.root.parents[1]
    os.chdir(base_directory)
    workload = replace(workload, root=workload.root.relative_to(base_directory))
    os.setgroups([])
    os.setgid(UNPRIVILEGED_ID)
    os.setuid(UNPRIVILEGED_ID)
    random = Random(f"{workload.seed} {workload.mount_index} unprivileged")
    while not is_stopped():
        time.sleep(0.2)
        with suppress(OSError), open_descriptor(workload.root, os.O_PATH) as root:
            streams = [choose_stream(workload, root, random, local) for local in (False, True)]
            for _ in range(10):
                for stream in filter(None, streams):
                    history.append_record(try_stream(workload, stream, random))
                time.sleep(0.01)


def try_stream(workload: Workload, stream: str, random: Random) -> SecretRead:
    directory = layout.PUBLIC_DIRECTORY if random.random() < 0.9 else layout.PRIVATE_DIRECTORY
    path = workload.root / layout.OBSERVED / stream / directory / layout.GUARDED_FILE
    start_ns = time.time_ns()
    error, content = read_guarded_file(path, random.choice([0, 0.05]))
    # A descriptor from before the tightening may read the secret. A new one may not.
    second_content = read_guarded_file(path, 0)[1] if content.startswith("secret") else ""
    header = (start_ns, time.time_ns(), workload.mount_index, stream)
    return SecretRead(*header, error, content, second_content)
