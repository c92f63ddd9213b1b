"""A listing omits names whose XXH3 hashes are equal.

Trigger: create 3,000 names of 32 bytes that start with the first 8 bytes of XXH3's default secret.
Expected: `readdir` returns all of them on both mounts. `--control` uses another prefix.
"""
import os

from support.cluster import start_cluster
from support.processes import run_command
from support.runner import IS_CONTROL, make_outcome, run_reproducer

NAME_COUNT = 3000


def check_listing():
    with start_cluster(
        "--servers=1",
        "--shards=1",
        "--edges=0",
        "--rtt=2ms",
        "-o",
        "close=async",
        "-o",
        "busy_poll=0",
    ) as cluster:
        prefix = b"ordinary" if IS_CONTROL else bytes.fromhex("b8fe6c3923a44bbe")
        names = [prefix + b"%08d" % index + b"x" * 16 for index in range(NAME_COUNT)]
        directories = [
            os.fsencode(mount / "directory")
            for mount in list(map(cluster.get_mount_path, range(2)))
        ]
        os.mkdir(directories[0])
        for name in names:
            open(directories[0] + b"/" + name, "w").close()
        listed_counts = [len(os.listdir(directory)) for directory in directories]
        found_count = sum(os.path.exists(directories[1] + b"/" + name) for name in names)
        copy = run_command(
            "cp",
            "-a",
            cluster.get_mount_path(1) / "directory",
            cluster.directory / "copy",
            check=False,
        )
        print(
            f"cp -a: status={copy.returncode}",
            f"file_count={len(os.listdir(cluster.directory / 'copy'))}",
        )
        return make_outcome(
            listed_counts == [NAME_COUNT] * 2,
            f"{NAME_COUNT} names in each listing",
            f"listed_counts={listed_counts}, and stat finds {found_count}",
        )


run_reproducer(check_listing)
