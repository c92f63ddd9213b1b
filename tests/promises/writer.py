"""Runs the generations and sharing phases of one mount. Nothing else mutates or recovers it."""

import errno
import itertools
import os
import shutil
import stat
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from random import Random

from promises import layout, sharing_phase
from promises.activity import Activity
from promises.history import (
    Generation,
    HistoryFile,
    MaintenanceFailure,
    Retirement,
    SharingPhase,
    get_error_name,
)
from promises.layout import FINISHED, OBSERVED, Workload, open_descriptor, parse_stream_name
from promises.reader import audit_stream
from promises.restricted_client import create_protected_objects
from promises.scenarios import cycle_secrets, fill_and_delete, mutate_randomly
from promises.stream import (
    Stream,
    capture_error,
    forbid_space_error,
    list_save_methods,
    sync_directory,
)

STREAM_COUNT = 2
GENERATION_SECONDS = 3.0
# Steps from one save to the next. The long ones leave an unsaved suffix for a fault to discard.
SAVE_INTERVALS = (5, 30, 100, 300)
MIN_PHASE_SECONDS = 1
RETRY_SECONDS = 0.1
RETAINED_STREAM_COUNT = 6
# The trees of every 50th generation stay until the final audit.
ARCHIVE_INTERVAL = 50


def is_tree_prepared(workload: Workload) -> bool:
    names = [layout.APPEND_LOG, *layout.list_pool_names(workload.mount_count)]
    return all((workload.root / name).exists() for name in names)


def save_mount(root: int) -> None:
    with forbid_space_error():
        sync_directory(root)


