"""After `lease` is lowered to a third or less, every write through O_RDWR hangs on an old mount.

Trigger: a mount has used a lease of 10 s. The operator sets 2 s and restarts the server. The
mount's session later expires without loss, so it opens one with the new period.
Expected: a write through an O_RDWR descriptor returns.
Control: the lease is lowered to 8 s.
"""

import re
import signal
import time

from support.cluster import start_cluster
from support.files import write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

NEW_LEASE = "8s" if IS_CONTROL else "2s"
TIMEOUT_SECONDS = 10


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--lease=10s") as cluster:
        path = cluster.get_path(0, "file")
        write_file(path, b"data")
        cluster.flush_mount(0)
        config_path = cluster.directory / "cluster.toml"
        config, count = re.subn(
            r"(?m)^lease *=.*", f'lease = "{NEW_LEASE}"', config_path.read_text()
        )
        assert count == 1, config
        config_path.write_text(config)
        cluster.restart_node("server-0")
        cluster.send_signal("mount-0", signal.SIGSTOP)
        time.sleep(18)
        cluster.send_signal("mount-0", signal.SIGCONT)
        write_file(path, b"a direct write succeeds")
        require_within(lambda: cluster.count_sessions(0) > 1, 30, "a new session")
        process_id = cluster.start_caller(write_file, cluster.get_path(0, "new"), b"x", "w+b")
        exit_code = cluster.wait_for_caller(process_id, TIMEOUT_SECONDS)
        # The watchdog must abort the connection before the PID namespace ends.
        cluster.kill_node("mount-0")
        return "exit_code=0", "a blocked write" if exit_code is None else f"exit_code={exit_code}"


run_reproducer(run_case)
