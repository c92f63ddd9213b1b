"""The `open` of a world-readable file fails with ESTALE while its ACL changes.

Trigger: another mount keeps changing the ACL entry of an unrelated user.
Expected: every `open` succeeds, because each ACL allows it.
Control: the ACL changes on the reader's mount.
"""

import errno
import mmap
import os
import struct
import time

from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_on_mounts

DURATION = 60
READER_COUNT = 3
READER_ID = 1234567
NO_ID = 2**32 - 1
ACL_USER_OBJ, ACL_USER, ACL_GROUP_OBJ, ACL_MASK, ACL_OTHER = 1, 2, 4, 16, 32


def encode_acl(user_id):
    entries = [
        (ACL_USER_OBJ, 6, NO_ID),
        (ACL_USER, 4, user_id),
        (ACL_GROUP_OBJ, 4, NO_ID),
        (ACL_MASK, 4, NO_ID),
        (ACL_OTHER, 4, NO_ID),
    ]
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)


def run_case(mounts):
    write_file(f"{mounts[0]}/file", b"data")
    deadline = time.monotonic() + DURATION
    error_number = mmap.mmap(-1, 1)
    for _ in range(READER_COUNT):
        if os.fork() == 0:
            os.setuid(READER_ID)
            while time.monotonic() < deadline and not error_number[0]:
                try:
                    read_file(f"{mounts[0]}/file")
                except OSError as error:
                    error_number[0] = error.errno
                time.sleep(0.0005)
            os._exit(0)
    user_id = 0
    while time.monotonic() < deadline and not error_number[0]:
        user_id += 1
        os.setxattr(
            f"{mounts[0 if IS_CONTROL else 1]}/file", "system.posix_acl_access", encode_acl(user_id)
        )
        time.sleep(0.002)
    for _ in range(READER_COUNT):
        os.wait()
    return "no error", errno.errorcode.get(error_number[0], "no error")


run_on_mounts(run_case)
