"""Calls whose effect on the kernel's pages or size precedes or follows their request."""

import ctypes
import errno
import fcntl
import mmap
import os
import signal
import struct
import subprocess
import sys
import termios
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, is_daemon_stopped, wait_until
from posix_support import add_mount, expect_errno, get_mount_status, needs_root

PAGE_BYTES = mmap.PAGESIZE
LIBC = ctypes.CDLL(None, use_errno=True)
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = 206, 207, 208, 209
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = 0, 1
FALLOC_FL_ZERO_RANGE = 16

needs_x86_64 = pytest.mark.skipif(os.uname().machine != "x86_64", reason="uses call numbers")


@contextmanager
def pause_process(pid):
    os.kill(pid, signal.SIGSTOP)
    try:
        wait_until(lambda: is_daemon_stopped(pid))
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def pause_node(cluster, name):
    return pause_process(cluster.get_pid(name))


def is_waiting_for_request(thread_id):
    return Path(f"/proc/{thread_id}/wchan").read_text() == "request_wait_answer"


def wait_for_request(thread_id):
    wait_until(lambda: is_waiting_for_request(thread_id))


def submit_transfer(opcode, descriptor, buffer, offset, flags=0, entry_count=1):
    context = ctypes.c_ulong()
    assert LIBC.syscall(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    request, event = ctypes.create_string_buffer(64), ctypes.create_string_buffer(32)
    fields = (opcode, 0, descriptor, ctypes.addressof(buffer), len(buffer), offset)
    struct.pack_into("QIIHhIQQq", request, 0, 0, 0, flags, *fields)
    count = ctypes.c_long(1)
    requests = (ctypes.c_void_p * entry_count)(ctypes.addressof(request))
    assert LIBC.syscall(SYS_IO_SUBMIT, context, ctypes.c_long(entry_count), requests) == 1
    assert LIBC.syscall(SYS_IO_GETEVENTS, context, count, count, event, None) == 1
    LIBC.syscall(SYS_IO_DESTROY, context)
    if (result := struct.unpack_from("QQq", event)[2]) < 0:
        raise OSError(-result, os.strerror(-result))
    assert result == len(buffer)


def submit_write(file, data, offset, flags, entry_count=1):
    buffer = ctypes.create_string_buffer(data, len(data))
    submit_transfer(IOCB_CMD_PWRITE, file.fileno(), buffer, offset, flags, entry_count)


def run_at_outdated_size(directory, remote_directory, function, flags=os.O_WRONLY):
    """Starts `function` on a file of 2 bytes. The daemon serves it after an append of "--"."""
    (directory / "file").write_bytes(b"..")
    with (
        open(os.open(directory / "file", flags), "wb", buffering=0) as file,
        open(remote_directory / "file", "r+b", buffering=0) as remote_file,
        ThreadPoolExecutor(1) as executor,
        ThreadPoolExecutor(1) as remote_executor,
    ):
        thread_id = executor.submit(threading.get_native_id).result()
        remote_thread_id = remote_executor.submit(threading.get_native_id).result()
        daemon_pid = get_mount_status(directory)["daemon_pid"]
        remote_file.write(b"..")
        with pause_process(daemon_pid):
            call = executor.submit(function, file)
            wait_for_request(thread_id)
            append = remote_executor.submit(remote_file.write, b"--")
            wait_until(lambda: append.done() or is_waiting_for_request(remote_thread_id))
            os.statvfs(remote_directory)  # This request follows the WRITE.
        assert append.result() == 2
        call.result()
    return (remote_directory / "file").read_bytes()


@needs_x86_64
@pytest.mark.parametrize(("flags", "expected"), [(0, b"..A-"), (os.RWF_APPEND, b"..--A")])
def test_asynchronous_write_at_an_outdated_size_follows_its_flag(directories, flags, expected):
    content = run_at_outdated_size(*directories, lambda file: submit_write(file, b"A", 2, flags))
    assert content == expected


@needs_x86_64
def test_large_asynchronous_append_succeeds_at_an_outdated_size(directories):
    record = b"A" * (9 << 20)

    def append_once(file):
        submit_write(file, record, 0, os.RWF_APPEND)

    assert run_at_outdated_size(*directories, append_once).removesuffix(record) == b"..--"


@needs_x86_64
def test_asynchronous_append_with_an_unknown_flag_fails_once(directories):
    record = b"A" * (9 << 20)

    def append_twice(file):
        with expect_errno(errno.ESTALE):  # The second entry of this call is unreadable.
            submit_write(file, record, 0, os.RWF_APPEND, entry_count=2)
        submit_write(file, record, 0, os.RWF_APPEND)

    assert run_at_outdated_size(*directories, append_twice).removesuffix(record) == b"..--"


@needs_x86_64
@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_failed_asynchronous_write_removes_no_concurrent_append(directories, access_mode):
    def write_invalid_buffer(file):
        with expect_errno(errno.EFAULT):
            submit_transfer(IOCB_CMD_PWRITE, file.fileno(), (ctypes.c_char * 1).from_address(8), 2)

    flags = access_mode | os.O_DIRECT
    directory = directories[0]
    assert run_at_outdated_size(directory, directories[1], write_invalid_buffer, flags) == b"..--"


@needs_root
@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR])
def test_caller_truncates_to_a_former_size(directories, flags):
    content = run_at_outdated_size(
        directories[0], directories[1], lambda file: file.truncate(2), flags
    )
    assert content == b".."
    with open(os.open(directories[0] / "file", flags), "wb", buffering=0) as file:
        for _ in range(3):
            with open(directories[1] / "file", "ab") as remote_file:
                remote_file.write(b"--")
            file.truncate(2)
            assert (directories[1] / "file").read_bytes() == b".."


