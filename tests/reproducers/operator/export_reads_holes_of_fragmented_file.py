"""`admin export` downloads the holes of a file that has over 64, before all later files.

Trigger: a committed file of 1 TiB has 256 short extents, and one of 20 MiB, which exceeds a reply.
An evicted session has changed the first extent, and has saved a small file.
Expected: the export of both files ends within 30 s, with all extents.
Control: the file has 8 short extents.
"""

import os

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 1 << 40
EXTENT_COUNT = 8 if IS_CONTROL else 256


def count_wrong_extents(path, extents):
    with open(path, "rb") as file:
        return sum(
            os.pread(file.fileno(), len(data), offset) != data for offset, data in extents.items()
        )


def run_case():
    distance_bytes = SIZE_BYTES // EXTENT_COUNT - 1
    extents = {index * distance_bytes: b"%03d" % index for index in range(EXTENT_COUNT)}
    extents[SIZE_BYTES // 3] = b"data" * (5 << 20)
    with start_cluster("--servers=1", "--mounts=1", "--rtt=4ms", "--lease=4s") as cluster:
        mount_path = cluster.get_mount_path(0)
        with open(mount_path / "sparse", "wb") as file:
            for offset, data in extents.items():
                os.pwrite(file.fileno(), data, offset)
            cluster.flush_mount(0)
            session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
            cluster.partition_nodes("site-0")
            extents[0] = b"new"
            os.pwrite(file.fileno(), extents[0], 0)
        (mount_path / "saved").write_text("saved")
        require_within(
            lambda: cluster.run_admin("evict", session_option, check=False).returncode == 0,
            40,
            "the eviction",
            1,
        )
        cluster.heal_partitions()
        output_directory = cluster.work_directory / "rescued"
        options = [session_option, "--output", output_directory, *cluster.get_admin_options()]
        exit_status, output = run_with_timeout([EPOCHFS, "admin", "export", *options], 30)
        print(output)
        actual = {"exit_status": exit_status}
        if exit_status == 0:
            actual["saved"] = (output_directory / "files/saved").read_text()
            actual["wrong_count"] = count_wrong_extents(output_directory / "files/sparse", extents)
        return {"exit_status": 0, "saved": "saved", "wrong_count": 0}, actual


run_reproducer(run_case)
