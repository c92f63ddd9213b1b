"""`import` succeeds and counts a new file as copied although a program has removed its copy.

Trigger: no fault. A program opens the unfinished copy of a new file, and unlinks it.
Expected: the import names and skips the file, and its exit status is 1.
Control: the program does not unlink the copy, and the exit status is 0.
"""

from support.cluster import start_cluster
from support.processes import EPOCHFS, require_within
from support.runner import IS_CONTROL, run_reproducer

FILE_BYTES = 400 << 20


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--edges=0", "--rtt=2ms") as cluster:
        source = cluster.work_directory / "source"
        copy_path = cluster.get_mount_path(0) / "copy/large"
        source.mkdir()
        (source / "large").write_bytes(b"x" * FILE_BYTES)
        process = cluster.start_logged_process(
            "import", EPOCHFS, "import", source, "/copy", *cluster.get_admin_options()
        )
        require_within(copy_path.exists, 30, "the copy", 0.005)
        with open(copy_path, "rb") as file:
            if not IS_CONTROL:
                copy_path.unlink()
            if not IS_CONTROL and file.seek(0, 2) == FILE_BYTES:
                print("the copy was whole before the unlink")
                return None, None
            exit_status = process.wait(60)
        print(cluster.read_log("import"))
        return int(not IS_CONTROL), exit_status


run_reproducer(run_case)
