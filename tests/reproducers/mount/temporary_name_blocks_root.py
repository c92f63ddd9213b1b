"""On an unprivileged mount, a rename or link in the root blocks while another mount resizes a file.

Trigger: no fault. The daemon has no root and may not trace its callers. Mount 0 keeps shrinking and
extending a file that is open on mount 1, where another process renames or links it.
Expected: that process completes its calls during the resizes.
Control: the daemon may trace its callers.
"""

import os
import time

from support.cluster import start_cluster
from support.files import write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing

CALL_COUNT = 40
TIMEOUT_SECONDS = 60


def repeat_call(call, call_count):
    for _ in range(call_count):
        call()
        time.sleep(0.001)


def run_case():
    with start_cluster("--servers=1", "--rtt=2ms") as cluster:
        if not IS_CONTROL:
            forbid_tracing()
        write_file(cluster.get_path(0, "file"), b"a" * 20000)
        os.link(cluster.get_path(0, "file"), cluster.get_path(0, "source"))
        write_descriptor = os.open(cluster.get_path(0, "file"), os.O_WRONLY)
        os.chdir(cluster.get_path(1))
        os.open("file", os.O_RDONLY)

        def resize_file():
            os.ftruncate(write_descriptor, 100)
            os.pwrite(write_descriptor, b"a" * 20000, 0)

        def rename_file():
            os.rename("source", "target")
            os.rename("target", "source")

        def link_file():
            os.link("file", "link")
            os.unlink("link")

        cluster.start_caller(repeat_call, resize_file, 10**9)
        return [0, 0], [
            cluster.wait_for_caller(
                cluster.start_caller(repeat_call, call, CALL_COUNT), TIMEOUT_SECONDS
            )
            for call in (rename_file, link_file)
        ]


run_reproducer(run_case, is_unprivileged=True)
