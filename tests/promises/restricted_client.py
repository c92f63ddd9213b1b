"""Runs as root on a mount whose credential is only for the unprivileged user."""

import os
import stat
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from random import Random

from promises import layout
from promises.history import HistoryFile, ProtectedAudit, RestrictedCall, get_error_name
from promises.layout import PROTECTED, PROTECTED_OBJECTS, UNPRIVILEGED_ID, Workload, open_descriptor
from promises.reader import choose_stream
from promises.stream import capture_error
from promises.unprivileged_reader import try_stream

Calls = dict[str, Callable[[], object]]
OWNED_FILE = "restricted-owned"


def create_protected_objects(workload: Workload) -> None:
    for name, (mode, content) in PROTECTED_OBJECTS.items():
        path = workload.root / PROTECTED / name
        if stat.S_ISDIR(mode):
            path.mkdir()
        else:
            path.write_text(content)
        path.chmod(stat.S_IMODE(mode))
    (workload.root / OWNED_FILE).write_bytes(bytes(layout.SECTOR_BYTES))
    os.chown(workload.root / OWNED_FILE, UNPRIVILEGED_ID, UNPRIVILEGED_ID)


def audit_protected_objects(workload: Workload, history: HistoryFile) -> None:
    start_ns, directory = time.time_ns(), workload.root / PROTECTED
    objects = {}
    for path in [directory, *directory.rglob("*")]:
        status = path.stat()
        content = path.read_text(errors="replace") if path.is_file() else ""
        attributes = [status.st_mode, status.st_uid, status.st_gid, len(os.listxattr(path))]
        objects[str(path.relative_to(directory))] = [*attributes, content]
    header = (start_ns, time.time_ns(), workload.mount_index, "", "")
    history.append_record(ProtectedAudit(*header, objects))


def read_file(root: int, path: str) -> None:
    with open_descriptor(path, os.O_RDONLY, root) as descriptor:
        os.read(descriptor, 1)


def write_file(root: int, path: str, flags: int = 0) -> None:
    with open_descriptor(path, os.O_WRONLY | flags, root) as descriptor:
        os.write(descriptor, b"changed")


def list_directory(root: int, path: str) -> None:
    with open_descriptor(path, os.O_RDONLY, root) as descriptor:
        os.listdir(descriptor)


def list_forbidden_changes(root: int, directory: str, name: str) -> Calls:
    """Root owns `directory` and its file `name`, and others may only read them."""
    path, new_path = f"{directory}/{name}", f"{directory}/new"
    return {
        "write": lambda: write_file(root, path),
        "truncate": lambda: write_file(root, path, os.O_TRUNC),
        "chmod": lambda: os.chmod(path, 0o666, dir_fd=root),
        "chown": lambda: os.chown(path, UNPRIVILEGED_ID, -1, dir_fd=root),
        "utimensat": lambda: os.utime(path, (0, 0), dir_fd=root),
        "setxattr": lambda: os.setxattr(f"/proc/self/fd/{root}/{path}", "user.name", b"value"),
        "unlink": lambda: os.unlink(path, dir_fd=root),
        "rename": lambda: os.rename(path, new_path, src_dir_fd=root, dst_dir_fd=root),
        "link": lambda: os.link(path, new_path, src_dir_fd=root, dst_dir_fd=root),
        "create": lambda: write_file(root, new_path, os.O_CREAT),
        "mkdir": lambda: os.mkdir(new_path, dir_fd=root),
    }


def list_forbidden_calls(root: int) -> Calls:
    secret, link = f"{PROTECTED}/secret", f"{PROTECTED}/sticky/link"
    return list_forbidden_changes(root, PROTECTED, "readable") | {
        "read a secret": lambda: read_file(root, secret),
        "link a secret": lambda: os.link(secret, link, src_dir_fd=root, dst_dir_fd=root),
        "list a closed directory": lambda: list_directory(root, f"{PROTECTED}/closed"),
        "stat in a closed directory": lambda: os.stat(f"{PROTECTED}/closed/file", dir_fd=root),
        "read in a closed directory": lambda: read_file(root, f"{PROTECTED}/closed/file"),
        "unlink in a sticky directory": lambda: os.unlink(f"{PROTECTED}/sticky/file", dir_fd=root),
        "chown to root": lambda: os.chown(OWNED_FILE, 0, -1, dir_fd=root),
    }


def try_calls(workload: Workload, root: int, history: HistoryFile, random: Random) -> None:
    def record_call(calls: Calls, is_permitted: bool) -> None:
        name, start_ns = random.choice(list(calls)), time.time_ns()
        error = get_error_name(capture_error(calls[name]))
        header = (start_ns, time.time_ns(), workload.mount_index, "", error)
        history.append_record(RestrictedCall(*header, name, is_permitted))
        if error == "EIO":
            subprocess.run([workload.binary, "recover", workload.root], capture_output=True)

    permitted_calls: Calls = {
        "read": lambda: read_file(root, f"{PROTECTED}/readable"),
        "write": lambda: write_file(root, OWNED_FILE),
    }
    record_call(permitted_calls, is_permitted=True)
    for _ in range(3):
        record_call(list_forbidden_calls(root), is_permitted=False)
    if stream := choose_stream(workload, root, random):
        changes = list_forbidden_changes(root, f"{layout.OBSERVED}/{stream}", "saved")
        record_call(changes, is_permitted=False)
        for _ in range(5):
            history.append_record(replace(try_stream(workload, stream, random), is_restricted=True))
            time.sleep(0.01)


def run_restricted_client(
    workload: Workload, history: HistoryFile, is_stopped: Callable[[], bool]
) -> None:
    random = Random(f"{workload.seed} restricted")
    while not is_stopped():
        time.sleep(0.2)
        with suppress(OSError), open_descriptor(workload.root, os.O_PATH) as root:
            try_calls(workload, root, history, random)
