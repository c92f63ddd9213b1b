"""Reads the trees of streams: at random while they run, and completely after they have ended."""

import os
import stat
import time
import traceback
from collections.abc import Callable
from contextlib import suppress
from random import Random

from promises import layout
from promises.history import ABSENT, Audit, HistoryFile, Observation, ReadFailure, get_error_name
from promises.layout import Workload, format_digest, format_inode, open_descriptor

OBSERVED_NAMES = (
    *layout.SLOT_NAMES,
    layout.PUBLIC_DIRECTORY,
    layout.PRIVATE_DIRECTORY,
    layout.GUARDED_FILE,
    "saved",
)


def read_attributes(descriptor: int) -> dict[str, str]:
    status = os.fstat(descriptor)
    value = layout.format_attributes(status.st_mode, status.st_uid, status.st_size, status.st_nlink)
    return {f"{format_inode(status)}/attributes": value}


def read_content(descriptor: int) -> bytes:
    return b"".join(iter(lambda: os.read(descriptor, 2**20), b""))


def read_log(stream: str, root: int) -> dict[str, str]:
    with open_descriptor(layout.APPEND_LOG, os.O_RDONLY, root) as descriptor:
        lines = read_content(descriptor).splitlines(keepends=True)
    prefix = f"{stream} ".encode()
    return {layout.LOG_KEY: format_digest(b"".join(x for x in lines if x.startswith(prefix)))}


def read_tree(
    parent: int, parent_label: str, name: str, file_names: list[tuple[str, int, str]]
) -> dict[str, str]:
    """Appends to `file_names` what each name of a regular file gives."""
    key = f"{parent_label}/entry/{name}"
    try:
        os.stat(name, dir_fd=parent)
    except FileNotFoundError:
        return {key: ABSENT}
    with open_descriptor(name, os.O_RDONLY, parent) as descriptor:
        status = os.fstat(descriptor)
        label = format_inode(status)
        values = {key: label} | read_attributes(descriptor)
        if not stat.S_ISDIR(status.st_mode):
            digest = format_digest(read_content(descriptor))
            file_names.append((label, status.st_nlink, digest))
            return values | {f"{label}/content": digest}
        names = sorted(os.listdir(descriptor))
        for child_name in names:
            values |= read_tree(descriptor, label, child_name, file_names)
        return values | {f"{label}/names": ",".join(names)}


def audit_stream(stream: str, workload: Workload, root: int, history: HistoryFile) -> None:
    start_ns = time.time_ns()
    values = read_log(stream, root) if stream.startswith(layout.OBSERVED) else {}
    file_names: list[tuple[str, int, str]] = []
    for directory, name in layout.list_shared_entries(stream, workload.mount_count):
        with open_descriptor(directory, os.O_PATH, root) as parent:
            values |= read_tree(parent, directory, name, file_names)
    header = (start_ns, time.time_ns(), workload.mount_index, stream, "")
    history.append_record(Audit(*header, values, file_names))


def choose_stream(workload: Workload, root: int, random: Random, is_local: bool = False) -> str:
    """Returns an observed stream, usually one of its mount's newest, or "" if there is none.

    That mount is another one, unless `is_local` is true.
    """
    indexes = [i for i in range(workload.mount_count) if (i == workload.mount_index) == is_local]
    prefix = f"{layout.OBSERVED}-{random.choice(indexes)}-"
    with open_descriptor(layout.OBSERVED, os.O_RDONLY, root) as directory:
        streams = sorted(name for name in os.listdir(directory) if name.startswith(prefix))
    return random.choice(streams[-2:] if random.random() < 0.9 else streams) if streams else ""


class Observer:
    """Repeats its reads, so that the kernel's caches answer some of them."""

    def __init__(self, workload: Workload, history: HistoryFile) -> None:
        self._workload = workload
        self._history = history
        self._random = Random(f"{workload.seed} {workload.mount_index} observer")
        self._stream = ""

    def observe_streams(self, is_stopped: Callable[[], bool]) -> None:
        while not is_stopped():
            time.sleep(self._random.choice([0.01, 0.05, 0.2]))
            with suppress(OSError), open_descriptor(self._workload.root, os.O_PATH) as root:
                start_ns = time.time_ns()
                try:
                    self._observe_stream(root)
                except OSError as error:
                    call = f"{error} in {traceback.extract_tb(error.__traceback__)[-1].line}"
                    header = (start_ns, time.time_ns(), self._workload.mount_index, "")
                    self._history.append_record(ReadFailure(*header, get_error_name(error), call))

    def _observe_stream(self, root: int) -> None:
        self._stream = choose_stream(self._workload, root, self._random)
        if not self._stream:
            return
        if self._random.random() < 0.2:
            self._record_values(lambda: read_log(self._stream, root))
        entries = layout.list_shared_entries(self._stream, self._workload.mount_count)
        for directory, name in self._random.choices(entries + entries[:1] * 2, k=6):
            with open_descriptor(directory, os.O_PATH, root) as parent:
                self._observe_entry(parent, directory, name)

    def _observe_entry(self, parent: int, parent_label: str, name: str) -> None:
        descriptors: list[int] = []

        def open_entry() -> dict[str, str]:
            with suppress(FileNotFoundError):
                descriptors.append(os.open(name, os.O_RDONLY, dir_fd=parent))
            label = format_inode(os.fstat(descriptors[0])) if descriptors else ABSENT
            return {f"{parent_label}/entry/{name}": label}

        try:
            self._record_values(open_entry)
            for descriptor in descriptors:
                self._observe_object(descriptor)
        finally:
            for descriptor in descriptors:
                os.close(descriptor)

    def _observe_object(self, descriptor: int) -> None:
        status = os.fstat(descriptor)
        label = format_inode(status)
        offset = self._random.choice([0, self._random.choice(layout.SECTOR_OFFSETS)])

        def list_entries() -> dict[str, str]:
            with os.scandir(descriptor) as entries:
                labels = {entry.name: f"#{entry.inode()}" for entry in entries}
            return {f"{label}/entry/{n}": labels.get(n, ABSENT) for n in {*OBSERVED_NAMES, *labels}}

        def read_sector() -> dict[str, str]:
            data = os.pread(descriptor, layout.SECTOR_BYTES, offset)
            return {f"{label}/sector/{offset}": format_digest(data)}

        for _ in range(2):
            if self._random.random() < 0.5:
                self._record_values(lambda: read_attributes(descriptor))
            if not stat.S_ISDIR(status.st_mode):
                self._record_values(read_sector)
                time.sleep(self._random.choice([0, 0.002, 0.02]))
            elif self._random.random() < 0.2:
                self._record_values(list_entries)
            else:
                self._observe_entry(descriptor, label, self._random.choice(OBSERVED_NAMES))

    def _record_values(self, read_values: Callable[[], dict[str, str]]) -> None:
        start_ns = time.time_ns()
        values = read_values()
        header = (start_ns, time.time_ns(), self._workload.mount_index, self._stream)
        self._history.append_record(Observation(*header, "", values))
