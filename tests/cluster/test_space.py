"""A full file system, or a full disk, fails writes up front and recovers after deletions."""

import errno
import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import pytest
from harness import wait_until

MIB = 2**20
# It does not compress, so it takes its full size on the servers' disks.
CHUNK = random.Random(1).randbytes(MIB)
FILE_CHUNK_COUNT = 8
DISK_BYTES = 1200 * MIB


@pytest.fixture
def small_disk(tmp_path):
    """A tmpfs. Request it before start_cluster, so that it outlives the cluster."""
    disk = tmp_path / "disk"
    disk.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", disk]
    if subprocess.run(command, capture_output=True).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    yield disk
    for log_directory in disk.glob("*/log"):
        shutil.copytree(log_directory, tmp_path / "log")
    subprocess.run(["umount", "--lazy", disk], check=True)


def write_until_full(directory, limit_bytes=DISK_BYTES):
    """Returns the size of each file. Only a create or a write may fail, and only with ENOSPC."""
    sizes = {}
    while sum(sizes.values()) <= limit_bytes:
        path = directory / f"file-{len(sizes)}"
        descriptor = None
        try:
            descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            sizes[path.name] = 0
            while sizes[path.name] < FILE_CHUNK_COUNT * MIB:
                sizes[path.name] += os.write(descriptor, CHUNK[sizes[path.name] % MIB :])
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return sizes
        finally:
            if descriptor is not None:
                os.close(descriptor)
    raise AssertionError(f"wrote more than {limit_bytes} bytes without ENOSPC")


def assert_contents(directory, sizes):
    assert {path.name for path in directory.iterdir()} == set(sizes)
    for name, size in sizes.items():
        assert (directory / name).read_bytes() == (CHUNK * FILE_CHUNK_COUNT)[:size], name


def make_directory(cluster, mount_index, name):
    path = cluster.mounts[mount_index] / name
    path.mkdir()
    return path


def get_capacity_bytes(cluster):
    return cluster.get_status(0)["cluster"]["capacity"]["bytes"]


def get_blob_bytes(cluster):
    """Returns the size of the RocksDB blob files of server 0."""
    total_bytes = 0
    for path in (cluster.directory / "data" / "server-0").glob("*/current/store/*.blob"):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def fill_disk(path):
    """Takes all the free space of the disk, as another program would."""
    with path.open("ab", buffering=0) as file, pytest.raises(OSError, match="No space"):
        while True:
            file.write(CHUNK)


def get_ballast_bytes(cluster, name):
    """The ballast is the only file of a server that never had a name."""
    total_bytes = 0
    for link in Path(f"/proc/{cluster.get_pid(name)}/fd").iterdir():
        with suppress(FileNotFoundError):
            if link.readlink().name.startswith("#"):
                total_bytes += link.stat().st_size
    return total_bytes


def try_write(path):
    try:
        path.write_bytes(CHUNK)
    except OSError as error:
        assert error.errno == errno.ENOSPC
        return False
    return True


@pytest.mark.parametrize("writer_count", [1, 4])
def test_writers_can_use_the_capacity(start_cluster, writer_count):
    cluster = start_cluster(servers=3, mounts=writer_count + 1, capacity="256MiB", rtt="10ms")
    directories = [make_directory(cluster, index, str(index)) for index in range(writer_count)]

    with ThreadPoolExecutor(writer_count) as executor:
        results = list(executor.map(write_until_full, directories))

    assert 0.9 * 256 * MIB < sum(sum(sizes.values()) for sizes in results) < 256 * MIB
    for index, sizes in enumerate(results):
        cluster.flush(index)
        assert_contents(cluster.mounts[-1] / str(index), sizes)
    cluster.check_file_system(0)


