"""After an expiry that lost nothing, a restricted mount gets EACCES from its open, unlinked file.

Trigger: a restricted mount has a world-readable file open. Another mount unlinks it, keeps it open,
and writes to it while the restricted mount is paused past its lease.
Expected: `fstat` succeeds or gives the documented ESTALE. --control uses a root-capable mount.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import get_outcome
from support.mounts import start_mount
from support.processes import require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer


def run_case():
    options = ["--servers=1", "--shards=1", "--mounts=1", "--edges=1", "--rtt=4ms", "--lease=3s"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        credential_options = ["--root"] if IS_CONTROL else ["--users=1000", "--groups=1000"]
        mount_path = start_mount(cluster, "workstation", credential_options)
        writer = os.open(cluster.get_path(0, "file"), os.O_CREAT | os.O_WRONLY, 0o644)
        os.write(writer, b"old")
        reader = os.open(f"{mount_path}/file", os.O_RDONLY)
        os.unlink(cluster.get_path(0, "file"))
        cluster.send_signal("workstation", signal.SIGSTOP)
        require_within(lambda: "expired at" in cluster.read_log("server-0"), 60, "the expiry")
        os.write(writer, b"new")
        cluster.send_signal("workstation", signal.SIGCONT)
        require_within(
            lambda: cluster.read_log("workstation").count("opened session_id=") > 1, 60, "a session"
        )
        outcome = get_outcome(os.fstat, reader)
        return make_outcome(outcome in ("ok", "ESTALE"), "ok or ESTALE", outcome)


run_reproducer(run_case)
