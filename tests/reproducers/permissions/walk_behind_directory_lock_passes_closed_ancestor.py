"""A walk that sleeps on the lock of a directory reads a file beneath a closed ancestor.

Trigger: one round trip takes 60 ms, and the server is paused for a moment. On mount 1, root's stat
or listing of public/project/work waits for a lease, and its rmdir there waits for that directory's
lock. A user's walk through public/project/work/build sleeps behind both, and sends no request.
The owner closes public, or moves project into a closed directory, and then creates a file. It does
so during the first call of root, or after that call has cached build.
Expected: EACCES or ENOENT, because no state of the writer's history lets that user reach the file.
With --control, the user's call starts after the file exists.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

PROJECT = "public/project"
MOVED_PROJECT = "private/archive/project"
# Without group bits, the kernel requests no ACL for a directory.
DIRECTORY_MODE = 0o705


def create_tree():
    os.mkdir("private", 0o700)
    for name in ["public", PROJECT, f"{PROJECT}/work", "private/archive"]:
        os.mkdir(name, DIRECTORY_MODE)


def create_key(path):
    """Leaves the file open, because a close would wait for the server."""
    descriptor = os.open(path, os.O_CREAT | os.O_WRONLY, 0o604)
    os.write(descriptor, b"secret")
    os.stat(path)


class ModeChange:
    @staticmethod
    def write_secret():
        os.chmod("public", 0o700)
        os.mkdir(f"{PROJECT}/keys", DIRECTORY_MODE)
        create_key(f"{PROJECT}/keys/key")
        os.stat(f"{PROJECT}/keys")

    @staticmethod
    def undo_changes():
        os.unlink(f"{PROJECT}/keys/key")
        os.rmdir(f"{PROJECT}/keys")
        os.chmod("public", DIRECTORY_MODE)

    @staticmethod
    def read_secret():
        os.chdir(f"{PROJECT}/work/build/../../keys")
        return read_file("key")


class Move:
    @staticmethod
    def write_secret():
        os.rename(PROJECT, MOVED_PROJECT)
        create_key("private/archive/key")
        os.stat(MOVED_PROJECT)

    @staticmethod
    def undo_changes():
        os.unlink("private/archive/key")
        os.rename(MOVED_PROJECT, PROJECT)

    @staticmethod
    def read_secret():
        return read_file(f"{PROJECT}/work/build/../../../key")


def stat_directory():
    os.stat("build")


def list_directory():
    os.listdir(".")
    os.stat("build")


def start_waiting_call(process, function, *arguments):
    """Returns once the call sleeps on a lock or a request, or has ended."""

    def is_waiting():
        stack = read_kernel_stack(process.pid)
        is_locked = b"disk sleep" in read_file(f"/proc/{process.pid}/status")
        return is_locked or "request_wait_answer" in stack or process.connection.poll()

    process.start_call(function, *arguments)
    require_within(is_waiting, description=f"a wait of pid={process.pid}", interval_seconds=0.001)


def run_round(cluster, name, change, first_call, is_change_late):
    remote_path, local_path = (cluster.get_path(index, name) for index in range(2))
    user_ids = [USER_ID, OTHER_USER_ID, 0, 0]
    owner, reader, first_root, second_root = map(cluster.start_user_process, user_ids)
    create_object(local_path, USER_ID, DIRECTORY_MODE)
    for process in (owner, reader):
        process.run_call(os.chdir, local_path)
    assert owner.run_call(create_tree) == "OK"
    create_object(f"{remote_path}/{PROJECT}/work/build", OTHER_USER_ID, DIRECTORY_MODE)
    cluster.run_mount_command("suspend", 0)
    # These calls obtain the leases that make the later ones local.
    assert owner.run_call(change.write_secret) == owner.run_call(change.undo_changes) == "OK"
    for process in (first_root, second_root):
        process.run_call(os.chdir, f"{local_path}/{PROJECT}/work")
    assert reader.run_call(os.access, f"{PROJECT}/work", os.X_OK) is True

    cluster.send_signal("server-0", signal.SIGSTOP)
    start_waiting_call(first_root, first_call)
    start_waiting_call(second_root, os.rmdir, "absent")
    if not IS_CONTROL:
        start_waiting_call(reader, change.read_secret)
    if is_change_late:
        cluster.send_signal("server-0", signal.SIGCONT)
        first_root.connection.poll(60)
        cluster.send_signal("server-0", signal.SIGSTOP)
    owner.start_call(change.write_secret)
    is_change_local = owner.connection.poll(1)
    cluster.send_signal("server-0", signal.SIGCONT)
    results = [process.get_result() for process in (owner, first_root, second_root)]
    assert results == ["OK", "OK", "ENOENT"], results
    if IS_CONTROL:
        reader.start_call(change.read_secret)
    result = reader.get_result()
    print(name, f"{is_change_local=}", result)
    return result


CASES = {
    "chmod_during_lookup": (ModeChange, stat_directory, False),
    "chmod_during_listing": (ModeChange, list_directory, False),
    "chmod_during_rmdir": (ModeChange, stat_directory, True),
    "move_during_lookup": (Move, stat_directory, False),
    "move_during_rmdir": (Move, stat_directory, True),
}


def run_case():
    results = {}
    for name, case in CASES.items():
        with start_cluster("--servers=1", "--rtt=60ms", "-o", "busy_poll=0") as cluster:
            results[name] = run_round(cluster, name, *case)
    return {}, {name: text for name, text in results.items() if text not in ("EACCES", "ENOENT")}


run_reproducer(run_case)
