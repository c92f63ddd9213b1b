"""Beneath ancestors with over 32 MiB of extended attributes in total, each change from another
mount fails with E2BIG, so that mount can neither use nor remove the directories.

Trigger: no fault. 270 nested directories have 130,000 bytes of `user.*` values each, which is
within the documented limit of 128 KiB per object.
Expected: `mkdir` and `unlink` in the last directory succeed. --control uses 240 directories.
"""

import os

from support.cluster import start_cluster
from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        name = "."
        for _ in range(240 if IS_CONTROL else 270):
            name += "/d"
            os.mkdir(path := cluster.get_path(0, name))
            for attribute_name in ("user.first", "user.second"):
                os.setxattr(path, attribute_name, bytes(65000))
        write_file(f"{path}/file", b"data")
        path = cluster.get_path(1, name)
        outcomes = get_outcome(os.mkdir, f"{path}/new"), get_outcome(os.unlink, f"{path}/file")
        return ("ok", "ok"), outcomes


run_reproducer(run_case)
