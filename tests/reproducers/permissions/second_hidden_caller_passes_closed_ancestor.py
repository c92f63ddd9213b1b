"""A hidden caller reads a file that was created after `chmod 700` of an ancestor.

Trigger: no fault and no preemption. The reader's daemon has its own PID namespace. Two processes of
one user open files beneath `project` by absolute paths whose dentries the kernel already has. While
both wait for leases, the owner closes `project` on another mount, and then creates the key file.
Expected: the open of the key file fails.
Control: the second process belongs to a third user.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

ROUND_COUNT = 3
RTT_SECONDS = 0.15
KEY_DIRECTORIES = ["project" + "/build" * depth for depth in range(1, 11)]
KEY_NAME = f"{KEY_DIRECTORIES[-1]}/key"
SOURCE_NAME = "project/source/main.c"


def run_round(cluster, key_reader, source_reader, round_index):
    writer_path, reader_path = (cluster.get_path(index, round_index) for index in range(2))
    subdirectories = ["project/source", *KEY_DIRECTORIES]
    for name in ["", "project", *subdirectories]:
        create_object(f"{writer_path}/{name}", USER_ID, 0o755)
    write_file(f"{writer_path}/{SOURCE_NAME}", b"source")
    os.stat(f"{reader_path}/{KEY_DIRECTORIES[-1]}")
    for name in subdirectories:  # Recalls the reader's leases beneath `project`.
        os.chmod(f"{writer_path}/{name}", 0o775)
    cluster.flush_mount(0)
    key_reader.run_call(os.stat, f"{reader_path}/project/.")
    key_reader.start_call(read_file, f"{reader_path}/{KEY_NAME}")
    source_reader.start_call(read_file, f"{reader_path}/{SOURCE_NAME}")
    time.sleep(RTT_SECONDS / 4)
    os.chmod(f"{writer_path}/project", 0o700)
    write_file(f"{writer_path}/{KEY_NAME}", b"secret")
    result = key_reader.get_result()
    print(f"key_result={result} source_result={source_reader.get_result()}")
    return result


def run_case():
    rtt_option = f"--rtt=1ms,{RTT_SECONDS * 1000:.0f}ms"
    with start_cluster("--servers=1", "--sites=2", "--edges=1", rtt_option) as cluster:
        command_line = cluster.command_lines["mount-1"]
        prefix = ["unshare", "--pid", "--fork", "--kill-child", cluster.binary]
        cluster.command_lines["mount-1"] = prefix + command_line[1:]
        cluster.restart_node("mount-1")
        user_ids = (OTHER_USER_ID, OTHER_USER_ID + 1 if IS_CONTROL else OTHER_USER_ID)
        readers = [cluster.start_user_process(user_id) for user_id in user_ids]
        results = (run_round(cluster, *readers, index) for index in range(ROUND_COUNT))
        return "no secret", "the secret" if b"secret" in results else "no secret"


run_reproducer(run_case)
