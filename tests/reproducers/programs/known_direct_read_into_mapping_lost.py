"""Data that `read` has put into a shared mapping is lost, although msync succeeds.

Trigger: a program opens its input with mode "a+", without O_DIRECT, and reads it into a shared
mapping of its output. Another mount reads one byte of the output meanwhile.
Expected: after msync, fsync and close, the output equals the input.
Control: the input is opened with mode "r".
"""

import mmap
import os
import threading

from support.files import MIB, PAGE_BYTES, read_file, write_file
from support.processes import flush_mount
from support.runner import IS_CONTROL, run_on_mounts

SIZE_BYTES = 4 * MIB
MAX_ROUND_COUNT = 40


def poll_output(path, is_finished):
    while not is_finished.wait(0.005):
        with open(path, "rb", buffering=0) as file:
            file.read(1)


def count_lost_pages(mounts, name, input_mode):
    content = os.urandom(SIZE_BYTES)
    write_file(f"{mounts[1]}/{name}.input", content)
    flush_mount(mounts[1])
    is_finished = threading.Event()
    observer = threading.Thread(target=poll_output, args=(f"{mounts[1]}/{name}", is_finished))
    with (
        open(f"{mounts[0]}/{name}.input", input_mode, buffering=0) as source,
        open(f"{mounts[0]}/{name}", "w+b") as output,
    ):
        output.truncate(SIZE_BYTES)
        source.seek(0)
        observer.start()
        with mmap.mmap(output.fileno(), SIZE_BYTES) as mapping:
            if (read_bytes := source.readinto(mapping)) != SIZE_BYTES:
                raise RuntimeError(f"read_bytes={read_bytes} is less than {SIZE_BYTES}")
            mapping.flush()
        os.fsync(output.fileno())
    is_finished.set()
    observer.join()
    saved = read_file(f"{mounts[1]}/{name}")
    return sum(
        saved[offset : offset + PAGE_BYTES] != content[offset : offset + PAGE_BYTES]
        for offset in range(0, SIZE_BYTES, PAGE_BYTES)
    )


def run_case(mounts):
    for index in range(MAX_ROUND_COUNT):
        if lost_count := count_lost_pages(mounts, f"output-{index}", "rb" if IS_CONTROL else "a+b"):
            break
    return "0 lost pages", f"{lost_count} lost pages"


run_on_mounts(run_case)
