"""A restricted mount cannot read a file while an office with another hard link to it is cut off.

Trigger: a builder links a shared file into its own new directory, as `git clone` and `cp -al` do.
The link is committed, and another mount has recalled the builder's lease on the file. The builder's
office is then cut off. A restricted mount in another office reads the file by its original name.
Expected: the read succeeds, as on a root-capable mount. With --control, the builder makes a copy.
"""

import os
import shutil

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.mounts import start_mount
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

SHARD_ID_SHIFT = 48


def get_home_shard_id(cluster, mount_index):
    write_file(path := cluster.get_path(mount_index, f"probe-{mount_index}"), b"")
    return os.stat(path).st_ino >> SHARD_ID_SHIFT


def run_case():
    options = ["--servers=1", "--shards=3", "--sites=2", "--mounts=3", "--edges=1", "--rtt=4ms"]
    with start_cluster(*options, "--lease=3s", "-o", "busy_poll=0") as cluster:
        workstation_path = start_mount(cluster, "workstation")
        # The file must be on another shard than the root directory, as most files are.
        owner_index = 0 if get_home_shard_id(cluster, 0) != 0 else 2
        for name in ("source", "builds"):
            os.mkdir(cluster.get_path(owner_index, name))
        write_file(owner_path := cluster.get_path(owner_index, "source/file"), b"data".ljust(5000))
        os.mkdir(cluster.get_path(1, "builds/clone"))
        add_file = shutil.copy if IS_CONTROL else os.link
        add_file(cluster.get_path(1, "source/file"), cluster.get_path(1, "builds/clone/file"))
        cluster.flush_mount(1)
        read_file(owner_path)
        cluster.partition_nodes("site-1")
        require_within(lambda: "waits for the edges" in cluster.read_log("server-0"), 60, "expiry")
        root_output = cluster.run_shell(f"cat {cluster.get_path(2 - owner_index)}/source/file", 30)
        reader = cluster.start_shell(f"cat {workstation_path}/source/file")
        restricted_output = cluster.get_output(reader, 12)
        cluster.heal_partitions()
        print(f"after the end of the cut: {cluster.get_output(reader, 30)}")
        return ("data", "data"), (root_output, restricted_output)


run_reproducer(run_case)
