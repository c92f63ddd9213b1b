"""A repeated `import` leaves two names linked that are separate files in the source.

Trigger: one of two hard links is replaced with a copy that has the same times. `cp -al` then takes
a snapshot of the source, and the import is repeated.
Expected: a write to one imported name does not change the other.
Control: no snapshot is taken.
"""

import os
import shutil

from support.cluster import start_cluster
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=2ms") as cluster:
        source_path = cluster.work_directory / "source"
        source_path.mkdir()
        (source_path / "first").write_text("original")
        os.link(source_path / "first", source_path / "second")
        run_epochfs("import", source_path, "/copy", *cluster.get_admin_options())
        (source_path / "second").unlink()
        shutil.copy2(source_path / "first", source_path / "second")
        if not IS_CONTROL:
            run_command("cp", "-al", source_path, cluster.work_directory / "snapshot")
        run_epochfs("import", source_path, "/copy", *cluster.get_admin_options())
        copy_path = cluster.get_mount_path(0) / "copy"
        (copy_path / "second").write_text("changed")
        return "original", (copy_path / "first").read_text()


run_reproducer(run_case)
