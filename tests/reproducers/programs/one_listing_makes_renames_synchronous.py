"""After one ls on another mount, each rename of a directory takes 15 round trips, and each chown 9.

Trigger: another mount has listed the directory once. No process there uses it any more.
Expected: after the first recall, renames and chowns are local.
Control: no other mount has listed it.
With --absent-name that mount has also looked up an absent name in the directory.
"""

import os
import sys
import time

from support.cluster import start_cluster
from support.processes import run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer


RTT_SECONDS = 0.04
CALL_COUNT = 10


def measure_round_trips(call):
    call(0)
    start_time = time.monotonic()
    for index in range(1, CALL_COUNT + 1):
        call(index)
    return round((time.monotonic() - start_time) / CALL_COUNT / RTT_SECONDS, 1)


def run_case():
    with start_cluster("--servers=1", "--rtt=40ms") as cluster:
        parent = cluster.get_path(0, "tree")
        os.makedirs(f"{parent}/0")
        if not IS_CONTROL:
            run_command("ls", "-l", cluster.get_path(1, "tree"))
            if "--absent-name" in sys.argv:
                assert not os.path.exists(cluster.get_path(1, "tree/0/absent"))
        actual = {
            "chown": measure_round_trips(lambda index: os.chown(f"{parent}/0", index + 1, -1)),
            "rename": measure_round_trips(
                lambda index: os.rename(f"{parent}/{index}", f"{parent}/{index + 1}")
            ),
        }
        return make_outcome(max(actual.values()) < 1, "less than 1 round trip per call", actual)


run_reproducer(run_case)
