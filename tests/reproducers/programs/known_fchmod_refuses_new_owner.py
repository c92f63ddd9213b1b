"""fchmod, futimens and fchown refuse the new owner after another mount's chown.

Trigger: a user has an object open, and another mount makes that user its owner.
Expected: the user's next call on the descriptor succeeds.
Control: the chown runs on the user's mount.
"""

import os

from support.files import get_outcome, write_file
from support.runner import IS_CONTROL, run_on_mounts

USER_ID = 12345
CALLS = {
    "fchmod": lambda descriptor: os.fchmod(descriptor, 0o600),
    "futimens": lambda descriptor: os.utime(descriptor, (1, 1)),
    "fchown": lambda descriptor: os.fchown(descriptor, USER_ID, -1),
}


def run_case(mounts):
    actual = {}
    for name, run_call in CALLS.items():
        path = f"{mounts[0]}/{name}"
        if name == "fchown":
            os.mkdir(path)
        else:
            write_file(path, b"data")
        descriptor = os.open(path, os.O_RDONLY)
        os.chown(f"{mounts[0 if IS_CONTROL else 1]}/{name}", USER_ID, -1)
        os.seteuid(USER_ID)
        actual[name] = get_outcome(run_call, descriptor)
        os.seteuid(0)
    return dict.fromkeys(CALLS, "ok"), actual


run_on_mounts(run_case)
