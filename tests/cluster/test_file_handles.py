"""name_to_handle_at and open_by_handle_at."""

import ctypes
import errno
import os
import struct
from contextlib import ExitStack, contextmanager

from harness import wait_until
from posix_support import add_mount, expect_errno, needs_root
from system_calls import AT_FDCWD, call_libc

pytestmark = needs_root

MAX_HANDLE_BYTES = 128


def get_handle(path):
    handle = ctypes.create_string_buffer(struct.pack("I", MAX_HANDLE_BYTES), 8 + MAX_HANDLE_BYTES)
    call_libc("name_to_handle_at", AT_FDCWD, bytes(path), handle, ctypes.byref(ctypes.c_int()), 0)
    return handle


@contextmanager
def open_handle(directory_path, handle, flags=os.O_RDONLY):
    with ExitStack() as stack:
        directory = os.open(directory_path, os.O_RDONLY)
        stack.callback(os.close, directory)
        descriptor = call_libc("open_by_handle_at", directory, handle, flags)
        stack.callback(os.close, descriptor)
        yield descriptor


def test_a_handle_opens_a_file_that_another_mount_has_renamed(shared_cluster, directories):
    def get_inode_count():
        return shared_cluster.get_status(1)["kernel"]["inode_count"]

    (directories[0] / "old").write_bytes(b"data")
    handle = get_handle(directories[1] / "old")
    inode_count = get_inode_count()
    (directories[0] / "old").rename(directories[0] / "new")
    wait_until(lambda: get_inode_count() < inode_count)
    with open_handle(directories[1], handle) as file:
        assert os.read(file, 10) == b"data"


def test_a_file_without_a_dentry_follows_changes(directories):
    path = directories[0] / "a/b/file"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"old")
    handle = get_handle(path)
    with open_handle(directories[1], handle, os.O_RDWR) as file:
        assert os.pread(file, 10, 0) == b"old"
        path.write_bytes(b"longer")
        assert os.pread(file, 10, 0) == b"longer"
        os.pwrite(file, b"L", 0)
        assert path.read_bytes() == b"Longer"


def test_a_directory_is_connected_to_the_root_of_the_mount(shared_cluster, directories, tmp_path):
    (directories[0] / "a/b/c").mkdir(parents=True)
    handle = get_handle(directories[0] / "a/b")
    with add_mount(shared_cluster, tmp_path, f"subdir={directories[0].name}") as mount:
        for root in (directories[1], mount):
            with open_handle(root, handle) as directory:
                assert os.readlink(f"/proc/self/fd/{directory}") == str(root / "a/b")
                assert os.listdir(directory) == ["c"]


def test_a_handle_without_an_object_is_stale(directories):
    (directories[0] / "file").touch()
    handle = get_handle(directories[0] / "file")
    (directories[0] / "file").unlink()
    for high_id_bits in [struct.unpack_from("I", handle, 8)[0], 0x7FFF, 0x7FFF0000, 0xFFFFFFFF]:
        struct.pack_into("I", handle, 8, high_id_bits)
        with expect_errno(errno.ESTALE), open_handle(directories[1], handle):
            pass
    struct.pack_into("I", handle, 12, 0xFFFFFFFF)
    with expect_errno(errno.ESTALE), open_handle(directories[1], handle):
        pass
    assert os.listdir(directories[1]) == []
