"""Nothing that discarded epochs had made reachable gives access afterwards."""

import errno
import mmap
import os
import signal
from contextlib import ExitStack

import pytest
from harness import run_epochfs, wait_until
from posix_support import USER_ID, expect_errno, needs_root

SECRET = b"secret"
# Only a flush sends an epoch, so the changes that are lost can precede the partition.
MOUNT_OPTIONS = "close=async,fold_time=1h"


def get_load_signal(mapping):
    """Returns the signal that ends a child process which loads from `mapping`, or 0."""
    process_id = os.fork()
    if process_id == 0:
        signal.signal(signal.SIGBUS, signal.SIG_DFL)
        os._exit(mapping[0])
    return os.WTERMSIG(os.waitpid(process_id, 0)[1])


def publish_directories(mount):
    """Replaces each secret and gives access to it. Returns the directories that hold the files."""
    for name in ("opened", "reclosed", "moved", "linked"):
        (mount / name / "inner/file").write_bytes(b"public")
    (mount / "opened").chmod(0o755)
    (mount / "reclosed").chmod(0o755)
    (mount / "reclosed").chmod(0o700)
    (mount / "moved/inner").rename(mount / "inner")
    os.link(mount / "linked/inner/file", mount / "link")
    return [mount / "opened/inner", mount / "reclosed/inner", mount / "inner"]


@pytest.fixture
def open_descriptor(start_cluster):
    """Returns os.open for descriptors that are closed before the cluster stops."""
    descriptors = []

    def open_path(path, flags):
        descriptors.append(os.open(path, flags))
        return descriptors[-1]

    yield open_path
    for descriptor in descriptors:
        os.closerange(descriptor, descriptor + 1)  # Ignores the EIO.


def test_old_descriptors_and_mappings_fail_before_and_after_recover(start_cluster, open_descriptor):
    cluster = start_cluster(servers=1, edges=0, rtt="2ms", lease="4s", mount_options=MOUNT_OPTIONS)
    mount = cluster.mounts[0]
    names = ["opened", "reclosed", "moved", "linked", "unaffected"]
    for name in names:
        (mount / name).mkdir(0o700)
        (mount / name / "inner").mkdir()
        (mount / name / "inner/file").write_bytes(SECRET)
    cluster.flush(0)
    paths = publish_directories(mount)
    directories = [open_descriptor(path, os.O_RDONLY) for path in paths]
    file_paths = [mount / "link", *(path / "file" for path in paths)]
    files = [open_descriptor(path, os.O_RDONLY) for path in file_paths]
    unaffected = open_descriptor(mount / "unaffected/inner", os.O_PATH)

    with ExitStack() as stack:
        mappings = [stack.enter_context(mmap.mmap(file, 0, prot=mmap.PROT_READ)) for file in files]

        def check_no_access():
            for directory in directories:
                with expect_errno(errno.EIO):
                    os.open("file", os.O_RDONLY, dir_fd=directory)
                with expect_errno(errno.EIO):
                    os.listdir(directory)
            for file in files:
                with expect_errno(errno.EIO):
                    os.pread(file, 100, 0)
                with expect_errno(errno.EIO):
                    os.open(f"/proc/self/fd/{file}", os.O_RDONLY)
            assert {get_load_signal(mapping) for mapping in mappings} == {signal.SIGBUS}
            assert os.stat("file", dir_fd=unaffected).st_size == len(SECRET)

        cluster.partition("mount-0")
        assert (cluster.mounts[1] / "opened/inner/file").read_bytes() == SECRET
        cluster.heal()
        wait_until(lambda: cluster.get_status(0)["discarded"])
        check_no_access()
        run_epochfs("recover", mount)
        for name in names:
            own_path, other_path = (path / name / "inner/file" for path in cluster.mounts)
            assert own_path.read_bytes() == SECRET
            assert own_path.stat().st_ino == other_path.stat().st_ino
        check_no_access()

        # The new kernel inodes follow changes while the old ones are still open.
        with open(mount / "opened/inner/file", "rb", buffering=0) as file:
            (cluster.mounts[1] / "opened/inner/file").write_bytes(b"new")
            assert file.read() == b"new"
        os.link(mount / "opened/inner/file", mount / "reclosed/inner/link")
        (mount / "reclosed/inner/link").rename(mount / "moved/inner/link")
        assert (cluster.mounts[1] / "moved/inner/link").read_bytes() == b"new"


def open_as_user(name, directory):
    os.seteuid(USER_ID)
    try:
        return os.open(name, os.O_RDONLY, dir_fd=directory)
    finally:
        os.seteuid(0)


@needs_root
def test_a_parent_that_a_lost_change_made_reachable_gives_no_access(start_cluster, open_descriptor):
    cluster = start_cluster(servers=1, edges=0, rtt="2ms", lease="4s", mount_options=MOUNT_OPTIONS)
    mount = cluster.mounts[0]
    (mount / "closed").mkdir(0o700)
    names = ["target", "opened"]
    for name in [*names, "unaffected"]:
        (mount / "closed" / name / "middle/inner").mkdir(0o700, parents=True)
        (mount / "closed" / name / "file").write_bytes(SECRET)
    (mount / "entered").mkdir()
    entered = [
        open_descriptor(mount / path, os.O_PATH)
        for path in ("entered", "closed/opened/middle/inner")
    ]
    unaffected = open_descriptor(mount / "closed/unaffected", os.O_PATH)
    cluster.flush(0)
    for name in names:
        os.truncate(mount / "closed" / name / "file", 0)
    (mount / "entered").rename(mount / "closed/target/middle/entered")
    (mount / "closed/opened/middle/inner").chmod(0o755)
    (mount / "closed/unaffected/middle/inner").rename(mount / "closed/unaffected/inner")
    with ExitStack() as stack:
        parents = [open_as_user("../..", directory) for directory in entered]
        for parent in parents:
            stack.callback(os.close, parent)
        cluster.partition("mount-0")
        assert (cluster.mounts[1] / "closed/target/file").read_bytes() == SECRET
        cluster.heal()
        wait_until(lambda: cluster.get_status(0)["discarded"])
        run_epochfs("recover", mount)
        for parent in parents:
            with expect_errno(errno.EIO):
                os.close(open_as_user("file", parent))
        os.close(open_as_user("file", unaffected))
