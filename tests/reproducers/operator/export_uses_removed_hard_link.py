"""`admin export` puts a file under a removed link, and omits its remaining name.

Trigger: a committed file has the names `report` and `snapshot`. During an office cut the mount
removes `snapshot` and rewrites `report`. The session is evicted and exported. With --control
`snapshot` is a separate copy.

Expected: files/ has exactly `report`.
"""

import os

from support.cluster import start_cluster
from support.processes import require_within, run_command, run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer


def check_export():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=4ms", "--lease=4s"
    ) as cluster:
        report_path, snapshot_path = (
            cluster.get_mount_path(0) / name for name in ("report", "snapshot")
        )
        report_path.write_text("old")
        run_command("cp" if IS_CONTROL else "ln", report_path, snapshot_path)
        run_epochfs("flush", report_path)
        session_id = cluster.get_status(0)["session"]["session_id"]

        cluster.run_cluster_command("partition", "site-0")
        snapshot_path.unlink()
        report_path.write_text("new")
        require_within(
            lambda: cluster.run_admin("evict", "--session", session_id, check=False).returncode
            == 0,
            40,
            "the eviction",
            1,
        )
        cluster.run_cluster_command("heal")
        output_directory = cluster.work_directory / "rescued"
        cluster.run_admin("export", "--session", session_id, "--output", output_directory)
        print((output_directory / "changes.jsonl").read_text(), end="")
        names = os.listdir(output_directory / "files")
        return Outcome(names == ["report"], f"expected ['report'] in files/; got {names}")


run_reproducer(check_export)
