"""A hung disk under the state directory stops the whole daemon at a large write-back.

Trigger: writes to the file system of the state directory block for 15 s (fsfreeze). Meanwhile a
process on mount 0 calls msync for 48 MiB of stores, which exceed what the memory limit admits at
once. The network and the servers are healthy.
Expected: `epochfs status` answers, the session survives, and msync succeeds.
Control: the data is written with write and fsync, under the same fault.
"""

import mmap
import os
import time

from support.cluster import start_cluster
from support.disks import freeze_disk, move_node_to_own_disk
from support.files import MIB
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 48 * MIB
FREEZE_SECONDS = 15


def save_file(path):
    """Returns an errno value, or 0."""
    try:
        with open(path, "w+b") as file:
            if IS_CONTROL:
                file.write(os.urandom(FILE_BYTES))
                os.fsync(file)
            else:
                file.truncate(FILE_BYTES)
                mapping = mmap.mmap(file.fileno(), 0)
                mapping[:] = os.urandom(FILE_BYTES)
                mapping.flush()
    except OSError as error:
        return error.errno
    return 0


def run_case():
    with start_cluster(
        "--servers=1",
        "--mounts=1",
        "--lease=5s",
        "--bandwidth=100Mbit",
        "-o",
        "busy_poll=0,memory_limit=64MiB",
    ) as cluster:
        state_directory = move_node_to_own_disk(cluster, "mount-0")
        session_count = cluster.count_sessions(0)
        freeze_disk(cluster, state_directory)
        caller_id = cluster.start_caller(save_file, cluster.get_path(0, "file"))
        time.sleep(FREEZE_SECONDS)
        command = f"{EPOCHFS} status {cluster.get_path(0)} >/dev/null && echo answered"
        status = cluster.run_shell(command, 3)
        run_command("fsfreeze", "--unfreeze", state_directory)
        error_number = cluster.wait_for_caller(caller_id, 60)
        time.sleep(2)
        message = "status={}, errno={}, new_session_count={}"
        return message.format("answered", 0, 0), message.format(
            status, error_number, cluster.count_sessions(0) - session_count
        )


run_reproducer(run_case)