@needs_root
def test_caller_writes_at_other_offsets_beside_an_append(directories):
    def write_bytes(file):
        for offset in (1, 3):
            os.pwrite(file.fileno(), b"A", offset)

    assert run_at_outdated_size(directories[0], directories[1], write_bytes) == b".A-A"


fails_beside_an_append = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="bug 65: another mount appends during the call"
)


@pytest.mark.parametrize("append_count", [pytest.param(1, marks=fails_beside_an_append), 2])
def test_offset_after_an_append_is_the_end_of_its_record(directories, append_count):
    def append_records(file):
        for _ in range(append_count):
            file.write(b"A")
        assert file.tell() == 4 + append_count

    run_at_outdated_size(*directories, append_records, os.O_WRONLY | os.O_APPEND)


@pytest.mark.parametrize("flags", [os.O_WRONLY, os.O_RDWR])
def test_write_at_the_wrong_offset_of_an_append_is_refused(directories, flags):
    def append_and_write(file):
        os.pwritev(file.fileno(), [b"A"], -1, os.RWF_APPEND)
        for _ in range(2):
            with expect_errno(errno.ESTALE):
                file.write(b"B")
            os.pwrite(file.fileno(), b"+", 3)
        file.seek(0, os.SEEK_END)
        file.write(b"B")

    assert run_at_outdated_size(*directories, append_and_write, flags) == b"..-+AB"


def append_after_fcntl(file):
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    assert LIBC.write(file.fileno(), b"A", 1) == 1  # Python would repeat it after EINTR.


def test_append_through_a_read_write_descriptor_succeeds_beside_a_reader(directories):
    (directories[0] / "file").touch()
    with open(directories[0] / "file", "rb"):
        assert run_at_outdated_size(*directories, append_after_fcntl, os.O_RDWR) == b"..--A"


STORE_FIRST_BYTE = """
import mmap, os, select, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 1)
print(flush=True)
while not select.select([0], [], [], 0)[0]:
    mapping[:] = b"."
"""


@needs_root
@pytest.mark.parametrize("is_asynchronous", [False, pytest.param(True, marks=needs_x86_64)])
def test_store_saves_no_cached_append_at_an_old_offset(directories, is_asynchronous):
    def append_records(path, flags, prefix):
        with open(os.open(path, flags), "wb", buffering=0) as file:
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
            for index in range(8):
                barrier.wait(TIMEOUT_SECONDS)
                record = b"%s%d " % (prefix, index)
                if is_asynchronous and flags == os.O_RDWR:
                    submit_write(file, record, 0, 0)
                else:
                    file.write(record)

    path, barrier = directories[0] / "file", threading.Barrier(2)
    path.write_bytes(b". ")
    command = [sys.executable, "-Ic", STORE_FIRST_BYTE, path]
    with (
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as storer,
        ThreadPoolExecutor(1) as executor,
    ):
        storer.stdout.readline()
        remote = executor.submit(append_records, directories[1] / "file", os.O_WRONLY, b"r")
        append_records(path, os.O_RDWR, b"l")
        remote.result()
    expected = [b"."] + [b"%s%d" % (prefix, index) for prefix in (b"l", b"r") for index in range(8)]
    assert sorted((directories[1] / "file").read_bytes().split()) == expected


