"""`warmup` reports a tree as cached although the metadata cache has evicted much of it.

Trigger: no fault. The tree has fewer paths than `warmup` admits, but they are symbolic links with
targets of 250 bytes, as in a build's link farm.
Expected: `warmup` fails, or a walk of the tree then requests no lease.
Control: the targets have 10 bytes.
"""

import os

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LINK_COUNT = 25_000
TARGET_BYTES = 10 if IS_CONTROL else 250


def run_case():
    with start_cluster(
        *("--servers=1", "--mounts=1", "--edges=0", "--rtt=1ms"),
        *("-o", "memory_limit=64MiB,busy_poll=0"),
    ) as cluster:
        source_path = cluster.work_directory / "source"
        for index in range(LINK_COUNT):
            path = source_path / f"{index // 200}/{index}"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.symlink_to(os.urandom(TARGET_BYTES // 2).hex())
        run_epochfs("import", source_path, "/tree", *cluster.get_admin_options())
        tree_path = cluster.get_path(0, "tree")
        result = run_epochfs("warmup", "--metadata-only", tree_path, check=False)
        status = cluster.get_status(0)
        print(result.stdout, status["cache"])
        run_command("du", "-s", tree_path)
        request_count = (
            cluster.get_status(0)["leases"]["request_count"] - status["leases"]["request_count"]
        )
        return make_outcome(
            result.returncode != 0 or request_count == 0,
            "a failure or no lease request",
            f"exit_status={result.returncode}, request_count={request_count}, "
            f"cached_object_count={status['cache']['object_count']}",
        )


run_reproducer(run_case)
