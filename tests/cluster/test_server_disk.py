"""Failed writes on a server's disk."""

import errno
import os
import signal
import subprocess
from contextlib import ExitStack

import pytest
from posix_support import expect_errno, needs_root

pytestmark = needs_root


@pytest.fixture
def thin_disk(tmp_path):
    """An ext4 file system whose writes to new blocks fail while `tmp_path/backing` is full."""
    backing, disk = tmp_path / "backing", tmp_path / "disk"
    with ExitStack() as stack:
        backing.mkdir()
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", backing], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", backing], check=True)
        # With /proc, mkfs would access every mount point, including the hung ones of other tests.
        script = 'mount -t tmpfs tmpfs /proc && mkfs.ext4 -q -b 4096 -O ^has_journal "$0" 64m'
        subprocess.run(["unshare", "--mount", "sh", "-c", script, backing / "image"], check=True)
        subprocess.run(["mount", "-o", "loop,errors=continue", backing / "image", disk], check=True)
        stack.callback(subprocess.run, ["umount", disk], check=True)
        yield disk


def test_restart_writes_the_log_pages_that_a_failed_sync_left_behind(thin_disk, start_cluster):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=1, rtt="0ms")
    content = os.urandom(1 << 20)
    (cluster.mounts[0] / "file").write_bytes(content)
    cluster.kill_node("server-0", signal.SIGKILL)
    log_directory = cluster.directory / "data/server-0/shard-0/current/log"
    (segment,) = log_directory.glob("*.segment")
    log_content = segment.read_bytes()
    segment.unlink()
    log_directory.rmdir()
    log_directory.symlink_to(thin_disk)
    filler = thin_disk.with_name("backing") / "filler"
    with open(segment, "wb", buffering=0) as file:
        file.write(log_content[:4096])
        os.fsync(file.fileno())
        with expect_errno(errno.ENOSPC):
            filler.write_bytes(bytes(32 << 20))
        file.write(log_content[4096:])
        with pytest.raises(OSError):
            os.fdatasync(file.fileno())
    filler.unlink()
    assert segment.read_bytes() == log_content

    cluster.up()

    with open(segment, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        is_on_disk = file.read(1 << 20) == log_content[: 1 << 20]
    assert is_on_disk
