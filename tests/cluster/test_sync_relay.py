"""With the relay, a sync never waits for itself, and succeeds only if everything is saved."""

import errno
import mmap
import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
from harness import find_block_device, run_epochfs, wait_until
from posix_support import needs_root
from system_calls import call_libc

pytestmark = needs_root

CALLER_COUNT = 6
RELAY_CLUSTER = {
    "servers": 1,
    "shards": 1,
    "edges": 0,
    "mounts": 1,
    "rtt": "2ms",
    "mount_options": "sync=relay,fold_time=1h",
}


def get_error_number(function, *arguments):
    try:
        function(*arguments)
    except OSError as error:
        return error.errno
    return 0


def sync_file_system(descriptor):
    return get_error_number(call_libc, "syncfs", descriptor)


@pytest.fixture
def open_descriptors():
    """Returns a function that opens a path `count` times, until the end of the test."""
    descriptors = []

    def open_path(path, count):
        descriptors.extend(os.open(path, os.O_RDONLY) for _ in range(count))
        return descriptors[-count:]

    yield open_path
    for descriptor in descriptors:
        os.close(descriptor)


def test_concurrent_syncs_return(start_cluster, open_descriptors):
    cluster = start_cluster(**RELAY_CLUSTER)
    (mount,) = cluster.mounts

    def create_and_sync(descriptor):
        for index in range(20):
            (mount / f"{descriptor}-{index}").mkdir()
            assert sync_file_system(descriptor) == 0

    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        list(executor.map(create_and_sync, open_descriptors(mount, CALLER_COUNT)))
    backlog = cluster.get_status(0)["backlog"]
    assert backlog["saved_sequence"] == backlog["accepted_sequence"]


@pytest.mark.skipif(
    tuple(map(int, os.uname().release.split(".")[:2])) < (6, 16),
    reason="this kernel starts each write-back before it writes the device",
)
def test_write_of_the_device_saves_dirty_pages(start_cluster):
    cluster = start_cluster(**RELAY_CLUSTER | {"mounts": 2, "lease": "6s"})
    first, second = (mount / "file" for mount in cluster.mounts)
    first.write_bytes(b"old")
    with open(find_block_device(cluster.mounts[0]), "rb") as device:
        descriptor = os.open(first, os.O_RDWR)
        mapping = mmap.mmap(descriptor, 0)
        mapping[:] = b"new"
        os.fsync(device)
        cluster.kill_node("mount-0")
    mapping.close()
    with suppress(OSError):  # The mount is dead.
        os.close(descriptor)
    assert second.read_bytes() == b"new"


def test_each_waiting_syncfs_reports_a_discard_until_recover(start_cluster, open_descriptors):
    cluster = start_cluster(**RELAY_CLUSTER, lease="4s")
    (mount,) = cluster.mounts
    (mount / "saved").mkdir()
    cluster.flush(0)
    descriptors = open_descriptors(mount, CALLER_COUNT)
    cluster.partition("mount-0")
    (mount / "discarded").mkdir()
    with ThreadPoolExecutor(CALLER_COUNT) as executor:
        results = executor.map(sync_file_system, descriptors)
        time.sleep(8)
        cluster.heal()
        assert list(results) == [errno.EIO] * CALLER_COUNT
        assert list(executor.map(sync_file_system, descriptors)) == [errno.EIO] * CALLER_COUNT

    run_epochfs("recover", mount)
    assert sync_file_system(open_descriptors(mount, 1)[0]) == 0


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "abandon"])
def test_every_syncfs_fails_once_unsaved_changes_are_lost(start_cluster, signal_number):
    cluster = start_cluster(**RELAY_CLUSTER, lease="15s")
    (mount,) = cluster.mounts
    (mount / "saved").mkdir()
    cluster.flush(0)
    device_path = Path(find_block_device(mount))
    backing_file_path = Path(f"/sys/block/{device_path.name}/loop/backing_file")
    sequence_path = Path(f"/sys/block/{device_path.name}/diskseq")
    sequence = sequence_path.read_text()
    descriptors = [os.open(mount, os.O_RDONLY) for _ in range(CALLER_COUNT)]
    try:
        cluster.partition("mount-0")
        (mount / "lost").mkdir()
        with ThreadPoolExecutor(CALLER_COUNT) as executor:
            results = executor.map(sync_file_system, descriptors)
            if signal_number == signal.SIGTERM:
                cluster.signal_node("mount-0", signal.SIGTERM)
            time.sleep(2)
            cluster.kill_node("mount-0", signal_number)
            assert 0 not in list(results)
        assert 0 not in [sync_file_system(descriptors[0]) for _ in range(20)]
        # From Linux 6.18 on, syncfs fails before it reaches the device.
        with device_path.open("rb") as device:
            assert 0 not in [get_error_number(os.fsync, device) for _ in range(20)]
    finally:
        for descriptor in descriptors:
            os.close(descriptor)

    subprocess.run(["umount", "-ic", mount], check=signal_number == signal.SIGKILL)
    wait_until(lambda: not backing_file_path.exists() or sequence_path.read_text() != sequence, 30)
