"""On an unprivileged mount, a process in long system calls elsewhere blocks a recall.

Trigger: a program lists a directory of mount 1, and then alternates fallocate and ftruncate of a 1
GiB memfd without using the mount. Mount 0 then writes a file in another directory, which mount 1
has read. There is no fault. The daemons have no root; they may trace their callers.
Expected: that write returns within 8 s, and mount 1 keeps its session.
Control: the daemons run as root.
"""

import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import run_command
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 6
MAX_WRITE_SECONDS = 8
PROGRAM_SOURCE = """
#include <dirent.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

int main(int, char** arguments) {
  readdir(opendir(arguments[1]));
  alarm(60);
  const int descriptor = memfd_create("buffer", 0);
  while (fallocate(descriptor, 0, 0, 1 << 30) == 0 && ftruncate(descriptor, 0) == 0) {
  }
}
"""


def measure_write(cluster, program_path, index):
    write_file(cluster.get_path(0, f"shared/{index}"), b"old")
    cluster.flush_mount(0)
    read_file(cluster.get_path(1, f"shared/{index}"))
    write_file(cluster.get_path(1, f"listed/{index}"), b"")
    process = cluster.start_process(program_path, cluster.get_path(1, "listed"))
    time.sleep(1)
    start_time = time.monotonic()
    write_file(cluster.get_path(0, f"shared/{index}"), b"new")
    process.kill()
    return time.monotonic() - start_time


def run_case():
    with start_cluster("--servers=1", "--edges=0", "-o", "busy_poll=0") as cluster:
        program_path = cluster.work_directory / "allocate"
        run_command("c++", "-O1", "-x", "c++", "-o", program_path, "-", input=PROGRAM_SOURCE)
        os.mkdir(cluster.get_path(0, "shared"))
        os.mkdir(cluster.get_path(1, "listed"))
        for index in range(ROUND_COUNT):
            seconds = measure_write(cluster, program_path, index)
            print(f"the write on mount 0 took {seconds:.1f} s")
            if seconds > MAX_WRITE_SECONDS:
                break
        time.sleep(3)
        return (
            {"is_blocked": False, "session_count": 1},
            {"is_blocked": seconds > MAX_WRITE_SECONDS, "session_count": cluster.count_sessions(1)},
        )


run_reproducer(run_case, is_unprivileged=not IS_CONTROL)
