"""mkdir, mknod, symlink and link fail with ESTALE instead of EEXIST after one move of a directory
by another mount.

Trigger: no fault, default settings. Mount 0 has seen a directory. Mount 1 moves it to another
parent, once, and that call returns. Mount 0 then creates the new name, as `mkdir -p` does, while an
unrelated process on mount 0 renames files between two other directories.
Expected: EEXIST from each call.
Control: no unrelated renames.
"""
import collections
import contextlib
import errno
import os

from support.cluster import start_cluster
from support.runner import IS_CONTROL, Outcome, run_reproducer

ROUND_COUNT = 5


def rename_repeatedly(source_path, target_path):
    while True:
        with contextlib.suppress(FileExistsError):
            os.mknod(source_path)
        os.rename(source_path, target_path)


def run_case():
    results = collections.Counter()
    with start_cluster("--servers=1", "--mounts=2") as cluster:
        for name in ("staging", "published", "temporary-0", "temporary-1", "cache"):
            os.mkdir(cluster.get_path(1, name))
        os.mknod(cluster.get_path(0, "file"))
        for index in range(0 if IS_CONTROL else 2):
            cluster.start_caller(
                rename_repeatedly,
                cluster.get_path(index, f"temporary-{index}/entry"),
                cluster.get_path(index, "cache/entry"),
            )
        calls = {
            "mkdir": os.mkdir,
            "mknod": os.mknod,
            "symlink": lambda path: os.symlink("target", path),
            "link": lambda path: os.link(cluster.get_path(0, "file"), path),
        }
        for round_index in range(ROUND_COUNT):
            for call_name, create_name in calls.items():
                name = f"{call_name}-{round_index}"
                os.mkdir(cluster.get_path(1, f"staging/{name}"))
                os.stat(cluster.get_path(0, f"staging/{name}"))
                os.rename(
                    cluster.get_path(1, f"staging/{name}"), cluster.get_path(1, f"published/{name}")
                )
                try:
                    create_name(cluster.get_path(0, f"published/{name}"))
                    results[f"{call_name} success"] += 1
                except OSError as error:
                    results[
                        "EEXIST"
                        if error.errno == errno.EEXIST
                        else f"{call_name} {errno.errorcode[error.errno]}"
                    ] += 1
    return Outcome(
        not (set(results) != {"EEXIST"}),
        f"expected EEXIST from all {ROUND_COUNT * len(calls)} calls; got {dict(results)}",
    )


run_reproducer(run_case)
