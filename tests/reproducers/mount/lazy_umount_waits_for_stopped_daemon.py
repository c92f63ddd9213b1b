"""`umount -l` waits for a stopped daemon, although it does not remove the last mount.

Trigger: an unrelated process has its own mount namespace, and the daemon gets SIGSTOP.
Expected: `umount -l` returns within 5 s.
Control: the daemon is not stopped.
"""

import signal

from harness import is_daemon_stopped
from support.cluster import start_cluster
from support.files import read_file
from support.processes import require_within, wait_until
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--mounts=1", "--edges=0") as cluster:
        mount_path = cluster.get_mount_path(0)
        sleeper = cluster.start_process("unshare", "--mount", "sleep", 600)
        require_within(lambda: read_file(f"/proc/{sleeper.pid}/comm") == b"sleep\n")
        if not IS_CONTROL:
            cluster.send_signal("mount-0", signal.SIGSTOP)
            require_within(lambda: is_daemon_stopped(cluster.pids["mount-0"]))
        process = cluster.start_process(
            "umount", "--internal-only", "--no-canonicalize", "--no-mtab", "--lazy", mount_path
        )
        wait_until(lambda: process.poll() is not None, 5)
        exit_status = process.poll()
        cluster.send_signal("mount-0", signal.SIGCONT)
        process.wait(30)
        return 0, exit_status


run_reproducer(run_case)
