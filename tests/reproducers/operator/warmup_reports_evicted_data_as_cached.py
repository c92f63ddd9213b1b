"""`warmup` reports evicted data as cached.

Trigger: a tree of 198 MiB, and an empty disk cache of 200 MiB. With --control the tree has 150 MiB.

Expected: `warmup` fails, or reading the tree afterwards downloads less than 5% of it.
"""

import os

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

FILE_COUNT = 150 if IS_CONTROL else 198


def check_warmup():
    options = ["--servers", 1, "--shards", 1, "--mounts", 1, "--edges", 0, "--rtt", "10ms"]
    with start_cluster(*options, "-o", "disk_cache=200MiB,memory_limit=128MiB") as cluster:
        source = cluster.work_directory / "source"
        source.mkdir()
        for index in range(FILE_COUNT):
            (source / f"file-{index}").write_bytes(os.urandom(1 << 20))
        run_epochfs("import", source, "/tree", *cluster.get_admin_options())
        tree = cluster.get_mount_path(0) / "tree"
        result = run_epochfs("warmup", tree, check=False)
        print(result.stdout, end="")
        if result.returncode != 0:
            return Outcome(
                True, f"expected a refusal or a cached tree; got {result.stderr.strip()}"
            )
        start_bytes = cluster.get_status(0)["wan"]["received_bytes"]
        for path in tree.iterdir():
            path.read_bytes()
        downloaded_mib = (cluster.get_status(0)["wan"]["received_bytes"] - start_bytes) >> 20
        return Outcome(
            downloaded_mib < FILE_COUNT // 20,
            f"expected no download after warmup; got {downloaded_mib} of {FILE_COUNT} MiB",
        )


run_reproducer(check_warmup)
