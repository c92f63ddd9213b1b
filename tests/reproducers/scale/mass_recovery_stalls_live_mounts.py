"""The recovery of many dead mounts stalls the recalls of an unrelated, healthy mount.

Trigger: MOUNT_COUNT mounts of one office each save 3 MiB on the edges, and are killed together. A
surviving mount of that office keeps writing files of 1 MiB in its own directory, and a mount of
another office reads each one.
Expected: each write and read together take less than 10 s, and all saved files have their size.
With --sigterm the mounts get SIGTERM, so they upload the same backlogs themselves, all at once.
With --control the mounts are flushed before they are killed.
"""

import concurrent.futures
import os
import random
import signal
import sys
import time

from support.cluster import start_cluster
from support.files import MIB, list_mount_points
from support.processes import EPOCHFS, require_within, run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MOUNT_COUNT = int(os.environ.get("MOUNT_COUNT", 100))
BANDWIDTH = os.environ.get("BANDWIDTH", "100Mbit")
BACKLOG_MIB = int(os.environ.get("BACKLOG_MIB", 3))
MOUNT_OPTIONS = "sync=ignore,busy_poll=0,disk_cache=0,workers=2"
LIMIT_SECONDS = 10


def make_content(index):
    return random.Random(index).randbytes(BACKLOG_MIB * MIB)


def add_mounts(cluster, mount_count, site_name, options):
    """Starts `mount_count` daemons behind the link of `site_name`, and returns their paths."""
    arguments = ["--foreground", "--site", site_name, "--name", site_name, "--metrics", "none"]
    arguments += ["--credential", cluster.directory / "credentials" / "admin.pem"]
    arguments += ["--link-conditions", cluster.directory / "run/links"]
    arguments += ["-o", f"{MOUNT_OPTIONS},{options}"]
    arguments += [f"--server={address}" for address in cluster.list_server_addresses()]
    paths = []
    for _ in range(mount_count):
        name = f"added-{len(cluster.pids)}"
        paths.append(cluster.get_mount_path(name))
        paths[-1].mkdir()
        command = [EPOCHFS, "mount", paths[-1], "--state-directory", cluster.get_data_path(name)]
        cluster.pids[name] = cluster.start_logged_process(name, *command, *arguments).pid
    require_within(lambda: set(map(str, paths)) <= set(list_mount_points(cluster.directory)), 90)
    return paths


def run_case():
    options = ("--servers", 3, "--sites", 2, "--mounts", 2, "--bandwidth", BANDWIDTH)
    with concurrent.futures.ThreadPoolExecutor(MOUNT_COUNT) as pool, start_cluster(
        *options, "-o", MOUNT_OPTIONS
    ) as cluster:
        survivor, reader = cluster.get_mount_path(0), cluster.get_mount_path(1)
        for index in range(MOUNT_COUNT):
            (reader / "builds" / str(index)).mkdir(parents=True)
        (survivor / "live").mkdir()
        (verifier,) = add_mounts(cluster, 1, "site-1", "close=sync")
        paths = add_mounts(cluster, MOUNT_COUNT, "site-0", "fold_time=10min")

        def save_backlog(index):
            directory = paths[index] / "builds" / str(index) / "output"
            directory.mkdir()
            run_epochfs("flush", paths[index])
            (directory / "file").write_bytes(make_content(index))

        def transfer_file(name):
            content = os.urandom(MIB)
            (survivor / "live" / name).write_bytes(content)
            return (reader / "live" / name).read_bytes() == content

        list(pool.map(save_backlog, range(MOUNT_COUNT), timeout=120))
        if IS_CONTROL:
            list(pool.map(lambda path: run_epochfs("flush", path), paths))
        signal_number = signal.SIGTERM if "--sigterm" in sys.argv else signal.SIGKILL
        for path in paths:
            cluster.send_signal(path.name, signal_number)
        start_time = time.monotonic()
        files = [
            verifier / "builds" / str(index) / "output" / "file" for index in range(MOUNT_COUNT)
        ]
        sizes = pool.submit(lambda: [file.stat().st_size for file in files])
        durations = []
        is_intact = True
        while not sizes.done():
            if time.monotonic() - start_time > 400:
                return make_outcome(False, "a finished replay", "none after 400 s")
            transfer_time = time.monotonic()
            is_intact &= pool.submit(transfer_file, str(len(durations))).result(300)
            durations.append(time.monotonic() - transfer_time)
            time.sleep(0.5)
        print(
            f"transfer_count={len(durations)} elapsed_seconds={time.monotonic() - start_time:.0f}"
        )
        print(run_epochfs("cluster", "status", cluster.directory).stdout.splitlines()[-2])
        is_intact &= sizes.result() == [BACKLOG_MIB * MIB] * MOUNT_COUNT
        is_intact &= files[0].read_bytes() == make_content(0)
        return make_outcome(
            is_intact and max(durations) < LIMIT_SECONDS,
            f"each live transfer under {LIMIT_SECONDS} s, is_intact=True",
            f"longest {max(durations):.1f} s, is_intact={is_intact}",
        )


run_reproducer(run_case)
