"""Each way to stop or sync a mount saves its mutations, and affects no other mount."""

import os
import select
import signal
import subprocess
import sys
import time

import pytest
from harness import TIMEOUT_SECONDS, find_block_device, list_mount_points, wait_until
from posix_support import add_mount, get_mount_status, needs_root
from system_calls import call_libc

pytestmark = needs_root

SMALL_CLUSTER = {"servers": 1, "shards": 1, "edges": 0, "rtt": "2ms", "lease": "2min"}


def get_unsaved_count(path):
    backlog = get_mount_status(path)["backlog"]
    return backlog["accepted_sequence"] - backlog["saved_sequence"]


def make_device_sync_command(mount):
    """Repeats the last step of syncfs, which is all that Linux before 6.18 shows to the daemon."""
    device = find_block_device(mount)
    return [sys.executable, "-c", f"import os; os.fsync(os.open({device!r}, os.O_RDONLY))"]


def test_each_write_back_of_the_relay_device_saves(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, mount_options="sync=relay,fold_time=1h")
    command = make_device_sync_command(cluster.mounts[0])
    for index in range(10):
        (cluster.mounts[0] / str(index)).mkdir()
        subprocess.run(command, check=True)
        assert get_unsaved_count(cluster.mounts[0]) == 0


@pytest.mark.parametrize("edge_count", [0, 3])
def test_syncfs_saves_with_the_sync_mode_that_needs_no_root(start_cluster, edge_count):
    options = {**SMALL_CLUSTER, "edges": edge_count, "mount_options": "sync=always,fold_time=1h"}
    (mount,) = start_cluster(**options, mounts=1).mounts
    descriptor = os.open(mount / "file", os.O_RDWR | os.O_CREAT)
    for change in (
        (mount / "directory").mkdir,
        lambda: os.write(descriptor, b"data"),
        lambda: os.ftruncate(descriptor, 2),
        lambda: (mount / "file").chmod(0o600),
        lambda: (mount / "file").rename(mount / "directory/file"),
    ):
        change()
        call_libc("syncfs", descriptor)
        assert get_unsaved_count(mount) == 0
    os.close(descriptor)
    assert (mount / "directory/file").read_bytes() == b"da"


STORE_AND_SYNCFS = """
import ctypes, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 0)
input(f"{mapping[:]}\\n")
mapping[:] = b"new"
input(f"{ctypes.CDLL(None).syncfs(descriptor)}\\n")
"""


def test_syncfs_with_sync_always_waits_for_the_save_of_a_mapped_store(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER, mounts=1, mount_options="sync=always")
    (cluster.mounts[0] / "file").write_text("old")
    command = [sys.executable, "-c", STORE_AND_SYNCFS, cluster.mounts[0] / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        cluster.partition("mount-0")
        os.write(process.stdin.fileno(), b"\n")
        has_returned = select.select([process.stdout], [], [], 2)[0]
        cluster.heal()
        assert process.communicate(b"\n")[0] == b"0\n"
    if has_returned:
        pytest.fail("syncfs returned while the mount was isolated")


@pytest.mark.parametrize("call", ["umount", "syncfs"])
def test_call_with_a_relay_waits_for_the_save(start_cluster, call):
    cluster = start_cluster(**SMALL_CLUSTER, mount_options="sync=relay,fold_time=1h")
    mount = cluster.mounts[0]
    command = ["umount", "-ic", mount] if call == "umount" else make_device_sync_command(mount)
    (mount / "directory").mkdir()
    cluster.partition("mount-0")

    with subprocess.Popen(command) as process:
        time.sleep(1)
        early_status = process.poll()
        cluster.heal()

    assert (early_status, process.returncode) == (None, 0)
    assert os.listdir(cluster.mounts[1]) == ["directory"]


@pytest.mark.parametrize("sync_mode", ["auto", "relay"])
def test_umount_beside_a_bind_mount_waits_for_the_save(start_cluster, tmp_path, sync_mode):
    cluster = start_cluster(**SMALL_CLUSTER, mount_options=f"sync={sync_mode},fold_time=1h")
    copy = tmp_path / "copy"
    copy.mkdir()
    subprocess.run(["mount", "--bind", cluster.mounts[0], copy], check=True)
    try:
        (cluster.mounts[0] / "directory").mkdir()
        (cluster.mounts[0] / "directory/first").mkdir()
        cluster.partition("mount-0")
        (cluster.mounts[0] / "directory/second").mkdir()  # No periodic write-back can save it.
        with subprocess.Popen(["umount", "-ic", cluster.mounts[0]]) as process:
            time.sleep(1)
            early_status = process.poll()
            cluster.heal()

        assert (early_status, process.returncode) == (None, 0)
        assert get_unsaved_count(copy) == 0
        assert sorted(os.listdir(copy / "directory")) == ["first", "second"]
    finally:
        subprocess.run(["umount", "-icl", copy], check=True)


def test_umount_of_a_committed_mount_waits_for_no_statfs(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    cluster.mounts[0].stat()
    cluster.partition("mount-0")
    try:
        subprocess.run(["umount", "-i", cluster.mounts[0]], check=True, timeout=TIMEOUT_SECONDS)
    finally:
        cluster.heal()
    wait_until(lambda: "mount-0" not in cluster.list_running_nodes())


@pytest.mark.parametrize(
    "initial_signals, later_signal, is_abandoned",
    [
        ([signal.SIGTERM, signal.SIGINT], signal.SIGHUP, False),
        ([signal.SIGHUP], signal.SIGTERM, False),
        ([signal.SIGTERM], signal.SIGTERM, True),
    ],
)
def test_only_a_repeated_termination_signal_abandons_the_flush(
    start_cluster, initial_signals, later_signal, is_abandoned
):
    options = SMALL_CLUSTER | ({"lease": "5s"} if is_abandoned else {})
    cluster = start_cluster(**options, mount_options="fold_time=1h")
    log_path = cluster.directory / "log/mount-0.log"
    (cluster.mounts[0] / "directory").mkdir()
    cluster.partition("mount-0")

    for signal_number in (signal.SIGSTOP, *initial_signals, signal.SIGCONT):
        cluster.signal_node("mount-0", signal_number)
    wait_until(lambda: "abandon" in log_path.read_text())
    cluster.signal_node("mount-0", later_signal)
    if not is_abandoned:
        cluster.heal()
    wait_until(lambda: "mount-0" not in cluster.list_running_nodes())

    assert ("a signal abandoned the flush" in log_path.read_text()) == is_abandoned
    assert os.listdir(cluster.mounts[1]) == ([] if is_abandoned else ["directory"])


def test_daemon_leaves_a_mount_that_covers_its_own(shared_cluster, tmp_path):
    try:
        with add_mount(shared_cluster, tmp_path, "rw") as mount:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount], check=True)
            (mount / "file").write_text("content")
        assert (mount / "file").read_text() == "content"
    finally:
        for path in list_mount_points(tmp_path):
            subprocess.run(["umount", "-icl", path], check=True, timeout=TIMEOUT_SECONDS)
