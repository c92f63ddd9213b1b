"""An office is cut off while it changes a directory that another office needs."""

import contextlib
import fcntl
import itertools
import os
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_SECONDS, wait_until

LEASE_SECONDS = 3


def test_builds_in_a_cut_office_pause_and_lose_nothing(start_cluster):
    cluster = start_cluster(sites=2, rtt="20ms", lease=f"{LEASE_SECONDS}s")
    builds, other_builds = (mount / "builds" for mount in cluster.mounts)
    (other_builds / "other").mkdir(parents=True)
    (builds / "own").mkdir()
    for directory in [other_builds, builds] * 3:
        with open(directory / "log", "a") as log:
            log.write("start\n")
    stop_event = threading.Event()

    def run_until_stopped(run_step):
        for index in itertools.count():
            if stop_event.wait(0.002):
                return index
            run_step(index)

    def create_tree(index):
        (builds / f"tree-{index}").mkdir()
        (builds / f"tree-{index}" / "output").write_text(str(index))

    def append_record(index):
        with open(builds / "log", "a") as log:
            log.write(f"{index}\n")

    def write_own_file(index):
        (builds / "own" / str(index)).write_text(str(index))

    with ThreadPoolExecutor() as pool:
        try:
            futures = [
                pool.submit(run_until_stopped, run_step)
                for run_step in (create_tree, append_record, write_own_file)
            ]
            wait_until((builds / "tree-5").exists)
            session_id = cluster.get_status(0)["session"]["session_id"]
            cluster.partition("site-0")
            # These take the leases of the cut office, and so must not wait for the heal.
            pool.submit((other_builds / "later").mkdir).result(TIMEOUT_SECONDS)
            pool.submit((other_builds / "log").touch).result(TIMEOUT_SECONDS)
            cluster.heal()
            wait_until(
                lambda: cluster.get_status(0)["session"]["session_id"] not in (None, 0, session_id)
            )
            time.sleep(0.5)
        finally:
            cluster.heal()
            stop_event.set()
        tree_count, record_count, file_count = (item.result(TIMEOUT_SECONDS) for item in futures)

    cluster.flush(0)
    for index in range(tree_count):
        assert (other_builds / f"tree-{index}" / "output").read_text() == str(index)
    expected_records = ["start"] * 6 + [str(index) for index in range(record_count)]
    assert (other_builds / "log").read_text().split() == expected_records
    assert len(os.listdir(other_builds / "own")) == file_count
    cluster.check_file_system(1)


def test_a_file_in_a_shared_parent_blocks_no_sibling_tree(start_cluster):
    cluster = start_cluster(sites=2, rtt="20ms", lease=f"{LEASE_SECONDS}s")
    builds, other_builds = (mount / "builds" for mount in cluster.mounts)
    (other_builds / "job-1").mkdir(parents=True)
    (other_builds / "job-1" / "main.c").write_text("source")
    for name in ("job-0.log", "job-0.err"):
        (builds / name).write_text("started")

    with ThreadPoolExecutor() as pool:
        cluster.partition("site-0")
        try:
            content = pool.submit((other_builds / "job-1" / "main.c").read_text)
            assert content.result(TIMEOUT_SECONDS) == "source"
        finally:
            cluster.heal()


def test_a_cut_right_after_a_mkdir_in_a_shared_parent_loses_nothing(start_cluster):
    cluster = start_cluster(sites=2, rtt="20ms", lease=f"{LEASE_SECONDS}s")
    builds, other_builds = (mount / "builds" for mount in cluster.mounts)
    (other_builds / "job-1").mkdir(parents=True)
    (builds / "job-0").mkdir()

    with ThreadPoolExecutor() as pool:
        cluster.partition("site-0")
        try:
            write = pool.submit((builds / "job-0" / "output").write_text, "content")
            pool.submit((other_builds / "job-2").mkdir).result(TIMEOUT_SECONDS)
        finally:
            cluster.heal()
        write.result(TIMEOUT_SECONDS)

    cluster.flush(0)
    assert (other_builds / "job-0" / "output").read_text() == "content"
    cluster.check_file_system(1)


def test_builds_with_a_shared_ccache_directory_continue_beside_a_cut(start_cluster, tmp_path):
    cluster = start_cluster(sites=2, mounts=4, rtt="4ms", lease=f"{LEASE_SECONDS}s")
    (cluster.mounts[0] / "ccache").mkdir()
    output_counts = [0] * len(cluster.mounts)
    stop_event = threading.Event()

    def run_build(mount_index):
        tree = cluster.mounts[mount_index] / f"tree-{mount_index}"
        tree.mkdir()
        environment = {
            "PATH": os.environ["PATH"],
            "CCACHE_DIR": str(tree.parent / "ccache"),
            "CCACHE_TEMPDIR": str(tmp_path),
        }
        while not stop_event.is_set():
            name = f"source_{mount_index}_{output_counts[mount_index]}"
            (tree / f"{name}.c").write_text(f"int {name};")
            command = ["ccache", "gcc", "-c", f"{name}.c"]
            subprocess.run(command, cwd=tree, env=environment, check=True)
            output_counts[mount_index] += 1

    def wait_for_outputs(site_index, output_count):
        expected_count = max(output_counts[site_index::2]) + output_count
        wait_until(lambda: min(output_counts[site_index::2]) >= expected_count)

    with ThreadPoolExecutor(len(cluster.mounts)) as pool:
        builds = [pool.submit(run_build, index) for index in range(len(cluster.mounts))]
        try:
            # A file that is created under its final name is edge-backed until it is idle or read.
            for digit in "0123456789abcdef":
                wait_until((cluster.mounts[1] / "ccache" / digit / "CACHEDIR.TAG").exists)
            wait_for_outputs(site_index=0, output_count=8)
            cluster.partition("site-0")
            # These use every first-level directory and about half of the 256 others.
            wait_for_outputs(site_index=1, output_count=40)
            cluster.heal()
            wait_for_outputs(site_index=0, output_count=2)
        finally:
            cluster.heal()
            stop_event.set()
            for build in builds:
                build.result(TIMEOUT_SECONDS)

    for mount_index, output_count in enumerate(output_counts):
        cluster.flush(mount_index)
        assert len(list(cluster.mounts[1].glob(f"tree-{mount_index}/*.o"))) == output_count
    cluster.check_file_system(1)


def test_a_committed_append_succeeds_although_its_lock_was_lost_meanwhile(start_cluster):
    round_trip_seconds = 0.6
    cluster = start_cluster(sites=2, rtt="600ms,10ms", lease=f"{LEASE_SECONDS}s")
    path, other_path = (mount / "log" for mount in cluster.mounts)
    for _ in range(3):  # The file becomes contended.
        other_path.write_text("")
        path.write_text("")
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
    with ThreadPoolExecutor() as pool:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            os.write(descriptor, b"first ")
            append = pool.submit(os.write, descriptor, b"second")
            # The append asks for edge backing, and then commits. The cut drops the second reply.
            time.sleep(1.6 * round_trip_seconds)
            cluster.partition("site-0")
            content = pool.submit(other_path.read_text).result(TIMEOUT_SECONDS)
        finally:
            cluster.heal()
        error = append.exception(TIMEOUT_SECONDS)
    with contextlib.suppress(OSError):  # The lock is lost.
        os.close(descriptor)

    # An append that the cut has overtaken is not repeated without the lock.
    assert (error is None) == (content == "first second")
    assert other_path.read_text() == content
