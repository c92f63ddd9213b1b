"""The format version is raised while a server is down, which returns with 0.3.0 and leads.

Trigger: 4 of 5 servers are upgraded from 0.3.0. Server 1 is stopped to get the previous package
back. Meanwhile server 4 is upgraded. A mount saves small overwrites, and server 1 returns with
0.3.0 and its intact disk. With --control server 4 keeps 0.3.0.

Expected: the format version stays 3, and another mount reads the saved content of each file.
"""

import hashlib
import os
import random
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, RELEASED_BINARY, run_command, run_with_timeout
from support.runner import IS_CONTROL, Outcome, run_reproducer

WRITER_COUNT = 3  # Their home shards cover both shards.


def check_rollback():
    options = ["--servers=5", "--shards=2", "--mounts", WRITER_COUNT + 1, "--edges=0", "--rtt=2ms"]
    with start_cluster(*options, binary=RELEASED_BINARY) as cluster:
        for server_id in range(4):
            cluster.restart_node(f"server-{server_id}", EPOCHFS)
            cluster.wait_until_healthy()
        cluster.run_admin("status", "--wait", "30s")
        cluster.stop_node("server-1")
        time.sleep(4)
        cluster.restart_node("server-4", RELEASED_BINARY if IS_CONTROL else EPOCHFS)
        time.sleep(4)

        digests = {}
        for index in range(WRITER_COUNT):
            path = cluster.get_mount_path(index) / f"file-{index}"
            content = random.randbytes(128 << 10)
            path.write_bytes(content)
            with open(path, "r+b", buffering=0) as file:
                os.pwrite(file.fileno(), b"saved update", 0)
            run_command(RELEASED_BINARY, "flush", path)
            digests[path.name] = hashlib.sha256(b"saved update" + content[12:]).hexdigest()

        cluster.start_node("server-1", RELEASED_BINARY)
        time.sleep(8)
        print(cluster.run_admin("status").stdout)
        reader_path = cluster.get_mount_path(WRITER_COUNT)
        _, output = run_with_timeout(["sha256sum", *(reader_path / name for name in digests)], 30)
        intact_count = sum(digest in output for digest in digests.values())
        format_version = cluster.get_admin_status()["format_version"]
        return Outcome(
            intact_count == WRITER_COUNT and format_version == 3,
            f"expected {WRITER_COUNT} files with the saved content and format_version=3; "
            f"got {intact_count} and {format_version=}",
        )


run_reproducer(check_rollback)
