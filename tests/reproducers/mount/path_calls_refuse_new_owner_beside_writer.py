"""chmod by path, and unlink in a sticky directory, refuse the owner that another mount has set.

Trigger: no fault. Two processes on mount 1 keep writing a file. Mount 0 gives the file to user
1000, who then calls chmod or unlink on mount 1.
Expected: no EPERM.
Control: no writers.
"""

import contextlib
import os
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 20


def start_writer(path):
    process_id = os.fork()
    if process_id == 0:
        try:
            descriptor = os.open(path, os.O_WRONLY)
            while True:
                os.pwrite(descriptor, b"x", 0)
        finally:
            os._exit(0)
    return process_id


def is_refused(function, *arguments):
    os.seteuid(1000)
    try:
        function(*arguments)
        return False
    except PermissionError:
        return True
    finally:
        os.seteuid(0)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=1ms") as cluster:
        os.mkdir(cluster.get_path(0, "sticky"))
        os.chmod(cluster.get_path(0, "sticky"), 0o1777)
        source_path, path = cluster.get_path(0, "file"), cluster.get_path(1, "sticky/link")
        write_file(source_path, b"x")
        writer_ids = [
            start_writer(cluster.get_path(1, "file")) for _ in range(0 if IS_CONTROL else 2)
        ]
        refusal_counts = {"chmod": 0, "unlink": 0}
        try:
            for function, arguments in [(os.chmod, [0o600]), (os.unlink, [])] * ROUND_COUNT:
                with contextlib.suppress(FileExistsError):
                    os.link(source_path, cluster.get_path(0, "sticky/link"))
                os.chown(source_path, 0, -1)
                os.close(os.open(path, os.O_RDONLY))
                os.chown(source_path, 1000, -1)
                time.sleep(0.03)
                refusal_counts[function.__name__] += is_refused(function, path, *arguments)
        finally:
            for process_id in writer_ids:
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)
        return {"chmod": 0, "unlink": 0}, refusal_counts


run_reproducer(run_case)
