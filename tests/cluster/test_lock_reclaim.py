"""File locks outlast a cut that ends their session, unless another mount has taken them."""

import errno
import fcntl
import os
import signal
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from posix_support import expect_errno

CLUSTER_OPTIONS = {"servers": 1, "sites": 2, "edges": 1, "rtt": "2ms", "lease": "4s"}

# Executes each input line, and prints its rows or its error.
SQL_SHELL = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], isolation_level=None)
for statement in sys.stdin:
    try:
        print(database.execute(statement).fetchall(), flush=True)
    except sqlite3.Error as error:
        print("error:", error, flush=True)
"""


def send_statement(shell, statement):
    shell.stdin.write(f"{statement}\n".encode())


def read_result(shell):
    return shell.stdout.readline().decode().strip()


def run_statement(shell, statement):
    send_statement(shell, statement)
    return read_result(shell)


@contextmanager
def start_transaction(path):
    """Yields a process that has committed the row 1, and has inserted but not committed the row 2.

    The name of `path` is the journal mode.
    """
    command = ["prlimit", "--core=0", sys.executable, "-c", SQL_SHELL, path]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as shell:
        try:
            assert run_statement(shell, f"PRAGMA journal_mode={path.name}") == str([(path.name,)])
            for statement in (
                "CREATE TABLE log (number)",
                "INSERT INTO log VALUES (1)",
                "BEGIN IMMEDIATE",
                "INSERT INTO log VALUES (2)",
            ):
                assert run_statement(shell, statement) == "[]"
            yield shell
        finally:
            shell.kill()


@contextmanager
def cut_beyond_lease(cluster):
    """Cuts off the office of mount 0, until the block has ended and its session has expired."""
    session_id = cluster.get_status(0)["session"]["session_id"]
    cluster.partition("site-0")
    try:
        yield
        wait_until(lambda: f"session_id={session_id} of " in list_expiries(cluster))
    finally:
        cluster.heal()


def list_expiries(cluster):
    lines = (cluster.directory / "log/server-0.log").read_text().splitlines()
    return "\n".join(line for line in lines if " expired at " in line)


def read_numbers(path):
    with closing(sqlite3.connect(path, TIMEOUT_SECONDS)) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return [number for (number,) in database.execute("SELECT number FROM log")]


@pytest.mark.parametrize("commits_in_cut", [False, True])
def test_sqlite_survives_a_cut(start_cluster, commits_in_cut):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    with ExitStack() as stack:
        shells = {
            mode: stack.enter_context(start_transaction(cluster.mounts[0] / mode))
            for mode in ("wal", "delete")
        }
        with cut_beyond_lease(cluster):
            for shell in shells.values() if commits_in_cut else ():
                send_statement(shell, "COMMIT")
        for mode, shell in shells.items():
            if not commits_in_cut:
                send_statement(shell, "COMMIT")
            assert read_result(shell) == "[]"
            assert run_statement(shell, "INSERT INTO log VALUES (3)") == "[]"
            assert read_numbers(cluster.mounts[1] / mode) == [1, 2, 3]


@pytest.mark.parametrize("mode", ["wal", "delete"])
def test_only_the_database_that_another_mount_has_used_fails(start_cluster, mode):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    mount, other_mount = cluster.mounts
    for name in ("private", "shared"):
        (mount / name).mkdir()

    def insert_row():
        with closing(sqlite3.connect(other_mount / "shared" / mode, TIMEOUT_SECONDS)) as database:
            database.execute("INSERT INTO log VALUES (4)")
            database.commit()

    with (
        start_transaction(mount / "private" / mode) as private_shell,
        start_transaction(mount / "shared" / mode) as shared_shell,
        open(other_mount / "shared" / mode, "r+b") as other_file,
        ThreadPoolExecutor() as pool,
    ):
        with cut_beyond_lease(cluster):
            # Unlike this call, SQLite may also have to wait for what the edges have saved.
            fcntl.lockf(other_file, fcntl.LOCK_EX)
            fcntl.lockf(other_file, fcntl.LOCK_UN)
            insertion = pool.submit(insert_row)
        insertion.result(TIMEOUT_SECONDS)
        result = run_statement(shared_shell, "COMMIT")
        if not result.startswith("error:"):
            assert (result, shared_shell.wait(TIMEOUT_SECONDS)) == ("", -signal.SIGBUS)
        assert run_statement(private_shell, "COMMIT") == "[]"
    assert read_numbers(other_mount / "shared" / mode) == [1, 4]
    assert read_numbers(other_mount / "private" / mode) == [1, 2]


def test_a_process_keeps_all_its_locks_or_none(start_cluster):
    cluster = start_cluster(**CLUSTER_OPTIONS)
    mount, other_mount = cluster.mounts
    descriptors = [os.open(mount / name, os.O_CREAT | os.O_RDWR) for name in ("first", "second")]
    with open(other_mount / "first") as first, open(other_mount / "second") as second:
        for descriptor in descriptors:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        with cut_beyond_lease(cluster):
            pass
        for descriptor, other_file in zip(descriptors, (first, second)):
            assert os.write(descriptor, b"kept") == 4
            os.fsync(descriptor)
            with expect_errno(errno.EAGAIN):
                fcntl.flock(other_file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        with cut_beyond_lease(cluster):
            fcntl.flock(first, fcntl.LOCK_SH)
            fcntl.flock(first, fcntl.LOCK_UN)
        for descriptor in descriptors:
            with expect_errno(errno.EIO):
                os.write(descriptor, b"lost")
        fcntl.flock(second, fcntl.LOCK_EX | fcntl.LOCK_NB)
        for descriptor in descriptors:
            with expect_errno(errno.EIO):
                os.close(descriptor)
        assert [first.read(), second.read()] == ["kept", "kept"]