def read_by_vectors(descriptor, buffer):
    view = memoryview(buffer)
    assert os.preadv(descriptor, [view[:3], view[3:]], 1) == len(buffer)


def read_by_submission(descriptor, buffer):
    submit_transfer(IOCB_CMD_PREAD, descriptor, buffer, 1)


def check_read_into_dropped_pages(cluster, source_directory, directories, read_data):
    data = os.urandom(2 * PAGE_BYTES)
    (directories[0] / "target").write_bytes(b"." * (len(data) + 2))
    with (
        open(source_directory / "source", "a+b") as source,
        open(directories[0] / "target", "r+b") as target,
        mmap.mmap(target.fileno(), 0) as mapping,
        ThreadPoolExecutor(1) as executor,
    ):
        source.truncate(1 + len(data))
        reader_id = executor.submit(threading.get_native_id).result()
        with open(directories[1] / "source", "r+b") as remote_source:
            remote_source.write(b"-" + data)
        assert set(mapping[:]) == set(b".")
        with pause_node(cluster, "mount-1"):
            buffer_type = ctypes.c_char * len(data)
            read = executor.submit(
                lambda: read_data(source.fileno(), buffer_type.from_buffer(mapping, 2))
            )
            wait_for_request(reader_id)
            with open(directories[0] / "target", "a+b") as direct_target:
                mmap.mmap(direct_target.fileno(), 0, mmap.MAP_PRIVATE).close()  # Drops the pages.
        read.result()
    assert (directories[1] / "target").read_bytes() == b".." + data


fails_asynchronously = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="bug 11: the read is asynchronous"
)


@pytest.mark.parametrize(
    ("read_data", "has_other_mount"),
    [
        (read_by_vectors, False),
        (read_by_vectors, True),
        pytest.param(read_by_submission, False, marks=[needs_x86_64, fails_asynchronously]),
    ],
)
def test_direct_read_into_a_mapping_survives_the_drop_of_its_pages(
    shared_cluster, directories, tmp_path, read_data, has_other_mount
):
    with ExitStack() as stack:
        source_directory = directories[0]
        if has_other_mount:
            option = f"subdir={directories[0].name}"
            source_directory = stack.enter_context(add_mount(shared_cluster, tmp_path, option))
        check_read_into_dropped_pages(shared_cluster, source_directory, directories, read_data)


# The fault in the buffer of the second write lies between its GETXATTR and its WRITE.
WRITE_FROM_MAPPING = """
import mmap, os, sys
buffer = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.write(1, b".")
os.write(2, b"r")
os.read(0, 1)
os.pwrite(1, buffer, 0)
"""

fails_before_close = pytest.mark.xfail(
    raises=AssertionError, strict=False, reason="bug 25: a kernel can keep the page mapped"
)


def load_page(mapping):
    """Other threads run while the load waits for the daemon."""
    content = ctypes.create_string_buffer(PAGE_BYTES)
    LIBC.memcpy(content, (ctypes.c_char * PAGE_BYTES).from_buffer(mapping), PAGE_BYTES)
    return content.raw


@pytest.mark.parametrize("has_writer_exited", [True, pytest.param(False, marks=fails_before_close)])
def test_mapping_matches_the_file_after_a_write_was_killed_without_a_request(
    shared_cluster, directories, has_writer_exited
):
    (directories[0] / "file").write_bytes(b"." * PAGE_BYTES)
    (directories[1] / "buffer").write_bytes(b"w")
    with (
        open(directories[0] / "file", "r+b", buffering=0) as file,
        mmap.mmap(file.fileno(), 0) as mapping,
        subprocess.Popen(
            [sys.executable, "-Ic", WRITE_FROM_MAPPING, directories[1] / "buffer"],
            stdin=subprocess.PIPE,
            stdout=file,
            stderr=subprocess.PIPE,
        ) as writer,
        ThreadPoolExecutor(1) as executor,
    ):
        loader_state = Path(f"/proc/{executor.submit(threading.get_native_id).result()}/wchan")
        writer.stderr.read(1)
        assert mapping[:1] == b"."
        with ExitStack() as stack:
            with pause_node(shared_cluster, "mount-1"):
                writer.stdin.close()
                wait_until(lambda: "folio" in Path(f"/proc/{writer.pid}/wchan").read_text())
                stack.enter_context(pause_node(shared_cluster, "mount-0"))
            wait_for_request(writer.pid)
            writer.kill()
            wait_until(lambda: "VmSize" not in Path(f"/proc/{writer.pid}/status").read_text())
            load = executor.submit(load_page, mapping)
            wait_until(lambda: load.done() or "folio" in loader_state.read_text())
        writer.wait(TIMEOUT_SECONDS)
        early_content = load.result()
        content = mapping[:] if has_writer_exited else early_content
        assert content == (directories[1] / "file").read_bytes()
        mapping[1:2] = b"s"
        assert os.pread(file.fileno(), 1, 1) == b"s"
    assert (directories[1] / "file").read_bytes()[1:2] == b"s"


