"""`admin export` ignores punched holes, and presents erased data as saved.

Trigger: during an office cut, a mount zeroes a range of two committed files with
fallocate(FALLOC_FL_PUNCH_HOLE), also writes a header to the first, and saves both. The session is
evicted and exported. With --control the mount zeroes the same range with pwrite.

Expected: files/NAME equals what the mount had saved, for both files.
"""

import ctypes
import os
import random

from support.cluster import start_cluster
from support.processes import require_within, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_BYTES = 1 << 20
HOLE_OFFSET = 256 << 10
HOLE_BYTES = 512 << 10
PUNCH_HOLE_AND_KEEP_SIZE = 3


def zero_range(descriptor):
    if IS_CONTROL:
        os.pwrite(descriptor, bytes(HOLE_BYTES), HOLE_OFFSET)
        return
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.fallocate(
        descriptor, PUNCH_HOLE_AND_KEEP_SIZE, ctypes.c_long(HOLE_OFFSET), ctypes.c_long(HOLE_BYTES)
    ):
        raise RuntimeError(f"fallocate failed with errno={ctypes.get_errno()}")


def check_export():
    with start_cluster(
        "--servers=3", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=5s"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        expected = {
            name: bytearray(random.randbytes(FILE_BYTES)) for name in ("written", "only_zeroed")
        }
        for name, content in expected.items():
            (mount_path / name).write_bytes(content)
        run_epochfs("flush", mount_path)
        session_id = cluster.get_status(0)["session"]["session_id"]

        cluster.run_cluster_command("partition", "site-0")
        for name, content in expected.items():
            descriptor = os.open(mount_path / name, os.O_WRONLY)
            zero_range(descriptor)
            content[HOLE_OFFSET : HOLE_OFFSET + HOLE_BYTES] = bytes(HOLE_BYTES)
            if name == "written":
                os.pwrite(descriptor, b"header", 0)
                content[:6] = b"header"
            os.fsync(descriptor)
            os.close(descriptor)

        require_within(
            lambda: cluster.run_admin("evict", "--session", session_id, check=False).returncode
            == 0,
            40,
            "the eviction",
            1,
        )
        cluster.run_cluster_command("heal")
        output_directory = cluster.work_directory / "rescued"
        print(
            cluster.run_admin(
                "export", "--session", session_id, "--output", output_directory
            ).stdout,
            end="",
        )
        print((output_directory / "changes.jsonl").read_text(), end="")

        differences = []
        for name, content in expected.items():
            path = output_directory / "files" / name
            if not path.exists():
                differences.append(f"files/{name} is missing")
            elif (exported := path.read_bytes()) != content:
                byte_count = sum(left != right for left, right in zip(exported, content))
                differences.append(f"files/{name} differs in {byte_count} bytes")
        return Outcome(
            not differences,
            f"expected both files as saved; got: {', '.join(differences) or 'both equal'}",
        )


run_reproducer(check_export)
