"""`import` aborts at a file with over 65,000 hard links, and names no path.

Trigger: no fault. A source file has 65,002 names.
Expected: the import names and skips two of them, and creates all other links.
Control: the file has 65,000 names.
"""

import os

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

MAX_LINK_COUNT = 65_000
EXCESS_COUNT = 0 if IS_CONTROL else 2


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=0ms") as cluster:
        source = cluster.work_directory / "source"
        (source / "links").mkdir(parents=True)
        (source / "file").write_text("content")
        for index in range(1, MAX_LINK_COUNT + EXCESS_COUNT):
            os.link(source / "file", source / f"links/{index}")
        result = run_epochfs("import", source, "/copy", *cluster.get_admin_options(), check=False)
        print(result.stdout, result.stderr)
        return (int(not IS_CONTROL), EXCESS_COUNT, MAX_LINK_COUNT), (
            result.returncode,
            result.stderr.count(f'skipping "{source}/links/'),
            (cluster.get_mount_path(0) / "copy/file").stat().st_nlink,
        )


run_reproducer(run_case)
