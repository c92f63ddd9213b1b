"""`--office-cache 0` and `--delta-cache 0` leave the earlier cache on the disk.

Trigger: an edge and a server with filled caches restart with these options.
Expected: each cache takes at most 2 MiB, because the options limit their disk space.
Control: the options are 1MiB.
"""

import os

from support.cluster import start_cluster
from support.processes import require_within, run_command, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

CACHE_NAMES = {"edge-0": "office-cache", "server-0": "delta-cache"}


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=1", "--rtt=2ms") as cluster:

        def measure_caches_mib():
            paths = [cluster.get_data_path(node) / name for node, name in CACHE_NAMES.items()]
            output = run_command("du", "-sm", *paths, check=False).stdout
            return [int(line.split()[0]) for line in output.splitlines()]

        def fill_caches():
            """A cache may skip any data, as it does before its connection is ready."""
            for _ in range(10):
                (cluster.get_mount_path(0) / os.urandom(8).hex()).write_bytes(os.urandom(1 << 20))
            cluster.flush_mount(0)
            return min(measure_caches_mib()) >= 30

        require_within(fill_caches, 150, "filled caches", 0.5)
        for node, name in CACHE_NAMES.items():
            cluster.command_lines[node].append(f"--{name}={'1MiB' if IS_CONTROL else 0}")
            cluster.restart_node(node)
        cluster.wait_until_healthy()
        is_empty = wait_until(lambda: max(measure_caches_mib()) <= 2, 10, 0.5)
        return make_outcome(is_empty, "at most 2 MiB each", measure_caches_mib())


run_reproducer(run_case)
