"""User 65534 (nobody) opens a 0600 file after another mount's chown to root has returned.

Trigger: no fault. The file has mode 0600 and owner 65534, and a root process on mount 1 keeps
writing its second block. Mount 0 calls chown(0) and then writes a secret at offset 0. User 65534
then opens and reads the file on mount 1.
Expected: EACCES in every round.
Control: the former owner is user 65533.
"""

import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

USER_ID = 65533 if IS_CONTROL else 65534
ROUND_COUNT = 40


def start_writer(path):
    process_id = os.fork()
    if process_id == 0:
        try:
            descriptor = os.open(path, os.O_WRONLY)
            while True:
                os.pwrite(descriptor, b"x", 65536)
        finally:
            os._exit(0)
    return process_id


def read_as_user(path):
    os.seteuid(USER_ID)
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except PermissionError:
        return None
    else:
        content = os.read(descriptor, 6)
        os.close(descriptor)
        return content
    finally:
        os.seteuid(0)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms") as cluster:
        paths = [cluster.get_path(index, "file") for index in (0, 1)]
        write_file(paths[0], bytes(65537))
        os.chmod(paths[0], 0o600)
        descriptor = os.open(paths[0], os.O_WRONLY)
        writer_ids = [start_writer(paths[1]) for _ in range(2)]
        exposure_count = 0
        try:
            for _ in range(ROUND_COUNT):
                os.pwrite(descriptor, b"public", 0)
                os.chown(paths[0], USER_ID, -1)
                while read_as_user(paths[1]) is None:
                    time.sleep(0.01)
                os.chown(paths[0], 0, -1)
                os.pwrite(descriptor, b"secret", 0)
                exposure_count += read_as_user(paths[1]) == b"secret"
        finally:
            for process_id in writer_ids:
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)
            os.close(descriptor)
        return {"exposure_count": 0}, {"exposure_count": exposure_count}


run_reproducer(run_case)
