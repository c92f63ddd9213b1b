"""A repeated `import` removes the second name of a changed file before it links the new copy.

Trigger: no fault. Source files with two names change, and the import is repeated while programs
read both names of each copy.
Expected: no ENOENT, because a file "is replaced once its new copy is whole".
Control: the two names are separate files.
"""

import os

from support.cluster import start_cluster
from support.files import read_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer

DIRECTORY_COUNT = 8
ROUND_COUNT = 15
FILE_NAMES = ("first", "second")


def read_until_stopped(path, stop_path):
    while not stop_path.exists():
        try:
            read_file(path)
        except FileNotFoundError as error:
            print(error)
            return 1
    return 0


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms", "-o", "busy_poll=0") as cluster:
        source_path = cluster.work_directory / "source"
        stop_path = cluster.work_directory / "stop"
        names = [f"{index}/{name}" for index in range(DIRECTORY_COUNT) for name in FILE_NAMES]
        for index in range(DIRECTORY_COUNT):
            directory = source_path / str(index)
            directory.mkdir(parents=True)
            (directory / "first").write_text("initial")
            if IS_CONTROL:
                (directory / "second").write_text("initial")
            else:
                os.link(directory / "first", directory / "second")
        import_arguments = ["import", source_path, "/copy", *cluster.get_admin_options()]
        run_epochfs(*import_arguments)
        reader_ids = [
            cluster.start_caller(read_until_stopped, cluster.get_path(0, f"copy/{name}"), stop_path)
            for name in names
        ]
        for round_index in range(ROUND_COUNT):
            for name in names:
                (source_path / name).write_text(f"round {round_index}")
            run_epochfs(*import_arguments)
        stop_path.touch()
        exit_codes = [cluster.wait_for_caller(reader_id, 30) for reader_id in reader_ids]
        if not set(exit_codes) <= {0, 1}:
            raise RuntimeError(f"unexpected exit_codes={exit_codes}")
        return {"missing_name_count": 0}, {"missing_name_count": sum(exit_codes)}


run_reproducer(run_case)
