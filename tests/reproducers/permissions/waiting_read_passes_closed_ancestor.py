"""A call by absolute path returns a secret that only ever existed beneath a closed ancestor.

Trigger: no fault; two offices at 30 and 60 ms. On mount 0 the owner runs chmod 700 project and then
stores a secret in an existing object nine levels beneath it. Mount 1 has used that path before, and
has lost the leases of its directories. There another user, who holds no descriptor, starts a call
150 ms before the chmod starts. By default it reads the file on a mount with open_requests=off. With
--getxattr it reads an extended attribute on a mount with default options.
Expected: each call fails, or returns the earlier value.
With --control, the call starts after the chmod has returned.
"""

import os
import sys
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 3
PATH_COMPONENTS = ["project", *"abcdefgh", "key"]
DIRECTORY_NAMES = ["/".join(PATH_COMPONENTS[:count]) for count in range(1, len(PATH_COMPONENTS))]
KEY_NAME = "/".join(PATH_COMPONENTS)
USES_GETXATTR = "--getxattr" in sys.argv


def write_value(path, value):
    if USES_GETXATTR:
        write_file(path, b"", "ab")
        os.setxattr(path, "user.key", value)
    else:
        write_file(path, value)


def read_value(path):
    return os.getxattr(path, "user.key") if USES_GETXATTR else read_file(path)


def write_secret(base_path):
    os.chmod(f"{base_path}/project", 0o700)
    write_value(f"{base_path}/{KEY_NAME}", b"secret")


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=30ms,60ms", "--sites=2", "-o", "busy_poll=0"
    ) as cluster:
        if not USES_GETXATTR:
            cluster.command_lines["mount-1"] += ["-o", "ro,open_requests=off"]
            cluster.restart_node("mount-1")
        owner = cluster.start_user_process(USER_ID)
        reader = cluster.start_user_process(OTHER_USER_ID)
        results = []
        for round_index in range(ROUND_COUNT):
            writer_path, reader_path = (cluster.get_path(index, round_index) for index in range(2))
            for name in ["", *DIRECTORY_NAMES]:
                create_object(f"{writer_path}/{name}", USER_ID, 0o775)
            assert owner.run_call(write_value, f"{writer_path}/{KEY_NAME}", b"public") == "OK"
            assert reader.run_call(read_value, f"{reader_path}/{KEY_NAME}") == b"public"
            for name in DIRECTORY_NAMES[1:]:
                os.chmod(f"{writer_path}/{name}", 0o755)
            if IS_CONTROL:
                os.chmod(f"{writer_path}/project", 0o700)
            reader.start_call(read_value, f"{reader_path}/{KEY_NAME}")
            time.sleep(0.15)
            assert owner.run_call(write_secret, writer_path) == "OK"
            results.append(reader.get_result())
        print(results)
        return (
            f"0 of {ROUND_COUNT} calls return the secret",
            f"{results.count(b'secret')} of {ROUND_COUNT} calls return the secret",
        )


run_reproducer(run_case)