class Writer:
    def __init__(self, workload: Workload, history: HistoryFile) -> None:
        self._workload = workload
        self._history = history
        self._random = Random(f"{workload.seed} {workload.mount_index}")
        self._save_methods = [
            m for m in list_save_methods(workload.root.parent) if m not in workload.omitted_kinds
        ]
        self._unmarked_streams: list[str] = []
        self._audited_streams: set[str] = set()
        self._may_have_write_back_errors = False

    def run_generations(self, is_stopped: Callable[[], bool]) -> None:
        os.umask(0)
        self._prepare_tree()
        for kind in sharing_phase.ACTIVITIES:
            self._run_sharing_phase(kind, sharing_phase.INITIAL_PHASE_SECONDS)
        for index in itertools.count():
            self._retry_maintenance()
            if is_stopped():
                return
            kind, remaining_seconds = sharing_phase.get_current_window()
            if remaining_seconds > MIN_PHASE_SECONDS:
                self._run_sharing_phase(kind, remaining_seconds)
            with suppress(OSError), open_descriptor(self._workload.root, os.O_PATH) as root:
                save_mount(root)
                self._run_generation(index, root)

    def _prepare_tree(self) -> None:
        index, root = self._workload.mount_index, self._workload.root
        for name in (OBSERVED, FINISHED, f"private-{index}", f"pool-{index}"):
            (root / name).mkdir(0o755, parents=True, exist_ok=True)
        if index == 0:
            sharing_phase.create_shared_objects(self._workload)
            create_protected_objects(self._workload)
            (root / layout.APPEND_LOG).touch()
        while not is_tree_prepared(self._workload):
            time.sleep(RETRY_SECONDS)

    def _run_sharing_phase(self, kind: str, duration_seconds: float) -> None:
        with suppress(OSError), open_descriptor(self._workload.root, os.O_PATH) as root:
            save_mount(root)
            start_ns, deadline = time.time_ns(), time.monotonic() + duration_seconds
            # A generator of its own keeps the streams of a seed independent of the phases.
            random = Random(f"{self._workload.seed} {self._workload.mount_index} {start_ns}")
            activity = Activity(self._workload, root, self._history, deadline, random)
            errors = sharing_phase.run_activities(kind, activity)
            if error := capture_error(lambda: save_mount(root)):
                errors.append(get_error_name(error))
            report = self._recover_mount() if errors else ""
            if errors and (error := capture_error(lambda: os.fstatvfs(root))):
                errors.append(get_error_name(error))
            header = (start_ns, time.time_ns(), self._workload.mount_index, "", "".join(errors[:1]))
            omitted_bytes = sharing_phase.query_status_value(self._workload, "wan", "omitted_bytes")
            phase = SharingPhase(*header, kind, errors, report, bool(omitted_bytes))
            self._history.append_record(phase)
        if self._may_have_write_back_errors:
            self._retry_maintenance()

    def _retry_maintenance(self) -> None:
        while error := capture_error(self._maintain_tree):
            self._recover_from_maintenance_failure(error)

    def _run_generation(self, index: int, root: int) -> None:
        mount_index = self._workload.mount_index
        turn = index + mount_index
        is_fill = self._workload.fills_space and index % 4 == 1 and mount_index < 2
        kind = "fill" if is_fill else (OBSERVED, "private", OBSERVED)[turn % 3]
        names = [
            layout.format_stream_name(kind, mount_index, index, n) for n in range(STREAM_COUNT)
        ]
        streams = [Stream(name, self._workload, root, self._history) for name in names]
        start_ns = time.time_ns()
        method = self._save_methods[(index + 2 * mount_index) % len(self._save_methods)]
        # sync waits for every file system of the host, so it is the rarest save.
        interval = SAVE_INTERVALS[-1] if method == "sync" else self._random.choice(SAVE_INTERVALS)
        with ThreadPoolExecutor() as executor:
            runs = [
                executor.submit(run_stream, s, method, interval, self._random.random())
                for s in streams
            ]
        error = next(filter(None, [run.result() for run in runs]), None)
        probe_errors = probe_failed_mount(streams, root) if error else {}
        for stream in streams:
            stream.close_descriptors()
        report = self._recover_mount() if error else ""
        # The report of a mount that has restarted meanwhile says nothing about this generation.
        if error and (statfs_error := capture_error(lambda: os.fstatvfs(root))):
            probe_errors["statfs"] = get_error_name(statfs_error)
        header = (start_ns, time.time_ns(), mount_index, "", get_error_name(error))
        self._history.append_record(Generation(*header, names, probe_errors, report))
        self._unmarked_streams += names

    def _recover_mount(self) -> str:
        self._may_have_write_back_errors = True
        command = [str(self._workload.binary), "recover", str(self._workload.root)]
        result = subprocess.run(command, capture_output=True, text=True)
        return result.stdout + result.stderr

    def _recover_from_maintenance_failure(self, error: OSError) -> None:
        start_ns = time.time_ns()
        report = self._recover_mount()
        header = (start_ns, time.time_ns(), self._workload.mount_index, "", get_error_name(error))
        self._history.append_record(MaintenanceFailure(*header, str(error), report))
        time.sleep(RETRY_SECONDS)

    def _maintain_tree(self) -> None:
        """Audits and marks this mount's ended streams. Audits and deletes the next mount's."""
        with open_descriptor(self._workload.root, os.O_PATH) as root:
            if self._may_have_write_back_errors:
                sharing_phase.clear_write_back_errors(root)
                self._may_have_write_back_errors = False
            for stream in self._unmarked_streams:
                audit_stream(stream, self._workload, root, self._history)
                if stream.startswith("fill"):
                    self._retire_stream(stream, root)
            self._maintain_next_mount(root)
            for stream in self._unmarked_streams:
                with suppress(FileExistsError):
                    os.mkdir(f"{FINISHED}/{stream}", dir_fd=root)
            save_mount(root)
            self._unmarked_streams.clear()

    def _maintain_next_mount(self, root: int) -> None:
        next_index = (self._workload.mount_index + 1) % self._workload.mount_count
        with open_descriptor(FINISHED, os.O_RDONLY, root) as directory:
            streams = [s for s in os.listdir(directory) if parse_stream_name(s)[1] == next_index]
        streams.sort(key=lambda stream: -parse_stream_name(stream)[2])
        for rank, stream in enumerate(streams):
            is_archived = parse_stream_name(stream)[2] % ARCHIVE_INTERVAL == 0
            is_retired = rank >= RETAINED_STREAM_COUNT and not is_archived
            if stream not in self._audited_streams:
                audit_stream(stream, self._workload, root, self._history)
                self._audited_streams.add(stream)
            if is_retired:
                self._retire_stream(stream, root)
                with forbid_space_error():
                    os.rmdir(f"{FINISHED}/{stream}", dir_fd=root)

    def _retire_stream(self, stream: str, root: int) -> None:
        start_ns = time.time_ns()
        try:
            with forbid_space_error():
                self._delete_tree(stream, root)
        finally:
            header = (start_ns, time.time_ns(), self._workload.mount_index, stream)
            self._history.append_record(Retirement(*header))

    def _delete_tree(self, stream: str, root: int) -> None:
        for entry in layout.list_shared_entries(stream, self._workload.mount_count):
            path = "/".join(entry)
            with suppress(FileNotFoundError):
                if stat.S_ISDIR(os.stat(path, dir_fd=root).st_mode):
                    shutil.rmtree(path, dir_fd=root)
                else:
                    os.unlink(path, dir_fd=root)


