"""While one process waits for a lock, the daemon's memory grows with each new process or thread.

Trigger: no fault. On mount 1, a process waits in flock, like a standby service. Mount 0 runs one
chmod -R on a path of 12 directories that mount 1 has used. 25 s later, up to 300,000 short-lived
threads on mount 1 each open and close one file beneath them, at most 8 at a time.
Expected: the peak resident size of the daemon stays within memory_limit=64MiB.
Control: no process waits for the lock.
"""

import fcntl
import os
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import read_status_field, run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 64
DIRECTORY = "/".join(f"level-{index}" for index in range(12))
PROCESS_COUNT = 8
THREADS_PER_PROCESS = 2500
ROUND_COUNT = 15
SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>
void* open_file(void* path) { if (close(open(path, O_RDONLY)) != 0) exit(1); return 0; }
int main(int argc, char** argv) {
  for (int count = atoi(argv[2]); count > 0; --count) {
    pthread_t thread;
    if (pthread_create(&thread, 0, open_file, argv[1]) || pthread_join(thread, 0)) return 1;
  }
}
"""


def lock_file(path):
    fcntl.flock(os.open(path, os.O_RDONLY | os.O_CREAT), fcntl.LOCK_EX)


def run_case():
    options = f"busy_poll=0,memory_limit={LIMIT_MIB}MiB"
    with start_cluster("--servers=1", "--rtt=1ms", "-o", options) as cluster:
        program = cluster.work_directory / "open_in_threads"
        run_command("gcc", "-pthread", "-o", program, "-xc", "-", input=SOURCE)
        os.makedirs(cluster.get_path(0, DIRECTORY))
        write_file(cluster.get_path(0, f"{DIRECTORY}/file"), b"content")
        path = cluster.get_path(1, f"{DIRECTORY}/file")
        lock_file(cluster.get_path(1, "lock"))
        if not IS_CONTROL:
            cluster.start_caller(lock_file, cluster.get_path(1, "lock"))
        read_file(path)
        run_command("chmod", "-R", "g+w", cluster.get_path(0, "level-0"))
        for _ in range(25):
            read_file(path)
            time.sleep(1)

        for round_index in range(ROUND_COUNT):
            processes = [
                cluster.start_process(program, path, THREADS_PER_PROCESS)
                for _ in range(PROCESS_COUNT)
            ]
            assert not any(process.wait() for process in processes)
            peak_mib = read_status_field(cluster.pids["mount-1"], "VmHWM") / 1024
            if peak_mib > LIMIT_MIB:
                break
        thread_count = (round_index + 1) * PROCESS_COUNT * THREADS_PER_PROCESS
        return make_outcome(
            peak_mib <= LIMIT_MIB,
            f"at most {LIMIT_MIB} MiB",
            f"{peak_mib:.0f} MiB after {thread_count} threads",
        )


run_reproducer(run_case)
