"""A user reads a secret from root's 0600 file, after another mount's chmod has returned.

Trigger: no fault. The daemon of mount 1 lacks CAP_DAC_READ_SEARCH, as in a container, so it has no
file handles. Two root processes there keep writing a 0644 file. Mount 0 runs chmod 600, and root
then writes a secret. User 1000 opens and reads the file.
Expected: EACCES in every round.
With --control, the daemon keeps that capability.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 15


def start_writer(path):
    descriptor = os.open(path, os.O_WRONLY)
    process_id = os.fork()
    if process_id == 0:
        try:
            while True:
                os.pwrite(descriptor, b"x", 0)
        finally:
            os._exit(0)
    os.close(descriptor)
    return process_id


def run_round(cluster, reader, name):
    path = cluster.get_path(1, name)
    write_file(path, b"x")
    writer_ids = [start_writer(path) for _ in range(2)]
    try:
        os.chmod(cluster.get_path(0, name), 0o600)
        write_file(cluster.get_path(0, name), b"secret", "ab")
        time.sleep(0.03)
        return reader.run_call(read_file, path) == b"xsecret"
    finally:
        for process_id in writer_ids:
            os.kill(process_id, signal.SIGKILL)
            os.waitpid(process_id, 0)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=1ms") as cluster:
        if not IS_CONTROL:
            cluster.command_lines["mount-1"][:0] = ["setpriv", "--bounding-set=-dac_read_search"]
            cluster.restart_node("mount-1")
        reader = cluster.start_user_process(1000)
        exposure_count = sum(run_round(cluster, reader, index) for index in range(ROUND_COUNT))
        return {"exposure_count": 0}, {"exposure_count": exposure_count}


run_reproducer(run_case)
