"""`warmup` by an ordinary user reports a tree as cached, but loads only a part of its data.

Trigger: no fault. Root has mounted, as with fstab, and a user warms a tree that fits both caches.
It has more names than the daemon lets the kernel keep: about 6,800 at this memory_limit.
Expected: reading the tree afterwards downloads less than a tenth of its data.
Control: root runs the same command.
"""

import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.files import read_file
from support.processes import EPOCHFS, run_command, run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

FILE_COUNT = 12_000
FILE_BYTES = 8_000


def run_case():
    mount_options = ["-o", "memory_limit=64MiB,busy_poll=0"]
    with start_cluster(
        "--servers=1", "--mounts=1", "--edges=0", "--rtt=1ms", *mount_options
    ) as cluster:
        source_path = cluster.work_directory / "source"
        names = [f"{index // 200}/{index}" for index in range(FILE_COUNT)]
        for name in names:
            (source_path / name).parent.mkdir(parents=True, exist_ok=True)
            (source_path / name).write_bytes(os.urandom(FILE_BYTES))
        run_epochfs("import", source_path, "/tree", *cluster.get_admin_options())
        program_path = shutil.copy(EPOCHFS, cluster.work_directory)
        tree_path = cluster.get_mount_path(0) / "tree"
        result = run_command(
            program_path, "warmup", tree_path, user=0 if IS_CONTROL else USER_ID, cwd="/"
        )
        initial_bytes = cluster.get_status(0)["wan"]["received_bytes"]
        print(f"{result.stdout.strip()}; received_bytes={initial_bytes}")
        with ThreadPoolExecutor(4) as executor:
            total_bytes = sum(executor.map(lambda name: len(read_file(tree_path / name)), names))
        downloaded_bytes = cluster.get_status(0)["wan"]["received_bytes"] - initial_bytes
        return make_outcome(
            downloaded_bytes < total_bytes // 10,
            f"downloaded_bytes below {total_bytes // 10}",
            downloaded_bytes,
        )


run_reproducer(run_case)
