"""No mount can link or change a file while an office is cut off that has another hard link to it.

Trigger: a builder links a shared file into its own new directory, as `git clone` and `cp -al` do.
The link is committed, and the owner's mount has recalled the builder's lease on the file. The
builder's office is then cut off. The owner links the file, by its original name, into a directory
of its own. The builder's directory has the lowest inode id of the file's parents.
Expected: `ln` succeeds. With --control, the builder makes a copy.
With --descriptor, the owner instead appends through /proc/PID/fd, after another mount has recalled
the file's directory.
"""

import os
import shutil
import sys

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer


def get_new_inode_id(cluster, mount_index):
    write_file(path := cluster.get_path(mount_index, f"probe-{mount_index}"), b"")
    return os.stat(path).st_ino


def run_case():
    options = ["--servers=1", "--shards=2", "--sites=2", "--edges=1", "--rtt=4ms", "--lease=3s"]
    uses_descriptor = "--descriptor" in sys.argv
    options += ["--mounts=4"] if uses_descriptor else []
    with start_cluster(*options, "-o", "busy_poll=0") as cluster:
        builder, owner = sorted((0, 1), key=lambda index: get_new_inode_id(cluster, index))
        builder_path, owner_path = cluster.get_path(builder), cluster.get_path(owner)
        for name in ("source", "builds", "other"):
            os.mkdir(f"{owner_path}/{name}")
        write_file(f"{owner_path}/source/file", b"data")
        os.mkdir(f"{builder_path}/builds/clone")
        add_file = shutil.copy if IS_CONTROL else os.link
        add_file(f"{builder_path}/source/file", f"{builder_path}/builds/clone/file")
        cluster.flush_mount(builder)
        read_file(f"{owner_path}/source/file")
        # A rename takes all leases on the file back, and pins only the directory that it names.
        os.rename(f"{owner_path}/source/file", f"{owner_path}/other/file")
        os.rename(f"{owner_path}/other/file", f"{owner_path}/source/file")
        command = f"ln {owner_path}/source/file {owner_path}/other"
        if uses_descriptor:
            descriptor = os.open(f"{owner_path}/source/file", os.O_WRONLY)
            command = f"echo >>/proc/{os.getpid()}/fd/{descriptor}"
            cluster.flush_mount(owner)
            os.chmod(cluster.get_path(owner + 2, "source"), 0o775)
            cluster.flush_mount(owner + 2)
        cluster.partition_nodes(f"site-{builder}")
        require_within(lambda: "waits for the edges" in cluster.read_log("server-0"), 60, "expiry")
        writer = cluster.start_shell(f"{command} && echo ok")
        output = cluster.get_output(writer, 12)
        cluster.heal_partitions()
        print(f"after the end of the cut: {cluster.get_output(writer, 30)}")
        return "ok", output


run_reproducer(run_case)
