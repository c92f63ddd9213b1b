"""An expiry that discards only calls which have not returned makes the mount need `recover`.

Trigger: an isolated mount renames a directory, exchanges two others and changes the owner of a
file. A second mount uses those objects, so the calls wait. The session then expires.
Expected: after the cut each call succeeds once, and the mount accepts further changes.
Control: the cut ends before the expiry.

With --no-edges the site has no edges. With --sync-always a mkdir also waits, for its save.
"""

import os
import sys

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

AT_FDCWD = -100
RENAME_EXCHANGE = 2
SAVES_EACH_CHANGE = "--sync-always" in sys.argv


def exchange_paths(first_path, second_path):
    paths = (AT_FDCWD, first_path.encode(), AT_FDCWD, second_path.encode())
    return "OK" if LIBC.renameat2(*paths, RENAME_EXCHANGE) == 0 else "failed"


def acquire_leases(top):
    """Leaves the tree unchanged, and this mount with the leases for the changes in the cut."""
    for name in ("rename/second", "private/output"):
        os.mkdir(f"{top}/{name}")
        os.rmdir(f"{top}/{name}")
    for name in ("rename/first", "exchange/first", "exchange/second", "chown/file"):
        os.chmod(f"{top}/{name}", 0o775)


def run_case():
    options = ["--servers=1", "--shards=1", "--rtt=2ms", "--lease=10s", "-o"]
    options.append("busy_poll=0,sync=always" if SAVES_EACH_CHANGE else "busy_poll=0")
    options.append("--edges=0" if "--no-edges" in sys.argv else "--edges=1")
    with start_cluster(*options) as cluster:
        top, remote_top = cluster.get_path(0, "top"), cluster.get_path(1, "top")
        for name in ("rename/first", "exchange/first", "exchange/second", "chown", "private"):
            os.makedirs(f"{top}/{name}")
        write_file(f"{top}/chown/file", b"data")
        watchers = [cluster.start_user_process(USER_ID) for _ in range(2)]
        watchers[0].run_call(os.chdir, f"{remote_top}/rename/first")
        watchers[1].run_call(os.chdir, f"{remote_top}/exchange/second")
        descriptor = watchers[0].run_call(os.open, f"{remote_top}/chown/file", os.O_RDONLY)
        calls = [
            (os.rename, f"{top}/rename/first", f"{top}/rename/second"),
            (exchange_paths, f"{top}/exchange/first", f"{top}/exchange/second"),
            (os.chown, f"{top}/chown/file", USER_ID, -1),
        ]
        if SAVES_EACH_CHANGE:
            calls.append((os.mkdir, f"{top}/private/output"))
        callers = [cluster.start_user_process(0) for _ in calls]
        acquire_leases(top)
        cluster.flush_mount(0)
        cluster.partition_nodes("mount-0")
        for caller, call in zip(callers, calls):
            caller.start_call(*call)
        if not IS_CONTROL:
            require_within(lambda: " expired at" in cluster.read_log("server-0"), 90, "the expiry")
        cluster.heal_partitions()
        results = [caller.get_result() for caller in callers]
        results.append(get_outcome(os.mkdir, f"{top}/later").upper())
        results += [os.path.basename(watcher.run_call(os.getcwd)) for watcher in watchers]
        results.append(watchers[0].run_call(os.fchmod, descriptor, 0o600))
        return ["OK"] * (len(calls) + 1) + ["second", "first", "OK"], results


run_reproducer(run_case)
