"""`epochfs mount` deadlocks uninterruptibly if its state directory is beneath its mount point.

Trigger: `epochfs mount DIRECTORY --state-directory DIRECTORY/.state`. The daemon uses that path
after mount(2), and waits for its own reply. SIGKILL does not end it; `umount -f` does.
Expected: the command mounts or fails within 10 s, with connect_timeout=3s.
Control: the state directory is beside the mount point.
"""

from support.cluster import start_cluster
from support.files import LIBC
from support.mounts import issue_credential
from support.processes import EPOCHFS, read_kernel_stack, wait_until
from support.runner import IS_CONTROL, run_reproducer

MNT_FORCE, MNT_DETACH = 1, 2


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=0") as cluster:
        mount_path = cluster.work_directory / "shared"
        mount_path.mkdir()
        state_path = (cluster.work_directory if IS_CONTROL else mount_path) / ".state"
        daemon = cluster.start_logged_process(
            "daemon",
            *(EPOCHFS, "mount", mount_path, "--foreground", "--metrics=none"),
            f"--credential={issue_credential(cluster, 'client', '--root')}",
            f"--server={cluster.list_server_addresses()[0]}",
            f"--state-directory={state_path}",
            "--options=connect_timeout=3s",
        )
        has_result = wait_until(
            lambda: daemon.poll() is not None or "mounted " in cluster.read_log("daemon"), 10
        )
        daemon.kill()
        has_exited = wait_until(lambda: daemon.poll() is not None, 3)
        if not has_exited:
            print("after SIGKILL:", read_kernel_stack(daemon.pid))
        LIBC.umount2(bytes(mount_path), MNT_FORCE | MNT_DETACH)
        daemon.wait(10)
        return {"has_result": True, "has_exited": True}, {
            "has_result": has_result,
            "has_exited": has_exited,
        }


run_reproducer(run_case)
