"""Another user's truncate erases data that was saved only after a chmod 700 of an ancestor.

Trigger: no fault; two offices at 30 and 60 ms. On mount 0 the owner runs chmod 700 project, and
then writes and closes a 0666 file nine levels beneath it. Mount 1 has used that path before, and
has lost the leases of its directories. There another user, who holds no descriptor, calls truncate
by the absolute path 150 ms before the chmod starts.
Expected: the truncate fails or precedes the chmod, so the file keeps the saved data. With
--control, the truncate starts after the chmod has returned.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 3
PATH_COMPONENTS = ["project", *"abcdefgh", "file"]
DIRECTORY_NAMES = ["/".join(PATH_COMPONENTS[:count]) for count in range(1, len(PATH_COMPONENTS))]
FILE_NAME = "/".join(PATH_COMPONENTS)


def write_protected_data(base_path):
    os.chmod(f"{base_path}/project", 0o700)
    write_file(f"{base_path}/{FILE_NAME}", b"saved")


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--rtt=30ms,60ms", "--sites=2", "-o", "busy_poll=0"
    ) as cluster:
        owner = cluster.start_user_process(USER_ID)
        other_user = cluster.start_user_process(OTHER_USER_ID)
        contents = []
        for round_index in range(ROUND_COUNT):
            owner_path, other_path = (cluster.get_path(index, round_index) for index in range(2))
            for name in ["", *DIRECTORY_NAMES]:
                create_object(f"{owner_path}/{name}", USER_ID, 0o775)
            create_object(f"{owner_path}/{FILE_NAME}", USER_ID, 0o666, b"old")
            assert other_user.run_call(read_file, f"{other_path}/{FILE_NAME}") == b"old"
            for name in DIRECTORY_NAMES[1:]:
                os.chmod(f"{owner_path}/{name}", 0o755)
            if IS_CONTROL:
                os.chmod(f"{owner_path}/project", 0o700)
            other_user.start_call(os.truncate, f"{other_path}/{FILE_NAME}", 0)
            time.sleep(0.15)
            assert owner.run_call(write_protected_data, owner_path) == "OK"
            print(f"truncate: {other_user.get_result()}")
            contents.append(read_file(f"{owner_path}/{FILE_NAME}"))
        return [b"saved"] * ROUND_COUNT, contents


run_reproducer(run_case)
