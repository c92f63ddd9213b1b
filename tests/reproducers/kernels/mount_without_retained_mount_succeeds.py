"""Before Linux 6.16, a mount starts although its last unmount would lose mapped stores.

Trigger: the mount has sync=ignore and no loop device, and a seccomp filter refuses the parameters
of a detached mount. umount_with_sync_ignore_loses_store.py shows the loss.
Expected: the mount fails, names the cause, and leaves no mount point.
Control: there is no filter, and the mount succeeds.
"""

import ctypes
import errno
import struct

from support.cluster import start_cluster
from support.files import LIBC, list_mount_points
from support.mounts import issue_credential
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

PR_SET_SECCOMP = 22
SECCOMP_MODE_FILTER = 2
SYS_FSCONFIG = 431
FSCONFIG_SET_STRING = 1
LOAD, JUMP_IF_EQUAL, RETURN = 0x20, 0x15, 0x06


def refuse_mount_parameters():
    instructions = [
        (LOAD, 0, 0, 0),
        (JUMP_IF_EQUAL, 0, 3, SYS_FSCONFIG),
        (LOAD, 0, 0, 24),  # The second argument.
        (JUMP_IF_EQUAL, 0, 1, FSCONFIG_SET_STRING),
        (RETURN, 0, 0, 0x50000 | errno.EPERM),
        (RETURN, 0, 0, 0x7FFF0000),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert LIBC.prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0


def run_case():
    with start_cluster("--servers=1", "--shards=1", "--edges=0", "--mounts=0") as cluster:
        run_command("mount", "--bind", "/dev/null", "/dev/loop-control")
        if not IS_CONTROL:
            refuse_mount_parameters()
        mount_path = cluster.work_directory / "mount"
        mount_path.mkdir()
        result = run_epochfs(
            "mount",
            mount_path,
            f"--server={cluster.list_server_addresses()[0]}",
            f"--credential={issue_credential(cluster, 'workstation', '--root')}",
            f"--state-directory={cluster.get_data_path('workstation')}",
            "--metrics=none",
            "-o",
            "sync=ignore",
            check=False,
        )
        print(result.stderr)
        outcome = (
            "would lose stores" in result.stderr,
            result.returncode,
            len(list_mount_points(mount_path)),
        )
        return (False, 0, 1) if IS_CONTROL else (True, 1, 0), outcome


run_reproducer(run_case)
