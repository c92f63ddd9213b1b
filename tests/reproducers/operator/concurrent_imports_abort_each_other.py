"""Two concurrent runs of `import` abort each other through their common temporary names.

Trigger: no fault. All source files change, and two imports of them start together.
Expected: neither aborts, although each may skip the files that the other replaces. Afterwards
each copy is current, and no temporary name remains.
Control: one import.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

FILE_NAMES = [str(index) for index in range(20)]
FILE_BYTES = 3_000_000
ROUND_COUNT = 4


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=2ms") as cluster:
        source = cluster.work_directory / "source"
        destination = cluster.get_mount_path(0) / "copy"
        arguments = ["import", source, "/copy", *cluster.get_admin_options()]
        source.mkdir()
        for name in FILE_NAMES:
            (source / name).touch()
        run_epochfs(*arguments)
        errors = []
        for round_index in range(ROUND_COUNT):
            content = bytes([round_index + 1]) * FILE_BYTES
            for name in FILE_NAMES:
                (source / name).write_bytes(content)
            with ThreadPoolExecutor(2) as executor:
                futures = [
                    executor.submit(run_epochfs, *arguments, check=False)
                    for _ in range(1 if IS_CONTROL else 2)
                ]
            for result in (future.result() for future in futures):
                print(result.stdout, end="")
                if result.returncode != 0 and "paths were skipped" not in result.stderr:
                    errors.append(result.stderr)
            errors += set(os.listdir(destination)) - set(FILE_NAMES)
            errors += [name for name in FILE_NAMES if (destination / name).read_bytes() != content]
        return [], errors


run_reproducer(run_case)
