"""A writer waits for the expiry of a sleeping machine whose mount was used after its suspend.

Trigger: `epochfs suspend` ends the session. One read then opens another, before the machine sleeps.
Expected: another mount's write of that file waits for nobody.
Control: no call follows the suspend.
"""

import signal
import time

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, make_outcome, run_reproducer

MAX_SECONDS = 3


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--lease=6s") as cluster:
        write_file(cluster.get_path(1, "file"), b"old")
        read_file(cluster.get_path(0, "file"))
        cluster.run_mount_command("suspend", 0)
        if not IS_CONTROL:
            cluster.start_caller(read_file, cluster.get_path(0, "file"))
        time.sleep(1)
        cluster.send_signal("mount-0", signal.SIGSTOP)
        start_time = time.monotonic()
        write_file(cluster.get_path(1, "file"), b"new")
        seconds = time.monotonic() - start_time
        cluster.send_signal("mount-0", signal.SIGCONT)
        return make_outcome(seconds < MAX_SECONDS, f"less than {MAX_SECONDS} s", f"{seconds:.1f} s")


if __name__ == "__main__":
    run_reproducer(run_case)
