"""A permission check never combines the mode, owner and ACL of different states."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from differential_workload import encode_acl
from harness import is_daemon_stopped, wait_until
from posix_support import USER_ID, add_mount, get_mount_status, make_user_command, needs_root

pytestmark = needs_root

ACL_NAME = "system.posix_acl_access"
OTHER_ID = USER_ID + 1


def deny_by_acl(path):
    os.setxattr(path, ACL_NAME, encode_acl(USER_ID, OTHER_ID, [7, 0, 5, 5, 5, 5]))


def deny_by_mode(path):
    path.chmod(0o700)
    os.removexattr(path, ACL_NAME)


def allow_other_group(path):
    path.chmod(0o750)


def deny_own_group(path):
    path.chmod(0o700)
    os.chown(path, -1, USER_ID)


def deny_own_group_by_acl(path):
    os.setxattr(path, ACL_NAME, encode_acl(OTHER_ID, OTHER_ID, [7, 0, 0, 0, 5, 0]))
    os.chown(path, -1, USER_ID)


def allow_other_group_by_acl(path):
    os.chown(path, -1, 0)
    os.setxattr(path, ACL_NAME, encode_acl(OTHER_ID, OTHER_ID, [7, 0, 5, 0, 5, 0]))


# The kernel caches the mode at the stat, and requests the ACL only at the open.
OPENER = """
import os, sys
os.stat("object")
print(flush=True)
sys.stdin.readline()
try:
    print(open(sys.argv[1]).read())
except PermissionError:
    print("denied")
"""


@pytest.mark.parametrize("options", ["ro", "ro,open_requests=off"])
def test_check_that_waits_for_the_acl_uses_no_old_attributes(start_cluster, tmp_path, options):
    """Each state denies the user. The paused daemon reads each GETXATTR after the change."""
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="2ms", lease="8s")
    changes = [
        (deny_by_acl, deny_by_mode),
        (allow_other_group, deny_own_group),
        (deny_own_group_by_acl, allow_other_group_by_acl),
    ]
    cases = [(name, *change) for name in ("object", "object/file") for change in changes]
    for index, (name, set_old_state, _) in enumerate(cases):
        path = cluster.mounts[0] / str(index) / name
        path.parent.mkdir(parents=True)
        path.write_text("secret")
        set_old_state(cluster.mounts[0] / f"{index}/object")
    with add_mount(cluster, tmp_path, f"allow_other,{options}") as mount:
        openers = [
            subprocess.Popen(
                make_user_command("/usr/bin/python3", "-Ic", OPENER, name),
                cwd=mount / str(index),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            for index, (name, _, _) in enumerate(cases)
        ]
        assert all(opener.stdout.readline() for opener in openers)
        daemon_id = get_mount_status(mount)["daemon_pid"]
        os.kill(daemon_id, signal.SIGSTOP)
        try:
            wait_until(lambda: is_daemon_stopped(daemon_id))
            for opener in openers:
                print(file=opener.stdin, flush=True)
            stacks = [Path(f"/proc/{opener.pid}/stack") for opener in openers]
            wait_until(lambda: all("fuse_" in stack.read_text() for stack in stacks))
            for index, (_, _, set_new_state) in enumerate(cases):
                set_new_state(cluster.mounts[0] / f"{index}/object")
        finally:
            os.kill(daemon_id, signal.SIGCONT)
        assert [opener.communicate()[0] for opener in openers] == ["denied\n"] * len(cases)
