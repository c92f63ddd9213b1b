"""The core file of a process that a signal ends during a write is empty.

Trigger: the process has its working directory on the mount, and receives SIGABRT while it writes to
a full pipe. The kernel's core_pattern must be a relative path, as by default.
Expected: the core file is an ELF file, as on ext4.
Control: the process receives the signal while it reads from an empty pipe.
"""

import os
import resource
import signal
from pathlib import Path

from support.cluster import start_cluster
from support.processes import read_kernel_stack, require_within
from support.runner import IS_CONTROL, run_reproducer


def block_on_pipe(directory):
    os.chdir(directory)
    resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    read_descriptor, write_descriptor = os.pipe()
    while not IS_CONTROL:
        os.write(write_descriptor, bytes(4096))
    os.read(read_descriptor, 1)


def run_case():
    core_pattern = Path("/proc/sys/kernel/core_pattern").read_text()
    assert core_pattern.startswith("core"), f"{core_pattern=} is not in the working directory"
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        process_id = cluster.start_caller(block_on_pipe, cluster.get_path(0))
        require_within(lambda: "pipe_" in read_kernel_stack(process_id), 30, "the blocked call")
        os.kill(process_id, signal.SIGABRT)
        assert cluster.wait_for_caller(process_id, 60) == -signal.SIGABRT
        core_paths = cluster.get_mount_path(0).glob("core*")
        return [b"\x7fELF"], [path.read_bytes()[:4] for path in core_paths]


run_reproducer(run_case)
