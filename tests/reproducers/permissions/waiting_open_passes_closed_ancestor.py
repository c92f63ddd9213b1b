"""An open by absolute path returns a file that only ever existed beneath a closed ancestor.

Trigger: no fault; two offices at 30 and 60 ms. On mount 0 the owner runs chmod 700 project and then
creates a key file five levels beneath it. On mount 1 another user, whose working directory is "/"
and who holds no descriptor, opens the key by its absolute path at about the time of the chmod.
Expected: each open fails with EACCES or ENOENT, because no state of the writer's history lets that
user reach the file.
With --control, the owner closes the file's parent (output) instead of project.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 20
PATH_COMPONENTS = ["project", "build", "linux", "release", "output", "key"]
DIRECTORY_NAMES = ["/".join(PATH_COMPONENTS[:count]) for count in range(1, len(PATH_COMPONENTS))]
KEY_NAME = "/".join(PATH_COMPONENTS)


def write_secret(closed_path, key_path, secret):
    os.chmod(closed_path, 0o700)
    write_file(key_path, secret)


def run_case():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--mounts=2",
        "--rtt",
        "30ms,60ms",
        "--lease=20s",
        *("--sites", 2),
        "-o",
        "busy_poll=0",
    ) as cluster:
        owner = cluster.start_user_process(USER_ID)
        reader = cluster.start_user_process(OTHER_USER_ID)
        reader.run_call(os.chdir, "/")
        results = []
        for round_index in range(ROUND_COUNT):
            writer_path, reader_path = (
                f"{cluster.get_path(index)}/{round_index}" for index in range(2)
            )
            for name in ["", *DIRECTORY_NAMES]:
                create_object(f"{writer_path}/{name}", USER_ID, 0o755)
            reader.run_call(os.access, f"{reader_path}/project", os.X_OK)
            closed_path = f"{writer_path}/{DIRECTORY_NAMES[-1 if IS_CONTROL else 0]}"
            reader.start_call(read_file, f"{reader_path}/{KEY_NAME}")
            result = owner.run_call(
                write_secret, closed_path, f"{writer_path}/{KEY_NAME}", b"secret"
            )
            if result != "OK":
                raise RuntimeError(f"the owner's calls returned {result}")
            results.append(reader.get_result())
        print(results)
        return (
            f"0 of {ROUND_COUNT} opens read the secret",
            f"{results.count(b'secret')} of {ROUND_COUNT} opens read the secret",
        )


run_reproducer(run_case)
