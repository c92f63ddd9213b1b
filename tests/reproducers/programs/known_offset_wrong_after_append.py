"""After an append, the offset of the descriptor points into another mount's record.

Trigger: two mounts keep a file open with O_APPEND. In turns, and under flock, each appends a record
and derives its position from lseek(SEEK_CUR), as the writer of an index does.
Expected: each record is at its position.
Control: both descriptors belong to one mount.
"""

import fcntl
import os

from support.files import read_file
from support.runner import IS_CONTROL, run_on_mounts

RECORD_COUNT = 10


def run_case(mounts):
    descriptors = [
        os.open(f"{mount}/log", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        for mount in (mounts[0], mounts[0 if IS_CONTROL else 1])
    ]
    offsets = {}
    for index in range(RECORD_COUNT):
        descriptor = descriptors[index % 2]
        record = f"record {index}\n".encode()
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        os.write(descriptor, record)
        offsets[record] = os.lseek(descriptor, 0, os.SEEK_CUR) - len(record)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    content = read_file(f"{mounts[0]}/log")
    return [content.index(record) for record in offsets], list(offsets.values())


run_on_mounts(run_case)
