"""A restarted `unmount-hook` keeps a copy of the daemon's memory.

Trigger: the daemon has cached 128 MiB, and the process `unmount-hook` is killed.
Expected: the new process has less than 32 MiB of anonymous memory.
Control: the process is not killed.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import write_file
from support.processes import list_child_ids, read_status_field, require_within
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_KIB = 32 * 1024


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms"
    ) as cluster:
        daemon_id = cluster.pids["mount-0"]
        write_file(cluster.get_path(0, "file"), os.urandom(128 << 20))
        print(f"the daemon has {read_status_field(daemon_id, 'RssAnon')} KiB")
        (hook_id,) = list_child_ids(daemon_id, "unmount-hook")
        if not IS_CONTROL:
            os.kill(hook_id, signal.SIGKILL)
            require_within(lambda: "is_restarted=true" in cluster.read_log("mount-0"), 60)
            (hook_id,) = {*list_child_ids(daemon_id, "unmount-hook")} - {hook_id}
        size_kib = read_status_field(hook_id, "RssAnon")
        return make_outcome(size_kib < LIMIT_KIB, f"under {LIMIT_KIB} KiB", f"{size_kib} KiB")


run_reproducer(run_case)
