"""`suspend --keep-session`, which the network hook runs, does not flush a daemon of release 0.4.0.

Trigger: the package is upgraded, and the old daemon still runs with an uncommitted change.
Expected: the command succeeds, the change is committed, and the daemon keeps its session.
Control: the daemon is of this release.
"""

import os

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY_0_4_0, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    binary = EPOCHFS if IS_CONTROL else RELEASED_BINARY_0_4_0
    with start_cluster("--servers=1", "--mounts=1", "-o", "fold_time=1h", binary=binary) as cluster:
        os.mkdir(cluster.get_path(0, "directory"))
        session_id = cluster.get_status(0)["session"]["session_id"]
        result = run_epochfs("suspend", "--keep-session", cluster.get_path(0), check=False)
        status = cluster.get_status(0)
        backlog = status["backlog"]
        uncommitted_count = backlog["accepted_sequence"] - backlog["committed_sequence"]
        has_session = status["session"]["session_id"] == session_id
        return (0, 0, True), (result.returncode, uncommitted_count, has_session)


run_reproducer(run_case)
