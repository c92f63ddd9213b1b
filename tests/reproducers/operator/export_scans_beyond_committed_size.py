"""`admin export` asks the shard for the blocks beyond the committed size of a file.

Trigger: a committed file has 2 MiB of zeros. An evicted session has extended it to 1 PiB with
pwrite, and has saved a small file.
Expected: the export of both files ends within 30 s.
Control: the committed bytes are not zero.
"""

import os
import time

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_with_timeout
from support.runner import IS_CONTROL, run_reproducer

SIZE_BYTES = 1 << 50


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=40ms", "--lease=4s") as cluster:
        mount_path = cluster.get_mount_path(0)
        with open(mount_path / "sparse", "wb", buffering=0) as file:
            file.write((b"x" if IS_CONTROL else b"\0") * (2 << 20))
            cluster.flush_mount(0)
            session_option = f"--session={cluster.get_status(0)['session']['session_id']}"
            cluster.partition_nodes("site-0")
            os.pwrite(file.fileno(), b"end", SIZE_BYTES)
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
        start_time = time.monotonic()
        exit_status, output = run_with_timeout([EPOCHFS, "admin", "export", *options], 30)
        print(f"duration_seconds={time.monotonic() - start_time:.1f} {output}")
        return {"exit_status": 0, "has_saved_file": True}, {
            "exit_status": exit_status,
            "has_saved_file": (output_directory / "files/saved").exists(),
        }


run_reproducer(run_case)
