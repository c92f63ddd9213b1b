"""`link` fails with EPERM by a set-user-ID bit that a write on the same mount has cleared.

Trigger: no fault, one mount, fs.protected_hardlinks=1. A user writes to another user's file of mode
04777, which makes it 0777, and then links it.
Expected: as on ext4, the link succeeds.
With --control, a `stat` precedes the link.
With --descriptor, the source of the link is an O_PATH descriptor.
With --cached, the write uses the page cache. With --extend, it extends the file.
With --io-uring, it is submitted through io_uring.
"""

import os
import sys

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.io_uring import IORING_OP_WRITE, Ring
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def write_and_link(path):
    source_path = path
    if "--descriptor" in sys.argv:
        source_path = f"/proc/self/fd/{os.open(path, os.O_PATH)}"
    descriptor = os.open(path, os.O_RDWR if "--cached" in sys.argv else os.O_WRONLY)
    data = bytearray(b"longer" if "--extend" in sys.argv else b"new")
    if "--io-uring" in sys.argv:
        ring = Ring(1)
        ring.submit_request(IORING_OP_WRITE, descriptor, data)
        assert ring.wait_for_result() == len(data)
    else:
        os.write(descriptor, data)
    os.close(descriptor)
    if IS_CONTROL:
        os.stat(path)
    # Python passes AT_SYMLINK_FOLLOW only together with a directory descriptor.
    os.link(source_path, f"{path}.link", src_dir_fd=os.open("/", os.O_PATH))


def run_case():
    if read_file("/proc/sys/fs/protected_hardlinks").strip() != b"1":
        raise RuntimeError("the case needs fs.protected_hardlinks=1")
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s", "-o", "busy_poll=0"
    ) as cluster:
        directory_path = f"{cluster.get_path(0)}/shared"
        create_object(directory_path, 0, 0o777)
        create_object(f"{directory_path}/program", OTHER_USER_ID, 0o4777, b"old")
        user = cluster.start_user_process(USER_ID)
        return "OK", user.run_call(write_and_link, f"{directory_path}/program")


run_reproducer(run_case)
