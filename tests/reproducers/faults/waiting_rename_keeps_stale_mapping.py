"""A rename that waits for its save keeps the mapped pages beneath it after the session's expiry.

Trigger: a file has one dirty mapped page. Its mount is isolated, and renames an ancestor that is a
working directory on a second mount. After the expiry, the second mount overwrites the file.
Expected: a load from another page waits, raises SIGBUS or returns the new data.
Control: there is no rename.
With --sync-always the mounts have that option. With --write the waiting call is a write to another
page of the file instead, and with --truncate an extension of the file.
"""

import mmap
import os
import sys

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

FILE_BYTES = 1 << 20
LOAD_OFFSET = FILE_BYTES // 2
mappings = []


def map_file(path):
    mappings.append(mmap.mmap(os.open(path, os.O_RDWR), FILE_BYTES))
    assert mappings[0][:] == b"o" * FILE_BYTES


def store_byte():
    mappings[0][:1] = b"s"


def write_last_byte(path):
    os.pwrite(os.open(path, os.O_WRONLY), b"w", FILE_BYTES - 1)


def load_byte():
    return mappings[0][LOAD_OFFSET : LOAD_OFFSET + 1]


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=1", "--rtt=2ms", "--lease=15s"]
    mount_options = "busy_poll=0,sync=always" if "--sync-always" in sys.argv else "busy_poll=0"
    with start_cluster(*options, "-o", mount_options) as cluster:
        top, remote_top = cluster.get_path(0, "top"), cluster.get_path(1, "top")
        os.makedirs(f"{top}/first")
        write_file(f"{top}/first/file", b"o" * FILE_BYTES)
        watcher, mapper, renamer = (cluster.start_user_process(0) for _ in range(3))
        watcher.run_call(os.chdir, f"{remote_top}/first")
        # These calls acquire the leases that the rename needs.
        os.mkdir(f"{top}/second")
        os.rmdir(f"{top}/second")
        os.chmod(f"{top}/first", 0o775)
        cluster.flush_mount(0)
        mapper.run_call(map_file, f"{top}/first/file")
        cluster.partition_nodes("mount-0")
        mapper.run_call(store_byte)
        if not IS_CONTROL and "--write" in sys.argv:
            renamer.start_call(write_last_byte, f"{top}/first/file")
        elif not IS_CONTROL and "--truncate" in sys.argv:
            renamer.start_call(os.truncate, f"{top}/first/file", 2 * FILE_BYTES)
        elif not IS_CONTROL:
            renamer.start_call(os.rename, f"{top}/first", f"{top}/second")
        require_within(lambda: " expired at" in cluster.read_log("server-0"), 90, "the expiry")
        write_file(f"{remote_top}/first/file", b"n" * FILE_BYTES, "r+b")
        mapper.start_call(load_byte)
        try:
            result = mapper.get_result() if mapper.connection.poll(5) else "a wait"
        except EOFError:
            result = "SIGBUS"
        cluster.heal_partitions()
        return make_outcome(result != b"o", "a wait, SIGBUS or b'n'", result)


run_reproducer(run_case)
