"""In a chroot, data that `read` has put into a shared mapping is lost, although fsync succeeds.

Trigger: no fault. A process whose root is a directory of the mount reads its O_RDWR input into a
shared mapping of its output. Another mount reads one byte of the output meanwhile. The mountinfo of
that process does not list the mount.
Expected: after msync, fsync and close, the output equals the input.
Control: the process does not call chroot.
"""

import mmap
import os

from support.cluster import start_cluster
from support.files import MIB, PAGE_BYTES, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 4 * MIB
MAX_ROUND_COUNT = 10


def copy_input(directory):
    os.chdir(directory)
    if not IS_CONTROL:
        os.chroot(".")
    with open("input", "r+b", buffering=0) as source, open("output", "r+b") as output:
        output.truncate(SIZE_BYTES)
        with mmap.mmap(output.fileno(), SIZE_BYTES) as mapping:
            assert source.readinto(mapping) == SIZE_BYTES
            mapping.flush()
        os.fsync(output.fileno())


def count_lost_pages(cluster, name):
    content = os.urandom(SIZE_BYTES)
    directory = cluster.get_path(1, name)
    os.mkdir(directory)
    write_file(f"{directory}/input", content)
    write_file(f"{directory}/output", b"")
    cluster.flush_mount(1)
    caller_id = cluster.start_caller(copy_input, cluster.get_path(0, name))
    while (exit_code := cluster.wait_for_caller(caller_id, 0.005)) is None:
        with open(f"{directory}/output", "rb", buffering=0) as file:
            file.read(1)
    assert exit_code == 0
    saved = read_file(f"{directory}/output")
    return sum(
        saved[offset : offset + PAGE_BYTES] != content[offset : offset + PAGE_BYTES]
        for offset in range(0, SIZE_BYTES, PAGE_BYTES)
    )


def run_case():
    with start_cluster("--servers=1") as cluster:
        for index in range(MAX_ROUND_COUNT):
            if lost_count := count_lost_pages(cluster, f"root-{index}"):
                break
        return "0 lost pages", f"{lost_count} lost pages"


run_reproducer(run_case)
