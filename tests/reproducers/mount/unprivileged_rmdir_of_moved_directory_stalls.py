"""On an unprivileged mount, a mutation of a directory that another mount has moved stalls for 19 s.

Trigger: one sequential, traceable process; no fault. Mount 0 moves a directory to another parent.
Mount 1 then calls rmdir or rename on the new path.
Expected: each call takes less than 10 s.
Control: the daemons have root.
"""

import contextlib
import os
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer

ROUND_COUNT = 400


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=1ms", "-o", "busy_poll=0") as cluster:
        for index in range(ROUND_COUNT):
            writer_root, root = (
                cluster.get_path(mount_index, str(index)) for mount_index in (0, 1)
            )
            os.makedirs(f"{writer_root}/old/directory/child")
            os.stat(f"{root}/old/directory/child")
            os.rename(f"{writer_root}/old/directory", f"{writer_root}/directory")
            start_time = time.monotonic()
            if index % 2 == 0:
                with contextlib.suppress(OSError):  # ENOTEMPTY
                    os.rmdir(f"{root}/directory")
            else:
                os.rename(f"{root}/directory", f"{root}/renamed")
            if (duration := time.monotonic() - start_time) > 10:
                return "no stall", f"a stall of {duration:.0f} s in round {index}"
        return "no stall", "no stall"


if not IS_CONTROL:
    run_reproducer(run_case, is_unprivileged=True)
