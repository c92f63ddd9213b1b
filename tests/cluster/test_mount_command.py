"""Saving, stopping, interrupting and recovering a mount."""

import errno
import mmap
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest
from harness import EPOCHFS, TIMEOUT_SECONDS, list_mount_points, run_epochfs, wait_until
from posix_support import expect_errno, needs_root

SMALL_CLUSTER = {"servers": 3, "edges": 0, "rtt": "10ms"}
# Only a save sends an epoch within the duration of a test.
HOLD_EPOCHS = "close=async,fold_time=1h"


def get_unsaved_count(cluster):
    backlog = cluster.get_status(0)["backlog"]
    return backlog["accepted_sequence"] - backlog["saved_sequence"]


def write_with_flags(path, flags):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | flags)
    os.write(descriptor, b"data")
    os.close(descriptor)


def fsync_path(path):
    descriptor = os.open(path, os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


def test_each_kind_of_save_covers_earlier_mutations(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, mount_options=HOLD_EPOCHS)
    mount = cluster.mounts[0]
    saves = [
        lambda: write_with_flags(mount / "file", os.O_SYNC),
        lambda: write_with_flags(mount / "file", os.O_DSYNC | os.O_APPEND),
        lambda: fsync_path(mount / "file"),
        lambda: fsync_path(mount),
        lambda: cluster.flush(0),
    ]
    for index, save in enumerate(saves):
        (mount / str(index)).write_text("close does not save")
        assert get_unsaved_count(cluster) > 0
        save()
        assert get_unsaved_count(cluster) == 0


@needs_root
@pytest.mark.calls_sync
@pytest.mark.parametrize("sync_mode", ["auto", "relay"])
def test_sync_saves(start_cluster, sync_mode):
    options = f"{HOLD_EPOCHS},sync={sync_mode}"
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, mount_options=options)
    for name in ("first", "second"):
        (cluster.mounts[0] / name).mkdir()
        assert get_unsaved_count(cluster) > 0
        os.sync()
        assert get_unsaved_count(cluster) == 0


def test_close_saves_only_after_a_change(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, mount_options="fold_time=1h")
    path = cluster.mounts[0] / "file"
    path.write_text("data")
    assert get_unsaved_count(cluster) == 0
    (cluster.mounts[0] / "directory").mkdir()
    path.open("r+").close()
    assert get_unsaved_count(cluster) > 0
    with path.open("r+") as file:
        os.fchmod(file.fileno(), 0o600)
    assert get_unsaved_count(cluster) == 0


def test_save_includes_stores_to_another_mapped_file(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, lease="3s")
    path = cluster.mounts[0] / "mapped"
    path.write_bytes(bytes(4096))
    # Closing fails once the mount is dead.
    with suppress(OSError), path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[:5] = b"dirty"
        fsync_path(cluster.mounts[0])
        cluster.kill_node("mount-0")
    assert (cluster.mounts[1] / "mapped").read_bytes()[:5] == b"dirty"


@pytest.mark.parametrize("method", ["signal", "unmount"])
def test_stopping_a_mount_flushes(start_cluster, method):
    cluster = start_cluster(**SMALL_CLUSTER, mount_options=HOLD_EPOCHS)
    (cluster.mounts[0] / "file").write_text("flushed")
    if method == "signal":
        cluster.signal_node("mount-0", signal.SIGTERM)
    else:
        subprocess.run(["fusermount3", "-u", cluster.mounts[0]], check=True)
    wait_until(lambda: "mount-0" not in cluster.list_running_nodes())
    assert list_mount_points(cluster.directory) == [cluster.mounts[1]]
    assert (cluster.mounts[1] / "file").read_text() == "flushed"


def test_remount_reports_how_far_a_killed_mount_was_saved(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, lease="3s", mount_options="fold_time=1h")
    (cluster.mounts[0] / "saved").write_text("data")
    saved_sequence = cluster.get_status(0)["backlog"]["saved_sequence"]
    (cluster.mounts[0] / "unsaved").mkdir()
    cluster.kill_node("mount-0")
    cluster.up()
    wait_until(lambda: cluster.get_status(0)["previous_session"])
    assert cluster.get_status(0)["previous_session"]["committed_sequence"] == saved_sequence
    assert os.listdir(cluster.mounts[0]) == ["saved"]


def test_only_a_termination_signal_interrupts_a_blocked_call(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1)
    cluster.partition("mount-0")
    script = 'trap : USR1; echo data > "$0"'
    with subprocess.Popen(["sh", "-c", script, cluster.mounts[0] / "file"]) as process:
        wait_until(lambda: cluster.get_status(0)["blocked_operation_count"] > 0)
        process.send_signal(signal.SIGUSR1)
        time.sleep(0.5)
        assert process.poll() is None
        process.terminate()
        assert process.wait(TIMEOUT_SECONDS) == -signal.SIGTERM
    cluster.heal()


def test_paused_mount_serves_no_stale_attributes_through_a_path_descriptor(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, lease="3s")
    first, second = (mount / "file" for mount in cluster.mounts)
    first.touch(0o644)
    descriptor = os.open(second, os.O_PATH)
    with ThreadPoolExecutor(1) as pool:
        assert os.fstat(descriptor).st_mode & 0o777 == 0o644
        cluster.signal_node("mount-1", signal.SIGSTOP)
        try:
            first.chmod(0o600)
            future = pool.submit(os.fstat, descriptor)
            assert not wait([future], timeout=0.5).done
        finally:
            cluster.signal_node("mount-1", signal.SIGCONT)
        assert future.result().st_mode & 0o777 == 0o600
    os.close(descriptor)


