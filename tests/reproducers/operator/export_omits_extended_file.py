"""`admin export` omits a file that the evicted epochs have only extended.

Trigger: they extend a committed file with ftruncate. With --control they shorten it.

Expected: files/image exists and starts with the committed bytes.
"""

import os

from support.cluster import start_cluster
from support.processes import require_within, run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_export():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s"
    ) as cluster:
        mount_path = cluster.get_mount_path(0)
        (mount_path / "image").write_text("..... committed")
        os.truncate(mount_path / "image", 2000)
        run_epochfs("flush", mount_path)
        session_id = cluster.get_status(0)["session"]["session_id"]

        cluster.run_cluster_command("partition", "site-0")
        with open(mount_path / "image", "r+b", buffering=0) as file:
            file.truncate(1000 if IS_CONTROL else 3000)
        require_within(
            lambda: cluster.run_admin("evict", "--session", session_id, check=False).returncode
            == 0,
            40,
            "the eviction",
            1,
        )
        cluster.run_cluster_command("heal")

        disk_path = cluster.work_directory / "disk"
        disk_path.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=256M", "tmpfs", disk_path)
        output_directory = disk_path / "rescued"
        result = cluster.run_admin(
            "export", "--session", session_id, "--output", output_directory, check=False
        )
        print(result.stdout, result.stderr)
        contents = {
            str(path.relative_to(output_directory)): run_command("head", "-c", 15, path).stdout
            for path in output_directory.glob("*/image")
        }
        expected = {"files/image": "..... committed"}
        return Outcome(
            contents == expected,
            f"expected {expected}; got exit_status={result.returncode} and {contents}",
        )


run_reproducer(check_export)
