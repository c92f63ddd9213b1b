"""After another mount's chmod, an unprivileged `open_requests=off` mount cannot open the file.

Trigger: no fault. The daemon has no root and may not trace its callers. One process polls a file
with stat. Mount 0 shortens the file and changes its mode from 0644 to 0755, once.
Expected: ten reads during the next 2 s succeed.
Control: no chmod.
"""

import contextlib
import errno
import os
import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.mounts import add_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing


def start_poller(path):
    process_id = os.fork()
    if process_id == 0:
        try:
            while True:
                with contextlib.suppress(OSError):
                    os.stat(path)
                time.sleep(0.0005)
        finally:
            os._exit(0)
    return process_id


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=2ms") as cluster:
        add_mount(cluster, f"{cluster.directory}/sources", "ro,open_requests=off")
        forbid_tracing()
        source_path, path = cluster.get_path(0, "file"), f"{cluster.directory}/sources/file"
        write_file(source_path, b"content")
        read_file(path)
        poller_id = start_poller(path)
        errors = []
        try:
            time.sleep(0.1)
            write_file(source_path, b"new")
            if not IS_CONTROL:
                os.chmod(source_path, 0o755)
            for _ in range(10):
                time.sleep(0.2)
                try:
                    read_file(path)
                except OSError as error:
                    errors.append(errno.errorcode[error.errno])
        finally:
            os.kill(poller_id, signal.SIGKILL)
            os.waitpid(poller_id, 0)
        return [], errors


run_reproducer(run_case, is_unprivileged=True)