def run_stream(stream: Stream, save_method: str, save_interval: int, seed: float) -> OSError | None:
    """Returns the error that ended the stream. Without one, all its mutations are saved."""
    error = capture_error(lambda: apply_mutations(stream, save_method, save_interval, Random(seed)))
    if error and error.errno != errno.ENOSPC:
        return error
    return capture_error(stream.save_mutations)


def apply_mutations(stream: Stream, save_method: str, save_interval: int, random: Random) -> None:
    entries = layout.list_shared_entries(stream.name, stream.workload.mount_count)
    parent, *pools = [stream.open_shared_directory(directory) for directory, _ in entries]
    tree = stream.create_node(parent, stream.name, stat.S_IFDIR | 0o755)
    if stream.name.startswith("fill"):
        return fill_and_delete(stream, tree, random)
    saved_file = stream.create_node(tree, "saved", stat.S_IFREG | 0o644)
    slots = [(tree, name) for name in layout.SLOT_NAMES] + [(pool, stream.name) for pool in pools]
    secrets = cycle_secrets(stream, tree, random)
    deadline = time.monotonic() + GENERATION_SECONDS
    for step in itertools.count():
        if step % save_interval == 2:
            stream.write_and_save(save_method, saved_file, random.randbytes(layout.SECTOR_BYTES))
        elif step > 2 and time.monotonic() > deadline:
            return
        elif random.random() < 0.3:
            next(secrets)
        elif pools and random.random() < 0.05:
            stream.append_log_record()
        else:
            mutate_randomly(stream, slots, random)
        time.sleep(random.choice([0, 0, 0, 0.002, 0.01, 0.05]))


def probe_failed_mount(streams: list[Stream], root: int) -> dict[str, str]:
    """Returns the errors of calls that must fail until the mount is recovered."""
    descriptors = [d for stream in streams for d in stream.writable_descriptors]
    path = f"private-{streams[0].workload.mount_index}"
    calls: dict[str, Callable[[], object]] = {
        "mkdir": lambda: os.mkdir(f"{path}/probe-{streams[0].name}", dir_fd=root),
        "chmod": lambda: os.chmod(path, 0o755, dir_fd=root),
        "directory_fsync": lambda: sync_directory(root),
    }
    if descriptors:
        calls["write"] = lambda: os.write(descriptors[0], b"probe")
        calls["fsync"] = lambda: os.fsync(descriptors[0])
    return {name: get_error_name(capture_error(call)) for name, call in calls.items()}
