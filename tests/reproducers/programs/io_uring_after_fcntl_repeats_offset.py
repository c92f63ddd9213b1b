"""On Linux 6.1 and 6.12, io_uring repeats an offset once fcntl has set O_DIRECT.

Trigger: no fault, one process. It sets O_DIRECT on descriptors with O_WRONLY and O_RDWR | O_APPEND.
It writes at the descriptor's offset through io_uring and write, and reads through io_uring.
Expected: each call fails or has the result of ext4. Calls that repeat no offset succeed.
With --no-flag, fcntl sets no flag, which shows the same from Linux 6.13 on.
Control: fcntl sets no flag, and no call may fail.
"""

import fcntl
import mmap
import os
import sys

from support.files import BLOCK_BYTES, PAGE_BYTES, get_outcome, read_file, write_file
from support.io_uring import IORING_OP_WRITE, Ring
from support.runner import IS_CONTROL, run_on_mounts

CURRENT_OFFSET = -1
IOSQE_ASYNC = 16
MAY_REFUSE = "EPOCHFS_GUEST_KERNEL" in os.environ and not IS_CONTROL
DIRECT_FLAG = 0 if IS_CONTROL or "--no-flag" in sys.argv else os.O_DIRECT


def open_file(path, flags):
    descriptor = os.open(path, flags | os.O_CREAT)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | DIRECT_FLAG)
    return descriptor


def make_page(letter):
    page = mmap.mmap(-1, PAGE_BYTES)
    page[:] = letter * PAGE_BYTES
    return page


def write_page(descriptor, letter, offset=CURRENT_OFFSET, entry_flags=0):
    ring, page = Ring(4), make_page(letter)
    ring.submit_request(IORING_OP_WRITE, descriptor, page, offset, entry_flags)
    return ring.wait_for_result() == PAGE_BYTES


def write_without_flag(descriptor, letter):
    fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    return get_outcome(os.write, descriptor, make_page(letter)) == "ok"


SECOND_WRITES = {
    "io_uring": write_page,
    "worker": lambda descriptor, letter: write_page(descriptor, letter, entry_flags=IOSQE_ASYNC),
    "write": write_without_flag,
}


def check_writes(directory):
    for name, write_second_page in SECOND_WRITES.items():
        descriptor = open_file(f"{directory}/{name}", os.O_WRONLY)
        assert write_page(descriptor, b"a", entry_flags=IOSQE_ASYNC if name == "worker" else 0)
        is_written = write_second_page(descriptor, b"b")
        expected_letters = b"a" if MAY_REFUSE and not is_written else b"ab"
        yield name, read_file(f"{directory}/{name}")[::PAGE_BYTES] == expected_letters

    descriptor = open_file(f"{directory}/offsets", os.O_WRONLY)
    for _ in range(2):
        os.ftruncate(descriptor, 0)
        assert all(write_page(descriptor, b"a", index * PAGE_BYTES) for index in range(3))
    os.pwrite(descriptor, make_page(b"b"), 0)
    yield "offsets", read_file(f"{directory}/offsets")[::PAGE_BYTES] == b"baa"


def check_reads(directory):
    write_file(f"{directory}/log", b"a" * PAGE_BYTES + b"b" * PAGE_BYTES)
    descriptor = open_file(f"{directory}/log", os.O_RDWR | os.O_APPEND)
    ring, page = Ring(4), make_page(b".")
    result = ring.read_data(descriptor, mmap.mmap(-1, BLOCK_BYTES))
    yield "short read", result == 2 * PAGE_BYTES or (MAY_REFUSE and result < 0)
    for letter in (b"a", b"b"):
        result = ring.read_data(descriptor, page, CURRENT_OFFSET)
        yield f"read of {letter}", page[:1] == letter or (MAY_REFUSE and result < 0)
    yield "pread", os.preadv(descriptor, [page], PAGE_BYTES) == PAGE_BYTES and page[:1] == b"b"


def run_case(mount_paths):
    results = [*check_writes(mount_paths[0]), *check_reads(mount_paths[0])]
    return "wrong: []", f"wrong: {[name for name, is_correct in results if not is_correct]}"


run_on_mounts(run_case, ["--edges=0"])
