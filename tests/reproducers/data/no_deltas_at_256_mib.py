"""A mount with memory_limit=256MiB sends no deltas.


Trigger: write and flush three equal files of 3 MiB with memory_limit=256MiB. The control uses
512MiB.

Expected: wan.omitted_bytes is above 0.
"""

import os
import time

from support.cluster import start_cluster
from support.files import MIB, write_file
from support.runner import IS_CONTROL, Outcome, run_reproducer


def run_case():
    memory_limit = "512MiB" if IS_CONTROL else "256MiB"
    with start_cluster(
        "--servers=1", "--rtt=2ms", "-o", f"memory_limit={memory_limit}", "-o", "busy_poll=0"
    ) as cluster:
        time.sleep(6)  # A renewal delivers the secret of the base keys.
        content = os.urandom(3 * MIB)
        for index in range(3):
            write_file(cluster.get_path(0, f"copy-{index}"), content)
            cluster.flush_mount(0)
            time.sleep(1)
        omitted_bytes = cluster.get_status(0)["wan"]["omitted_bytes"]
    return Outcome(
        omitted_bytes > 0,
        f"expected omitted_bytes > 0 with memory_limit={memory_limit}; got {omitted_bytes}",
    )


run_reproducer(run_case)
