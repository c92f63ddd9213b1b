"""A repeated `import` aborts if a program replaces the unchanged copy of a file with hard links.

Trigger: no fault. A source file has a link outside the source. While the import copies a later
file, a program replaces the first one's copy by rename.
Expected: the import may name and skip that file, and creates the hard links of all other files.
Control: the source file has one link.
"""

import os

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within, run_epochfs
from support.runner import IS_CONTROL, run_reproducer

LINK_COUNT = 20


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=2ms") as cluster:
        source = cluster.work_directory / "source"
        destination = cluster.get_mount_path(0) / "copy"
        arguments = ["import", source, "/copy", "--sessions=1", *cluster.get_admin_options()]
        (source / "child").mkdir(parents=True)
        (source / "document").write_text("original")
        if not IS_CONTROL:
            os.link(source / "document", cluster.work_directory / "snapshot")
        run_epochfs(*arguments)
        (source / "child/large").write_bytes(b"x" * (400 << 20))
        (source / "child/link-0").write_text("content")
        for index in range(1, LINK_COUNT):
            os.link(source / "child/link-0", source / f"child/link-{index}")
        (destination / "edited").write_text("edited")

        process = cluster.start_logged_process("import", EPOCHFS, *arguments)
        require_within((destination / "child/large").exists, 30, "the copy of large", 0.005)
        (destination / "edited").rename(destination / "document")
        print(f"exit_status={process.wait(60)} {cluster.read_log('import')}")
        return LINK_COUNT, len(list(destination.glob("child/link-*")))


run_reproducer(run_case)
