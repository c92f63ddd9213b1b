"""`admin export` fails on a slow link.

Trigger: an office with a link of 4 Mbit/s is cut off. Its mount saves 7 versions of a file of 1
MiB. The session is evicted, the link returns, and all three edges run. With --control the link has
1 Gbit/s.

Expected: one of two attempts to export succeeds, and yields the last version.
"""

import os

from support.cluster import start_cluster
from support.processes import require_within, run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

VERSION_COUNT = 7
ATTEMPT_COUNT = 2


def check_export():
    options = ["--servers", 1, "--shards", 1, "--mounts", 1, "--lease", "8s"]
    with start_cluster(*options, "--bandwidth", "1Gbit" if IS_CONTROL else "4Mbit") as cluster:
        path = cluster.get_mount_path(0) / "file"
        path.write_bytes(b"committed")
        run_epochfs("flush", path)
        session_id = cluster.get_status(0)["session"]["session_id"]
        cluster.run_cluster_command("partition", "site-0")
        source_path = cluster.work_directory / "version"
        for _ in range(VERSION_COUNT):
            source_path.write_bytes(os.urandom(1 << 20))
            run_command("cp", source_path, path, timeout=10)
        require_within(
            lambda: cluster.run_admin("evict", "--session", session_id, check=False).returncode
            == 0,
            40,
            "the eviction",
            1,
        )
        cluster.run_cluster_command("heal")

        for attempt in range(ATTEMPT_COUNT):
            output_directory = cluster.work_directory / f"rescued-{attempt}"
            result = cluster.run_admin(
                "export",
                "--session",
                session_id,
                "--output",
                output_directory,
                check=False,
                timeout=120,
            )
            print(result.stdout + result.stderr, end="")
            if result.returncode == 0:
                is_equal = (
                    output_directory / "files/file"
                ).read_bytes() == source_path.read_bytes()
                return Outcome(
                    is_equal, f"expected the last version; got an export with is_equal={is_equal}"
                )
        return Outcome(False, f"expected the last version; got {ATTEMPT_COUNT} failed exports")


run_reproducer(check_export)
