"""What one mount removes is freed, although the kernel of another mount has cached it."""

import errno
import os
import shutil
import time

import pytest
from harness import wait_until
from posix_support import expect_errno

DIRECTORY_COUNT = 30


def get_used_inode_count(cluster):
    cluster.flush(0)
    usage = os.statvfs(cluster.mounts[0])
    return usage.f_files - usage.f_ffree


@pytest.mark.parametrize("lookup", ["none", "present", "absent"])
def test_removed_directories_are_freed(shared_cluster, directories, lookup):
    writer, reader = directories
    expected_count = get_used_inode_count(shared_cluster)
    names = [str(index) for index in range(DIRECTORY_COUNT)]
    for name in names:
        (writer / name / "inner").mkdir(parents=True)
        (writer / name / "inner" / "present").touch()
    for name in names:
        assert (reader / name / "inner").is_dir()
        if lookup != "none":
            assert (reader / name / "inner" / lookup).exists() == (lookup == "present")

    for name in names:
        shutil.rmtree(writer / name)

    wait_until(lambda: get_used_inode_count(shared_cluster) == expected_count)


def test_removed_directory_is_kept_while_it_is_open(shared_cluster, directories):
    writer, reader = directories
    expected_count = get_used_inode_count(shared_cluster)
    for name in ("open", "cached"):
        (writer / name).mkdir(0o750)
        assert not (reader / name / "absent").exists()
    descriptor = os.open(reader / "open", os.O_RDONLY)
    for name in ("open", "cached"):
        (writer / name).rmdir()

    wait_until(lambda: get_used_inode_count(shared_cluster) == expected_count + 1)
    status = os.fstat(descriptor)
    assert (status.st_nlink, status.st_mode & 0o777) == (0, 0o750)
    os.close(descriptor)
    wait_until(lambda: get_used_inode_count(shared_cluster) == expected_count)


def test_expiry_ends_only_the_descriptors_of_removed_files(start_cluster):
    cluster = start_cluster(servers=1, edges=0, lease="3s")
    writer, reader = cluster.mounts
    for name in ("removed", "kept"):
        (writer / name).write_bytes(b"data")
    with open(reader / "removed", "r+b", 0) as removed, open(reader / "kept", "r+b", 0) as kept:
        cluster.partition("mount-1")
        (writer / "removed").unlink()
        cluster.flush(0)
        heal_time = time.monotonic()
        cluster.heal()

        assert kept.read() == b"data"
        session_time = time.monotonic()
        with expect_errno(errno.ESTALE):
            removed.read()
    min_age_ms = int((time.monotonic() - session_time) * 1000)
    age_ms = cluster.get_status(1)["session"]["age_ms"]
    assert min_age_ms <= age_ms <= (time.monotonic() - heal_time) * 1000
