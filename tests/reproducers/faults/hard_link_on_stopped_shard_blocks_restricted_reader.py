"""A restricted mount cannot read a file while the shard of another link's directory is down.

Trigger: the file, its directory and the reader's session are on running shards. A second link is in
a directory whose shard has no majority.
Expected: the read by the first name succeeds, as on a root-capable mount. With --control, the other
directory has a copy.
"""

import os
import shutil

from support.cluster import start_cluster
from support.files import write_file
from support.mounts import start_mount
from support.runner import IS_CONTROL, run_reproducer

SHARD_ID_SHIFT = 48


def get_home_shard_id(path):
    write_file(path, b"")
    return os.stat(path).st_ino >> SHARD_ID_SHIFT


def run_case():
    options = ["--servers=3", "--shards=3", "--replicas=1", "--mounts=3", "--edges=0", "--rtt=2ms"]
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        mount_indexes = {
            get_home_shard_id(cluster.get_path(index, f"probe-{index}")): index
            for index in range(3)
        }
        workstation_path = start_mount(cluster, "workstation", ("--users", 0, "--groups", 0))
        stopped_shard_id = 2 if get_home_shard_id(f"{workstation_path}/probe") == 1 else 1
        owner_index, builder_index = mount_indexes[0], mount_indexes[stopped_shard_id]
        os.mkdir(cluster.get_path(owner_index, "source"))
        write_file(cluster.get_path(owner_index, "source/file"), b"data".ljust(5000))
        os.mkdir(clone_path := cluster.get_path(builder_index, "clone"))
        add_file = shutil.copy if IS_CONTROL else os.link
        add_file(cluster.get_path(builder_index, "source/file"), f"{clone_path}/file")
        for index in range(3):
            if index != owner_index:
                cluster.stop_node(f"mount-{index}")
        os.stat(f"{workstation_path}/source")
        server_id = cluster.get_admin_status()["shards"][stopped_shard_id]["leader"]
        cluster.stop_node(f"server-{server_id}")
        root_output = cluster.run_shell(f"cat {cluster.get_path(owner_index)}/source/file", 30)
        reader = cluster.start_shell(f"cat {workstation_path}/source/file")
        restricted_output = cluster.get_output(reader, 12)
        cluster.start_node(f"server-{server_id}")
        print(f"after the restart: {cluster.get_output(reader, 30)}")
        return ("data", "data"), (root_output, restricted_output)


run_reproducer(run_case)
