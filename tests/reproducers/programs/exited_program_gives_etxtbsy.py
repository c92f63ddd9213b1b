"""A program that has exited on one mount still causes ETXTBSY on another.

Trigger: no fault. Mount 0 runs an uncached program that reads the start of a large constant array,
and exits while read-ahead is in flight. After waitpid, mount 1 opens the file for writing, as cp
does. The link has 40 ms and 20 Mbit/s.
Expected: each open succeeds.
Control: the open follows 2 s after the exit.
"""

import os
import shutil
import time

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

PROGRAM_COUNT = 6
SOURCE = r"""
asm(".section .rodata\n table: .incbin \"table\"\n .text");
extern const volatile char table[];
int main() { for (int offset = 0; offset < READ_BYTES; offset += 4096) table[offset]; }
"""


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--bandwidth=20Mbit", "-o", "busy_poll=0"
    ) as cluster:
        os.chdir(cluster.work_directory)
        names = [f"{index}/program-{index}" for index in range(PROGRAM_COUNT)]
        for index, name in enumerate(names):
            write_file("table", os.urandom(3 * MIB))
            run_command("gcc", f"-DREAD_BYTES={(index + 1) * 150_000}", "-xc", "-", input=SOURCE)
            os.mkdir(cluster.get_path(1, index))
            shutil.copy("a.out", cluster.get_path(1, name))
        cluster.flush_mount(1)
        outcomes = []
        for name in names:
            run_command(cluster.get_path(0, name))
            time.sleep(2 if IS_CONTROL else 0)
            outcomes.append(get_outcome(write_file, cluster.get_path(1, name), b"", "ab"))
            time.sleep(1)
        return ["ok"] * PROGRAM_COUNT, outcomes


run_reproducer(run_case)
