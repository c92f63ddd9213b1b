"""Deleting empty files that are still open fills a server's disk, and all saves hang.

Trigger: no fault. The ancestors have different owners, mode 0750 and ACLs of 500 entries, which
each orphan stores without a space grant.
Expected: the deletion and a flush succeed. With --control, the ancestors have mode 0755.
"""

import os
import random
import resource

from support.cluster import start_cluster
from support.disks import attach_disk
from support.files import MIB, create_object
from support.processes import EPOCHFS, run_command
from support.runner import IS_CONTROL, run_reproducer

ANCESTOR_COUNT = 30
FILE_COUNT = 4000


def run_case():
    options = ["--servers=1", "--shards=1", "--mounts=1", "--edges=0", "--rtt=2ms"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        cluster.stop_node("mount-0")
        attach_disk(cluster, "server-0", 200 * MIB)
        cluster.start_node("mount-0")
        path = mount_path = cluster.get_path(0)
        for index in range(ANCESTOR_COUNT):
            path += "/team"
            create_object(path, 1000 + index, 0o755 if IS_CONTROL else 0o750)
            user_ids = random.sample(range(2000, 60000), 500)
            run_command("setfacl", "-m", ",".join(f"u:{user_id}:rx" for user_id in user_ids), path)
        resource.setrlimit(resource.RLIMIT_NOFILE, (FILE_COUNT + 100, FILE_COUNT + 100))
        os.chdir(path)
        descriptors = []
        for index in range(FILE_COUNT):
            os.mknod(str(index))
            descriptors.append(os.open(str(index), os.O_RDONLY))
        cluster.flush_mount(0)
        shell = cluster.start_shell(
            f"rm * && {EPOCHFS} flush {mount_path} >/dev/null && echo saved"
        )
        output = cluster.get_output(shell, 20)
        print(run_command("df", "-h", cluster.get_data_path("server-0")).stdout, end="")
        for descriptor in descriptors:
            os.close(descriptor)
        print(f"after closing the files: {cluster.get_output(shell, 5)}")
        print(cluster.read_log("server-0")[-300:])
        return "saved", output


run_reproducer(run_case)
