"""A mount accepts an existing state directory of mode 0755 and leaves it so.

Trigger: the operator creates the state directory with `mkdir` before the first mount.
Expected: the directory has mode 0700 afterwards, or the mount refuses it.
With --control, the mount creates the directory.
"""

import os

from support.cluster import start_cluster
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        state_path = f"{cluster.directory}/data/workstation"
        if not IS_CONTROL:
            os.mkdir(state_path, 0o755)
        try:
            start_mount(cluster, "workstation")
        except RuntimeError as error:
            if IS_CONTROL or state_path not in str(error):
                raise
            return "a refusal", "a refusal"
        return "mode=40700", f"mode={os.stat(state_path).st_mode:o}"


run_reproducer(run_case)
