"""A background mount cannot read its credential from an inherited descriptor.

Trigger: `epochfs mount --credential /dev/fd/7`, which keeps the key out of the directory tree. With
--control the option names the same file by its path.

Expected: the mount succeeds, as with release 0.4.0.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS
from support.runner import IS_CONTROL, run_reproducer


def check_mount():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0") as cluster:
        (address,) = cluster.list_server_addresses()
        credential_path = cluster.directory / "credentials/admin.pem"
        (mount_path := cluster.work_directory / "mount").mkdir()
        output = cluster.run_shell(
            f"{EPOCHFS} mount --server {address} {mount_path} --state-directory {mount_path}.state "
            f"--credential {credential_path if IS_CONTROL else '/dev/fd/7'} 7<{credential_path} "
            f"&& umount {mount_path} && echo mounted",
            30,
        )
        return "mounted", output.splitlines()[-1]


run_reproducer(check_mount)
