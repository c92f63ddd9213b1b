"""On a full file system, an ftruncate that shrinks a file fails with ENOSPC.

A SQLite database whose transaction has filled the file system therefore cannot roll back, and every
later query on any mount fails with "disk I/O error".


Trigger: append 4 KiB records through an O_RDWR descriptor until ENOSPC, then shrink the file
through that descriptor to a size that is not a multiple of 64 KiB. SQLite's rollback does the same.
In the control both sizes are multiples of 64 KiB.

Expected: the truncation succeeds, and both mounts read the committed row of the database.
"""

import contextlib
import errno
import os
import sqlite3

from support.cluster import start_cluster
from support.files import BLOCK_BYTES, KIB, MIB
from support.runner import IS_CONTROL, Outcome, run_reproducer

CLUSTER_OPTIONS = ("--shards", "1", "--rtt", "2ms", "--capacity", "16MiB")


def truncate_full_file(retained_bytes):
    with start_cluster("--servers=1", *CLUSTER_OPTIONS, "-o", "busy_poll=0") as cluster:
        with open(cluster.get_path(0, "records"), "w+b", buffering=0) as file:
            try:
                for _ in range(32 * MIB // (4 * KIB)):
                    file.write(os.urandom(4 * KIB))
                raise RuntimeError("32 MiB did not fill the file system")
            except OSError as error:
                if error.errno != errno.ENOSPC:
                    raise
            try:
                file.truncate(retained_bytes)
            except OSError as error:
                return errno.errorcode[error.errno]
            return "success"


def count_rows(path):
    with contextlib.closing(sqlite3.connect(path)) as database:
        try:
            return database.execute("SELECT count(*) FROM records").fetchone()[0]
        except sqlite3.OperationalError as error:
            return str(error)


def count_rows_after_failed_transaction(page_bytes):
    with start_cluster("--servers=1", *CLUSTER_OPTIONS, "-o", "busy_poll=0") as cluster:
        with contextlib.closing(sqlite3.connect(cluster.get_path(0, "database"))) as database:
            database.execute(f"PRAGMA page_size={page_bytes}")
            database.execute("CREATE TABLE records (content)")
            database.execute("INSERT INTO records VALUES (randomblob(50000))")
            database.commit()
            with contextlib.suppress(sqlite3.OperationalError):
                for _ in range(3000):
                    database.execute("INSERT INTO records VALUES (randomblob(10000))")
                raise RuntimeError("30 MB did not fill the file system")
            database.rollback()
        return [count_rows(cluster.get_path(index, "database")) for index in (0, 1)]


def run_case():
    result = truncate_full_file(MIB if IS_CONTROL else MIB - 4 * KIB)
    row_counts = count_rows_after_failed_transaction(BLOCK_BYTES if IS_CONTROL else 4 * KIB)
    return Outcome(
        result == "success" and row_counts == [1, 1],
        "expected ftruncate=success and SQLite row_counts=[1, 1]; "
        f"got ftruncate={result} and row_counts={row_counts}",
    )


run_reproducer(run_case)
