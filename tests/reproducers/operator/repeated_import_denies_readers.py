"""A repeated `import` gives a directory mode 0000 for a moment, so its readers get EACCES.

Trigger: no fault. Source directories change from mode 0755 to 0775, and the import is repeated
while their owner reads a file in each copy.
Expected: every read succeeds, because "an existing directory keeps its readers".
Control: `chmod 0775` on another mount makes the same change.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

DIRECTORY_COUNT = 8
ROUND_COUNT = 20


def read_until_stopped(path, stop_path):
    os.setgroups([])
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    while not stop_path.exists():
        try:
            read_file(f"{path}/main.c")
        except PermissionError as error:
            print(error)
            return 1
    return 0


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        source_path = cluster.work_directory / "source"
        stop_path = cluster.work_directory / "stop"
        source_path.mkdir()
        names = [f"directory-{index}" for index in range(DIRECTORY_COUNT)]
        for name in names:
            create_object(f"{source_path}/{name}", USER_ID, 0o755)
            create_object(f"{source_path}/{name}/main.c", USER_ID, 0o644, b"code")
        import_arguments = ["import", source_path, "/copy", *cluster.get_admin_options()]
        run_epochfs(*import_arguments)
        reader_ids = [
            cluster.start_caller(read_until_stopped, cluster.get_path(0, f"copy/{name}"), stop_path)
            for name in names
        ]
        changed_path = cluster.get_mount_path(1) / "copy" if IS_CONTROL else source_path
        for round_index in range(ROUND_COUNT):
            for name in names:
                os.chmod(changed_path / name, 0o755 if round_index % 2 else 0o775)
            if not IS_CONTROL:
                run_epochfs(*import_arguments)
        stop_path.touch()
        exit_codes = [cluster.wait_for_caller(reader_id, 30) for reader_id in reader_ids]
        if not set(exit_codes) <= {0, 1}:
            raise RuntimeError(f"unexpected exit_codes={exit_codes}")
        return {"denied_reader_count": 0}, {"denied_reader_count": sum(exit_codes)}


run_reproducer(run_case)