def test_small_disk_is_filled_and_emptied_repeatedly(small_disk, start_cluster):
    cluster = start_cluster(small_disk / "cluster", servers=3, rtt="10ms")
    running_nodes = cluster.list_running_nodes()
    capacity_bytes = get_capacity_bytes(cluster)
    assert capacity_bytes > DISK_BYTES / 3 * 0.4

    for mount_index in (0, 1, 0):
        directory = make_directory(cluster, mount_index, "directory")
        sizes = write_until_full(directory)
        assert 0.8 * capacity_bytes < sum(sizes.values()) < capacity_bytes
        assert_contents(cluster.mounts[1 - mount_index] / "directory", sizes)
        shutil.rmtree(directory)
        cluster.flush(mount_index)

    wait_until(lambda: get_blob_bytes(cluster) < capacity_bytes / 8)
    assert cluster.list_running_nodes() == running_nodes
    cluster.check_file_system(0)


def test_deleting_interleaved_files_returns_their_disk_space(start_cluster):
    cluster = start_cluster(servers=1, mounts=1, rtt="10ms")
    directory = make_directory(cluster, 0, "directory")
    for index in range(256):
        (directory / str(index)).write_bytes(CHUNK)
    cluster.flush(0)
    wait_until(lambda: get_blob_bytes(cluster) > 128 * MIB)

    for index in range(256):
        if index % 4 != 0:
            (directory / str(index)).unlink()
    cluster.flush(0)

    wait_until(lambda: get_blob_bytes(cluster) < 90 * MIB)
    assert_contents(directory, {str(index): MIB for index in range(0, 256, 4)})


def test_disk_that_another_program_fills_fails_writes_up_front(small_disk, start_cluster):
    cluster = start_cluster(small_disk / "cluster", servers=3, rtt="10ms")
    running_nodes = cluster.list_running_nodes()
    old_directory = make_directory(cluster, 0, "old")
    new_directory = make_directory(cluster, 0, "new")
    for index in range(32):
        (old_directory / str(index)).write_bytes(CHUNK)

    fill_disk(small_disk / "filler")
    sizes = write_until_full(new_directory)
    cluster.flush(0)
    assert_contents(cluster.mounts[1] / "new", sizes)
    shutil.rmtree(old_directory)
    cluster.flush(0)
    assert not (cluster.mounts[1] / "old").exists()

    cluster.kill_node("server-0")
    cluster.up()
    assert cluster.list_running_nodes() == running_nodes
    (small_disk / "filler").unlink()
    wait_until(lambda: try_write(cluster.mounts[1] / "later"))
    cluster.check_file_system(0)


def test_servers_wait_while_their_disk_has_no_space_at_all(small_disk, start_cluster):
    options = {"servers": 3, "edges": 0, "lease": "2min", "mount_options": "fold_time=1h"}
    cluster = start_cluster(small_disk / "cluster", **options)
    running_nodes = cluster.list_running_nodes()
    path = make_directory(cluster, 0, "directory") / "file"
    ballast_bytes = sum(get_ballast_bytes(cluster, f"server-{index}") for index in range(3))
    obtainable_bytes = shutil.disk_usage(small_disk).free + ballast_bytes

    def has_taken_all_space():
        fill_disk(small_disk / "filler")
        # The nodes write a little meanwhile.
        return (small_disk / "filler").stat().st_size > obtainable_bytes - 8 * MIB

    # No subprocess may start while the file is open: it would close, and so save, its copy.
    with ThreadPoolExecutor() as executor, path.open("wb", buffering=0) as file:
        file.write(CHUNK * 12)
        # The data stays on the mount until the other program has taken the ballast too.
        cluster.signal_node("mount-0", signal.SIGSTOP)
        try:
            wait_until(has_taken_all_space)
            fill_disk(small_disk / "filler")
        finally:
            cluster.signal_node("mount-0", signal.SIGCONT)
        save = executor.submit(os.fsync, file.fileno())
        is_blocked = not wait([save], timeout=5).done
        (small_disk / "filler").unlink()
        save.result()

    assert is_blocked
    assert (cluster.mounts[1] / "directory" / "file").read_bytes() == CHUNK * 12
    assert cluster.list_running_nodes() == running_nodes
    cluster.check_file_system(0)