@pytest.mark.parametrize("entry_timeout", ["0", pytest.param("1h", marks=needs_root)])
def test_paused_mount_serves_nothing_stale_after_its_lease(start_cluster, entry_timeout):
    options = f"entry_timeout={entry_timeout}"
    cluster = start_cluster(**SMALL_CLUSTER, lease="3s", mount_options=options)
    first, second = cluster.mounts
    (first / "file").write_bytes(b"old" * 5000)
    os.utime(first / "file", (1, 1))
    (first / "closed").touch(0o644)
    with (second / "file").open("rb", buffering=0) as reader, ThreadPoolExecutor(3) as pool:
        observers = [
            lambda: os.pread(reader.fileno(), 3, 0),
            (second / "created").exists,
            lambda: (second / "closed").stat().st_mode & 0o777,
        ]
        assert [observe() for observe in observers] == [b"old", False, 0o644]
        cluster.signal_node("mount-1", signal.SIGSTOP)
        try:
            (first / "file").write_bytes(b"new" * 5000)
            os.utime(first / "file", (1, 1))
            (first / "created").touch()
            (first / "closed").chmod(0o600)
            futures = [pool.submit(observe) for observe in observers]
            assert not wait(futures, timeout=0.5).done
        finally:
            cluster.signal_node("mount-1", signal.SIGCONT)
        assert [future.result() for future in futures] == [b"new", True, 0o600]


def test_mapped_pages_are_dropped_when_the_lease_lapses(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, lease="3s")
    first, second = (mount / "file" for mount in cluster.mounts)
    first.write_bytes(b"old")
    with second.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"old"
        cluster.partition("mount-1")
        with first.open("r+b") as writer:
            writer.write(b"new")
        smaps = Path("/proc/self/smaps").read_text()
        cluster.heal()
        assert (
            re.search(rf"{re.escape(str(second))}\n.*?^Rss: +(\d+)", smaps, re.S | re.M)[1] == "0"
        )
        assert mapping[:] == b"new"


def test_discarded_epochs_fail_descriptors_and_mutations_until_recover(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, lease="6s")
    mount = cluster.mounts[0]
    (mount / "directory").mkdir()
    # A later child would inherit the descriptor, whose close waits for a save during the partition.
    heal_command = [
        "sh",
        "-c",
        'read line && exec "$0" cluster heal "$1"',
        EPOCHFS,
        cluster.directory,
    ]
    heal_process = subprocess.Popen(heal_command, stdin=subprocess.PIPE)
    descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
    os.fsync(descriptor)
    cluster.partition("mount-0")
    os.write(descriptor, b"lost")
    (mount / "directory" / "lost").mkdir()
    assert os.listdir(cluster.mounts[1] / "directory") == []
    heal_process.communicate(b"\n")
    assert heal_process.returncode == 0
    wait_until(lambda: cluster.get_status(0)["discarded"])
    with expect_errno(errno.EIO):
        (mount / "refused").mkdir()
    assert run_epochfs("flush", mount, check=False).returncode == 1
    assert "directory/lost" in run_epochfs("recover", mount).stdout
    with expect_errno(errno.EIO):
        os.write(descriptor, b"data")
    with expect_errno(errno.EIO):
        os.close(descriptor)
    (mount / "accepted").mkdir()
    assert sorted(os.listdir(mount)) == ["accepted", "directory", "file"]


def test_the_first_error_on_a_discarded_object_is_eio(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, lease="4s")
    directory = cluster.mounts[0] / "directory"
    (directory / "removed").mkdir(parents=True)
    cluster.flush(0)
    cluster.partition("mount-0")
    (directory / "created").mkdir()
    (directory / "removed").rmdir()
    descriptor = os.open(directory / "created", os.O_PATH)
    assert os.listdir(cluster.mounts[1] / "directory") == ["removed"]
    cluster.heal()
    wait_until(lambda: cluster.get_status(0)["discarded"])
    for call in (
        (directory / "created").rmdir,
        (directory / "removed").mkdir,
        lambda: os.mkdir("child", dir_fd=descriptor),
        lambda: os.fstat(descriptor),
    ):
        with expect_errno(errno.EIO):
            call()
    os.close(descriptor)
    run_epochfs("recover", cluster.mounts[0])
    assert os.listdir(directory) == ["removed"]
    assert not (directory / "created").exists()


def test_commands_refuse_a_path_outside_of_a_mount(tmp_path):
    for command in ("status", "flush", "recover"):
        result = run_epochfs(command, tmp_path, check=False)
        assert result.returncode == 1
        assert "is not in an epochfs mount" in result.stderr


@needs_root
def test_mount_returns_once_it_works_or_fails_with_the_reason(start_cluster, tmp_path):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1)
    (cluster.mounts[0] / "file").write_text("data")
    words = Path(f"/proc/{cluster.get_pid('mount-0')}/cmdline").read_text().split("\0")
    mount = tmp_path / "mount"
    mount.mkdir()
    command = ["mount", mount, "--state-directory", tmp_path / "state"]
    for option in ("--server", "--credential"):
        command += [option, words[words.index(option) + 1]]

    refused = run_epochfs(*command, "--site", "nowhere", check=False)
    assert refused.returncode == 1
    assert "nowhere" in refused.stderr
    assert list_mount_points(tmp_path) == []

    run_epochfs(*command)
    try:
        assert (mount / "file").read_text() == "data"
        assert "already mounted" in run_epochfs(*command, check=False).stderr
    finally:
        subprocess.run(["umount", mount], check=True)
