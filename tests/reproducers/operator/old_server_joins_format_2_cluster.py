"""A 0.3.0 server with an empty disk joins a cluster of a later format, and undoes saved writes.

Trigger: the cluster has format version 4. The machine of server 0 is replaced by one with an empty
disk whose image still has release 0.3.0. With --control the replacement has the current release.

Expected: the old server is refused. A file with saved small overwrites reads back as it was saved,
and fsck is clean.
"""

import hashlib
import os
import random
import shutil
import time

from support.cluster import start_cluster
from support.processes import (
    EPOCHFS,
    RELEASED_BINARY,
    is_process_running,
    run_epochfs,
    run_with_timeout,
)
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_BYTES = 256 << 10
LEADER_TIMEOUT_SECONDS = 20


def check_old_server():
    with start_cluster(
        "--servers=3", "--shards=1", "--mounts=2", "--edges=0", "--rtt=2ms", "--lease=5s"
    ) as cluster:
        writer_path, reader_path = (cluster.get_mount_path(index) / "file" for index in range(2))
        original = random.randbytes(FILE_BYTES)
        writer_path.write_bytes(original)
        expected = bytearray(original)
        with open(writer_path, "r+b", buffering=0) as file:
            for offset in range(100, FILE_BYTES, 64 << 10):
                os.pwrite(file.fileno(), b"saved update", offset)
                expected[offset : offset + 12] = b"saved update"
        run_epochfs("flush", writer_path)

        cluster.stop_node("server-0")
        shutil.rmtree(cluster.directory / "data/server-0")
        cluster.start_node("server-0", EPOCHFS if IS_CONTROL else RELEASED_BINARY)
        time.sleep(2)
        print(
            cluster.run_admin("status", "--wait", f"{LEADER_TIMEOUT_SECONDS}s", check=False).stdout
        )

        _, output = run_with_timeout(["sha256sum", reader_path], 20)
        outcomes = {
            hashlib.sha256(expected).hexdigest(): "the saved content",
            hashlib.sha256(original).hexdigest(): "the content before the saved overwrites",
        }
        outcome = outcomes.get(output[:64], repr(output))
        fsck_status, output = run_with_timeout([EPOCHFS, "fsck", reader_path], 30)
        print(output)
        print(f"server-0 is running: {is_process_running(cluster.pids['server-0'])}")
        print(cluster.read_log("server-0")[-600:])
        healthy_ids = sorted(cluster.get_admin_status()["shards"][0]["healthy_servers"])
        expected_ids = [0, 1, 2] if IS_CONTROL else [1, 2]
        return Outcome(
            outcome == "the saved content" and fsck_status == 0 and healthy_ids == expected_ids,
            f"expected the saved content, fsck_status=0 and healthy_ids={expected_ids}; "
            f"got {outcome}, {fsck_status=} and {healthy_ids=}",
        )


run_reproducer(check_old_server)
