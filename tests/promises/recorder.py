"""Runs the roles of one mount, each in a process, and the audit that follows them."""

import multiprocessing
import os
import time
from pathlib import Path

from harness import wait_until

from promises.history import HistoryFile
from promises.layout import FINISHED, Workload, open_descriptor
from promises.reader import Observer, audit_stream
from promises.restricted_client import audit_protected_objects, run_restricted_client
from promises.sharing_phase import audit_shared_objects
from promises.unprivileged_reader import read_secrets
from promises.writer import Writer, is_tree_prepared

ROLES = ("writer", "observer", "unprivileged")


class Recorder:
    def __init__(self, workload: Workload, output_directory: Path) -> None:
        self._workload = workload
        self._output_directory = output_directory
        self._stop_event = multiprocessing.Event()
        self._processes = [
            multiprocessing.Process(target=self._run_role, args=[role], name=role, daemon=True)
            for role in (["restricted"] if workload.is_restricted() else ROLES)
        ]
        output_directory.mkdir(parents=True, exist_ok=True)
        for process in self._processes:
            process.start()

    def request_stop(self) -> None:
        self._stop_event.set()

    def join_processes(self, timeout_seconds: float) -> list[str]:
        """Returns a message for each process that failed or had to be killed."""
        deadline = time.monotonic() + timeout_seconds
        messages = []
        for process in self._processes:
            process.join(max(0, deadline - time.monotonic()))
            if process.exitcode != 0:
                name = f"the {process.name} of mount {self._workload.mount_index}"
                messages.append(f"{name} has exitcode={process.exitcode} after {timeout_seconds} s")
                process.kill()
        return messages

    def _run_role(self, role: str) -> None:
        history = HistoryFile(self._output_directory / f"{role}-{self._workload.mount_index}.jsonl")
        is_stopped = self._stop_event.is_set
        if role == "writer":
            Writer(self._workload, history).run_generations(is_stopped)
            return
        wait_until(lambda: is_tree_prepared(self._workload))
        if role == "observer":
            Observer(self._workload, history).observe_streams(is_stopped)
        elif role == "restricted":
            run_restricted_client(self._workload, history, is_stopped)
        else:
            read_secrets(self._workload, history, is_stopped)


def audit_tree(workload: Workload, history: HistoryFile) -> None:
    with open_descriptor(workload.root, os.O_PATH) as root:
        for stream in os.listdir(workload.root / FINISHED):
            audit_stream(stream, workload, root, history)
        audit_shared_objects(workload, root, history)
    audit_protected_objects(workload, history)
