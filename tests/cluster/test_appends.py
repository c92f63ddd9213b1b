"""Appends whose descriptor was not opened with O_APPEND, and writes that override that flag."""

import errno
import fcntl
import mmap
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_SECONDS
from posix_support import KERNEL_RELEASE

RWF_NOAPPEND = 0x20
RECORD_COUNT = 20


def append_after_fcntl(file, record):
    fcntl.fcntl(file, fcntl.F_SETFL, os.O_APPEND)
    return file.write(record)


def append_with_call_flag(file, record):
    return os.pwritev(file.fileno(), [record], 0, os.RWF_APPEND)


def append_many_buffers(file, record):
    """Each buffer counts as a page, of which a request has at most 256."""
    buffer_bytes = len(record) // 1000 + 1
    offsets = range(0, len(record), buffer_bytes)
    buffers = [record[offset : offset + buffer_bytes] for offset in offsets]
    return os.pwritev(file.fileno(), buffers, 0, os.RWF_APPEND)


# A record of half a page can end at a page boundary, like the first part of a longer one.
@pytest.mark.parametrize("record_bytes", [mmap.PAGESIZE // 2, 3000, 10_000, 3 << 20])
@pytest.mark.parametrize(
    ("access_mode", "append_record"),
    [
        (os.O_RDWR, append_after_fcntl),
        (os.O_RDWR, append_with_call_flag),
        (os.O_WRONLY, append_after_fcntl),
        (os.O_WRONLY, append_with_call_flag),
        (os.O_WRONLY, append_many_buffers),
    ],
)
def test_records_of_two_mounts_stay_whole(directories, access_mode, append_record, record_bytes):
    records = [bytes([1 + index]) * record_bytes for index in range(2 * RECORD_COUNT)]

    def append_records(mount_index):
        descriptor = os.open(directories[mount_index] / "log", access_mode)
        with open(descriptor, "wb", buffering=0) as file:
            for record in records[mount_index::2]:
                assert append_record(file, record) == record_bytes
                (directories[1 - mount_index] / "log").stat()  # Recalls the lease.

    (directories[0] / "log").touch()
    with ThreadPoolExecutor(2) as pool:
        list(pool.map(append_records, range(2)))
    for directory in directories:
        content = (directory / "log").read_bytes()
        offsets = range(0, len(content), record_bytes)
        values = [sorted(set(content[offset : offset + record_bytes])) for offset in offsets]
        assert sorted(values) == [[record[0]] for record in records]
        assert len(content) == len(records) * record_bytes


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_only_the_call_flag_appends_at_an_outdated_size(directories, access_mode):
    (directories[0] / "file").write_bytes(b"..")
    with open(os.open(directories[1] / "file", access_mode), "wb", buffering=0) as file:
        (directories[0] / "file").write_bytes(b"........")
        append_with_call_flag(file, b"A")
        append_with_call_flag(file, b"B")
        os.pwrite(file.fileno(), b"C", 4)
    assert (directories[0] / "file").read_bytes() == b"....C...AB"


@pytest.mark.skipif(KERNEL_RELEASE < (6, 9), reason="the kernel has no RWF_NOAPPEND")
def test_write_that_overrides_the_append_flag_may_start_at_any_offset(directories):
    (directories[0] / "file").write_bytes(b"..")
    with open(directories[1] / "file", "ab", buffering=0) as file:
        (directories[0] / "file").write_bytes(b"......")
        for offset in (2, 4, 7):
            os.pwritev(file.fileno(), [b"A"], offset, RWF_NOAPPEND)
        file.write(b"B")
    assert (directories[0] / "file").read_bytes() == b"..A.A.\0AB"


# Calls pwritev2 on descriptor 1 with the byte "A" and RWF_APPEND.
I386_APPENDER = """
.globl _start
_start: mov $379, %eax; mov $1, %ebx; mov $vector, %ecx; mov $1, %edx
        xor %esi, %esi; xor %edi, %edi; mov $0x10, %ebp; int $0x80
        mov $1, %eax; xor %ebx, %ebx; int $0x80
vector: .long record, 1
record: .ascii "A"
"""


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="the program is for i386")
def test_the_call_flag_of_a_32_bit_program_appends_at_an_outdated_size(directories, tmp_path):
    command = ["cc", "-m32", "-nostdlib", "-static", "-xassembler", "-", "-o", tmp_path / "append"]
    subprocess.run(command, input=I386_APPENDER, text=True, check=True)
    (directories[0] / "file").write_bytes(b"..")
    with open(os.open(directories[1] / "file", os.O_WRONLY), "wb") as file:
        (directories[0] / "file").write_bytes(b"....")
        try:
            subprocess.run([tmp_path / "append"], stdout=file, check=True)
        except OSError as error:
            if error.errno != errno.ENOEXEC:
                raise
            pytest.skip("the kernel runs no 32-bit programs")
    assert (directories[0] / "file").read_bytes() == b"....A"


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_series_of_small_writes_does_not_starve_a_reader(directories, access_mode):
    (directories[0] / "log").write_bytes(b".")
    script = "import os\nwhile True: os.write(1, b'.' * 100)"
    with (
        open(os.open(directories[0] / "log", access_mode), "wb", buffering=0) as output,
        open(directories[1] / "log", "rb", buffering=0) as file,
        ThreadPoolExecutor(1) as pool,
        subprocess.Popen([sys.executable, "-Ic", script], stdout=output) as writer,
    ):

        def read_until_sizes_differ():
            sizes = set()
            while len(sizes) < RECORD_COUNT:
                sizes.add(os.fstat(file.fileno()).st_size)
                assert os.pread(file.fileno(), 1, 0) == b"."
                assert writer.poll() is None

        try:
            pool.submit(read_until_sizes_differ).result(TIMEOUT_SECONDS)
        finally:
            writer.kill()


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_direct_descriptor_writes_through_the_page_cache_after_fcntl(directories, flags):
    """As dd does for a last block that is incomplete."""
    block = mmap.mmap(-1, mmap.PAGESIZE)
    descriptor = os.open(directories[0] / "file", os.O_WRONLY | os.O_CREAT | os.O_DIRECT | flags)
    with open(descriptor, "wb", buffering=0) as file:
        file.write(block)
        fcntl.fcntl(file, fcntl.F_SETFL, flags)
        file.write(b"tail")
        with open(directories[1] / "file", "r+b") as remote_file:
            assert remote_file.read() == block[:] + b"tail"
            os.pwrite(remote_file.fileno(), b"T", len(block))
        file.write(b"!")
    for directory in directories:
        assert (directory / "file").read_bytes() == block[:] + b"Tail!"
