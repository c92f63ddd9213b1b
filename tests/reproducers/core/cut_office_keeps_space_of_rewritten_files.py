"""Files that a cut office has merely listed still keep their space after their deletion, if another
office had rewritten them between the listing and the cut.

Trigger: a mount runs `ls -l`, changes nothing and has no file open. Another office overwrites the
files. The first office is cut off. The other deletes the files and writes the same amount again.
Expected: the writes succeed. With --control, the files are not overwritten, as in bug 667.
"""

import os
import shutil

from support.cluster import start_cluster
from support.files import MIB, get_outcome, write_random_file
from support.processes import run_command, wait_until
from support.runner import IS_CONTROL, Outcome, run_reproducer
from support.space import format_usage


def write_artifacts(path):
    os.makedirs(path, exist_ok=True)
    for index in range(20):
        write_random_file(f"{path}/{index}", MIB)


def run_case():
    options = ["--servers=1", "--shards=1", "--sites=2", "--rtt=4ms", "--capacity=32MiB"]
    with start_cluster(*options, "--edges=1", "--lease=3s", "-o", "busy_poll=0") as cluster:
        write_artifacts(path := cluster.get_path(0, "artifacts"))
        cluster.flush_mount(0)
        run_command("ls", "-l", cluster.get_path(1, "artifacts"))
        if not IS_CONTROL:
            write_artifacts(path)
            cluster.flush_mount(0)
        cluster.partition_nodes("site-1")
        shutil.rmtree(path)

        def replace_artifacts():
            outcome = get_outcome(write_artifacts, path)
            shutil.rmtree(path)
            cluster.flush_mount(0)
            print(f"writing 20 MiB: {outcome}")
            return outcome == "ok"

        is_written = wait_until(replace_artifacts, 8, 2)
        return Outcome(
            is_written,
            f"expected a successful write; got {is_written=} with names="
            f"{os.listdir(cluster.get_path(0))} and {format_usage(cluster.get_path(0))}",
        )


run_reproducer(run_case)
