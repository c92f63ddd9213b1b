"""Orphans of the holder of a lost lock, and holders through a mapping, change files.

Trigger: each process below waits while its mount is cut off and another mount takes the locks. It
then creates a directory.
Expected: EIO for each holder and descendant, and success for each unrelated process
(docs/processes.md#lost-locks). With --daemon, the orphans have their own sessions.
With --subreaper, a process of the holder's session adopts the orphan. With --ambiguous-mapping, the
process has a mapping and another handle of the file.
With --cgroup, a daemon has moved to another cgroup.
With --control, no lock is lost, and all succeed.
"""

import ctypes
import fcntl
import mmap
import os
import struct
import sys
import time

from support.cluster import start_cluster
from support.files import LIBC, get_outcome, write_file
from support.processes import create_pids_cgroup, require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer

# The kernel records the start of a process in ticks of 10 ms.
START_INTERVAL_SECONDS = 0.03
PR_SET_CHILD_SUBREAPER = 36


def run_steps(name, steps, lock_path, signal_directory):
    for step in steps.split():
        if step == "open":
            descriptor = os.open(lock_path, os.O_RDWR)
        elif step == "lock":
            fcntl.flock(descriptor, fcntl.LOCK_SH)
        elif step == "ofd_lock":
            fcntl.fcntl(descriptor, fcntl.F_OFD_SETLK, struct.pack("h30x", fcntl.F_RDLCK))
        elif step == "map":
            LIBC.mmap(None, 1, mmap.PROT_READ, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
        elif step == "close":
            os.close(descriptor)
        elif step == "setsid":
            os.setsid()
        elif step == "setpgid":
            os.setpgid(0, 0)
        elif step == "subreaper":
            assert LIBC.prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
        elif step == "cgroup":
            (signal_directory / "cgroup/cgroup.procs").write_text("0")
        elif step == "share":
            if os.fork() == 0:
                time.sleep(600)
        elif os.fork():
            if step == "fork":
                os.wait()
                time.sleep(600)
            return
    (signal_directory / f"{name}.started").touch()
    require_within((signal_directory / "resumed").exists, 120)
    outcome = get_outcome(os.mkdir, f"{lock_path}.{name}")
    (signal_directory / f"{name}.outcome").symlink_to(outcome)


# The child continues after "fork" and "orphan". Its parent exits after "orphan".
EARLIER_CASES = {
    "earlier_orphan": ("orphan", "ok"),
    "earlier_daemon": ("fork setsid orphan", "ok"),
}
CASES = {
    "orphan": ("open lock fork close orphan", "EIO"),
    "orphan_with_own_group": ("open lock fork close orphan setpgid", "EIO"),
    "orphan_of_exited_group_leader": ("open lock fork close setpgid orphan", "EIO"),
    "orphan_beneath_group_leader": ("open lock fork close setpgid fork orphan", "EIO"),
    "orphan_beneath_session_leader": ("open lock fork close setsid fork orphan", "EIO"),
    "orphan_of_daemon": ("fork open lock setsid orphan fork close orphan", "EIO"),
    "mapping": ("open lock map close", "EIO"),
    "inherited_mapping": ("open lock map close fork", "EIO"),
    "mapping_of_daemon": ("fork open lock map close setsid orphan", "EIO"),
    "mapping_of_zombie": ("open lock map close orphan setsid", "EIO"),
    "mapping_of_reopened_file": ("open lock map close open", "EIO"),
    "inherited_mapping_of_reopened_file": ("open lock map close fork open", "EIO"),
    "sibling": ("", "ok"),
    "sibling_with_own_mapping": ("open map close", "ok"),
    "orphan_of_other_group": ("setpgid fork orphan", "ok"),
    "orphan_of_other_session": ("fork setsid fork orphan", "ok"),
}
CASES_BY_OPTION = {
    "--daemon": {
        "daemon": ("open lock fork close setsid orphan", "EIO"),
        "session_leader": ("open lock fork close orphan setsid", "EIO"),
        "child_of_daemon": ("open lock fork close setsid orphan fork", "EIO"),
    },
    "--subreaper": {"adopted": ("subreaper fork open lock fork close orphan", "EIO")},
    "--cgroup": {"moved": ("open lock fork close setsid orphan cgroup", "EIO")},
    "--ambiguous-mapping": {
        "mapping": ("open lock share map close open", "EIO"),
        "mapping_with_ofd_lock": ("open ofd_lock share map close open", "EIO"),
        "mapping_of_orphan": ("setpgid fork open lock map close orphan open", "EIO"),
        "sibling_with_own_mapping": ("open map", "ok"),
        "sibling_with_own_mapping_of_orphan": ("open map", "ok"),
    },
}


def compare_outcomes(group_path):
    cases = next(filter(None, map(CASES_BY_OPTION.get, sys.argv)), EARLIER_CASES | CASES)
    lock_names = {name: name.removeprefix("sibling_with_own_") for name in cases}
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        directory = cluster.work_directory
        if group_path:
            (directory / "cgroup").symlink_to(group_path)
        for name in set(lock_names.values()):
            write_file(cluster.get_path(1, name), b"x")
        for name, (steps, _) in cases.items():
            lock_path = cluster.get_path(0, lock_names[name])
            cluster.start_caller(run_steps, name, steps, lock_path, directory)
            require_within((directory / f"{name}.started").exists)
            time.sleep(START_INTERVAL_SECONDS)
        if not IS_CONTROL:
            cluster.partition_nodes("site-0")
            for name in set(lock_names.values()):
                descriptor = os.open(cluster.get_path(1, name), os.O_RDWR)
                fcntl.flock(descriptor, fcntl.LOCK_EX)
                fcntl.lockf(descriptor, fcntl.LOCK_EX)
            cluster.heal_partitions()
            require_within(lambda: cluster.count_locks("lost"), description="the loss of the locks")
        (directory / "resumed").touch()
        wrong_outcomes = {}
        for name, (_, expected) in cases.items():
            require_within((directory / f"{name}.outcome").is_symlink)
            outcome = os.readlink(directory / f"{name}.outcome")
            if outcome != ("ok" if IS_CONTROL else expected):
                wrong_outcomes[name] = outcome
        return {}, wrong_outcomes


def run_case():
    if "--cgroup" not in sys.argv:
        return compare_outcomes(None)
    group_path = create_pids_cgroup()
    try:
        return compare_outcomes(group_path)
    finally:
        wait_until(lambda: not (group_path / "cgroup.procs").read_text(), 20)
        group_path.rmdir()


run_reproducer(run_case)
