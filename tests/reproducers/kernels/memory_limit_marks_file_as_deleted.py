"""Before Linux 6.18, the memory limit makes /proc report an unchanged file as deleted.

Trigger: a process holds an O_PATH descriptor on a mount with memory_limit=64MiB, and looks up more
names than fit in that limit.
Expected: the link in /proc still names the file.
With --control, the mount has the default limit.
"""

import os

from support.cluster import start_cluster
from support.files import write_file
from support.processes import wait_until
from support.runner import IS_CONTROL, run_reproducer

NAME_COUNT = 40_000


def run_case():
    options = ["--servers=1", "--shards=1", "--edges=0", "--mounts=1", "--rtt=1ms"]
    with start_cluster(
        *options, "-o", f"memory_limit={'1GiB' if IS_CONTROL else '64MiB'}"
    ) as cluster:
        path = cluster.get_path(0, "program")
        write_file(path, b"")
        link = f"/proc/self/fd/{os.open(path, os.O_PATH)}"
        directory = os.open(cluster.get_path(0), os.O_RDONLY)
        for index in range(NAME_COUNT):
            os.mknod(str(index), dir_fd=directory)
            if index % 1000 == 0 and os.readlink(link) != path:
                break
        print(f"{index=}")
        wait_until(lambda: os.readlink(link) != path, 5)
        return path, os.readlink(link)


run_reproducer(run_case)