STORE_AFTER_LOAD_OF_ZERO = """
import mmap, os, time
mapping = mmap.mmap(1, 0)
mapping.madvise(mmap.MADV_RANDOM)  # After a failed read-ahead, the punch precedes the next fill.
os.write(2, b"r")
os.read(0, 1)
loaded_byte = mapping[-1]
mapping[-1] = 1
time.sleep(0.5)
mapping.flush()
os._exit(loaded_byte)
"""


@needs_root
@pytest.mark.parametrize(
    "size_bytes",
    [
        2 << 20,
        pytest.param(
            8 << 20,
            marks=pytest.mark.xfail(raises=pytest.fail.Exception, reason="bug 9: over 4 MiB"),
        ),
    ],
)
def test_store_to_an_unread_page_during_its_zeroing_is_kept(
    shared_cluster, directories, size_bytes
):
    (directories[0] / "file").write_bytes(b"." * size_bytes)
    command = [sys.executable, "-Ic", STORE_AFTER_LOAD_OF_ZERO]
    with (
        open(directories[1] / "file", "rb") as watcher,
        open(directories[0] / "file", "r+b", buffering=0) as file,
        subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=file, stderr=subprocess.PIPE
        ) as storer,
        ThreadPoolExecutor(1) as executor,
    ):
        storer.stderr.read(1)
        file.write(b".")
        thread_id = executor.submit(threading.get_native_id).result()
        # The woken punch then runs only after the store.
        os.sched_setscheduler(thread_id, os.SCHED_BATCH, os.sched_param(0))
        for pid in (thread_id, storer.pid):
            os.sched_setaffinity(pid, {min(os.sched_getaffinity(0))})
        with pause_node(shared_cluster, "mount-1"):  # The extension waits for this watcher.
            arguments = (FALLOC_FL_ZERO_RANGE, ctypes.c_long(0), ctypes.c_long(size_bytes + 1))
            zeroing = executor.submit(LIBC.fallocate, file.fileno(), *arguments)
            wait_until(
                lambda: "fuse_getxattr"
                not in (stack := Path(f"/proc/{thread_id}/stack").read_text())
                and "request_wait_answer" in stack
            )
            os.statvfs(directories[0])  # This request follows the FALLOCATE.
            storer.stdin.close()
            wait_until(lambda: "request" in Path(f"/proc/{storer.pid}/wchan").read_text())
        assert zeroing.result() == 0
        loaded_byte = storer.wait(TIMEOUT_SECONDS)
        assert loaded_byte in (0, ord("."))
        last_byte = os.pread(watcher.fileno(), 1, size_bytes - 1)
        assert last_byte in (b"\0", b"\1")
        # After a load of the previous content, the store may precede the zeroing.
        if loaded_byte == 0 and last_byte != b"\1":
            pytest.fail(f"the store is lost: {loaded_byte=} {last_byte=}")


@pytest.mark.parametrize("is_asynchronous", [False, True])
def test_write_from_absent_pages_waits_for_watchers_a_few_times(directories, is_asynchronous):
    def get_wait_count():
        return get_mount_status(directory)["probes"].get("client.resize_waits_for_watchers", 0)

    directory = directories[0]
    page_count = 512
    (directory / "file").touch()
    with (
        open(directories[1] / "file", "rb") as watcher,
        open(directory / "file", "r+b", buffering=0) as writer,
        mmap.mmap(-1, page_count * mmap.PAGESIZE, flags=mmap.MAP_PRIVATE) as buffer,
    ):
        with suppress(OSError):  # The kernel may lack huge pages.
            buffer.madvise(mmap.MADV_NOHUGEPAGE)
        start_count = get_wait_count()
        if is_asynchronous:
            data_type = ctypes.c_char * (len(buffer) - 1)
            submit_transfer(IOCB_CMD_PWRITE, writer.fileno(), data_type.from_buffer(buffer, 1), 0)
        else:
            writer.write(memoryview(buffer)[1:])
        assert fcntl.ioctl(watcher, termios.FIONREAD, bytes(4)) == struct.pack("i", len(buffer) - 1)
        assert 0 < get_wait_count() - start_count < page_count // 2
