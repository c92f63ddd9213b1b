"""After the crash of a mount that ran beside a container, the next mount reports no lost session.

Trigger: a container keeps the old mount while the host mounts again, so the new daemon uses the
state directory `remount-1`. The container ends. The new daemon is killed, and the host mounts
again.
Expected: `status` shows how far the session of the killed daemon was saved.
Control: the container ends before the second mount.
"""

import time

from support.cluster import detach_mount, start_cluster
from support.files import write_file
from support.fstab import install_mount_helpers, mount_from_fstab
from support.processes import (
    get_status,
    is_process_running,
    require_within,
    run_command,
    wait_until,
)
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=4s") as cluster:
        mount_path = install_mount_helpers(cluster)
        mount_from_fstab(cluster, mount_path)
        first_pid = cluster.pids["mount-background"]
        container = cluster.start_process("unshare", "--mount", "sleep", "600")
        time.sleep(0.5)
        if IS_CONTROL:
            container.kill()
        run_command("umount", mount_path)
        mount_from_fstab(cluster, mount_path)
        container.kill()
        require_within(lambda: not is_process_running(first_pid), 20, "the first daemon's exit")
        write_file(mount_path / "file", b"content")
        (mount_path / "unsaved").mkdir()
        cluster.kill_node("mount-background")
        detach_mount(mount_path)
        mount_from_fstab(cluster, mount_path)
        previous_session = wait_until(lambda: get_status(mount_path)["previous_session"])
        print(f"{previous_session=}")
        return True, bool(previous_session)


run_reproducer(run_case)
