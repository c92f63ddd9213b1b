"""With entry_timeout, an open that starts after chmod 600 succeeds and reads the later secret.

Trigger: a mount has entry_timeout=1h, and one of its files is bind-mounted, as for a container. Its
daemon is paused past its lease. The owner, on another mount, runs chmod 600 and writes a secret.
Another user then opens the bind mount, and the daemon continues.
Expected: EACCES.
With --control, the daemon is not paused.
"""

import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=2s", "-o", "busy_poll=0"
    ) as cluster:
        owner_path = f"{cluster.get_path(0)}/settings"
        create_object(owner_path, USER_ID, 0o644, b"public")
        mount_path = start_mount(cluster, "builder", ("--root",), "entry_timeout=1h")
        bind_path = f"{cluster.directory}/settings"
        write_file(bind_path, b"")
        subprocess.run(
            ["mount", "--bind", f"{mount_path}/settings", bind_path], check=True, timeout=20
        )
        reader = cluster.start_user_process(OTHER_USER_ID)
        os.stat(bind_path)

        if not IS_CONTROL:
            cluster.send_signal("builder", signal.SIGSTOP)
        os.chmod(owner_path, 0o600)
        write_file(owner_path, b"secret")
        reader.start_call(read_file, bind_path)
        time.sleep(0.5)
        cluster.send_signal("builder", signal.SIGCONT)
        result = reader.get_result()
        subprocess.run(["umount", "-l", bind_path], check=False, timeout=20)
        return "EACCES", result


run_reproducer(run_case)
