"""A request with the credentials of an io_uring personality clears the set-group-ID bit.

Trigger: no fault. A thread of root submits a request for a user, so /proc does not show the groups
of that request. The user's file has mode 2660 and one of its supplementary groups. The request
sets an ACL, or with --write it writes. Mount 0 has changed the mode just before.
Expected: as on ext4, the bit stays, and is cleared for a user without that group.
Control: the thread keeps the credentials of the user.
"""

import os
import struct
import sys

from support.cluster import start_cluster
from support.files import create_object
from support.io_uring import IORING_OP_FSETXATTR, Ring, get_address
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

GROUP_ID = 62000
ACL_NAME = bytearray(b"system.posix_acl_access\0")
ACL_VALUE = bytearray(struct.pack("<I" + "HHi" * 3, 2, 1, 6, -1, 4, 6, -1, 32, 0, -1))  # Mode 660.


def change_file(descriptor, group_ids):
    ring = Ring(1)
    os.setgroups(group_ids)
    os.setegid(USER_ID)
    os.seteuid(USER_ID)
    ring.register_personality()
    if not IS_CONTROL:
        os.seteuid(0)
    if "--write" in sys.argv:
        assert ring.write_data(descriptor, bytearray(b"new")) == 3
    else:
        addresses = get_address(ACL_VALUE), get_address(ACL_NAME)
        ring.submit_entry(IORING_OP_FSETXATTR, descriptor, *addresses, len(ACL_VALUE))
        assert ring.wait_for_result() == 0


def get_final_mode(cluster, name, group_ids):
    remote_path, path = cluster.get_path(0, name), cluster.get_path(1, name)
    create_object(remote_path, USER_ID, 0o640, b"old", GROUP_ID)
    descriptor = os.open(path, os.O_WRONLY)
    os.chmod(remote_path, 0o2660)
    assert (
        cluster.wait_for_caller(cluster.start_caller(change_file, descriptor, group_ids), 60) == 0
    )
    return oct(os.stat(remote_path).st_mode)


def run_case():
    with start_cluster("--servers=1", "--rtt=4ms") as cluster:
        modes = get_final_mode(cluster, "member", [GROUP_ID]), get_final_mode(cluster, "other", [])
        return ("0o102660", "0o100660"), modes


run_reproducer(run_case)
