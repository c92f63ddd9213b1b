"""`admin export` succeeds after its reads have timed out, with a partial file that has no path.

Trigger: an evicted session has a saved append to a file on another shard than its home shard. That
shard is down during the export.
Expected: the export fails, and a repeated one gets the whole file once the shard is back.
Control: all shards answer, and the first export succeeds.
"""

import time

from support.cluster import start_cluster
from support.processes import require_within
from support.runner import IS_CONTROL, run_reproducer

CLUSTER_OPTIONS = "--servers=3 --shards=3 --replicas=1 --sites=3 --mounts=3 --edges=1 --lease=6s"


def run_case():
    with start_cluster(*CLUSTER_OPTIONS.split()) as cluster:
        session_ids = [cluster.get_status(index)["session"]["session_id"] for index in range(3)]
        session_id = min(session_ids)
        creator_index, writer_index = map(session_ids.index, (max(session_ids), session_id))
        path = cluster.get_mount_path(creator_index) / "project/notes"
        path.parent.mkdir()
        path.touch()
        shard_id = path.stat().st_ino >> 48
        assert shard_id != session_id >> 48
        shard = cluster.get_status(creator_index)["cluster"]["shards"][shard_id]
        server_name = f"server-{shard['leader_server_id']}"
        with open(cluster.get_path(writer_index, "project/notes"), "ab", buffering=0) as file:
            for _ in range(100):  # A run of changes makes the file's lease edge-backed.
                file.write(b"committed\n")
                time.sleep(0.02)
            cluster.flush_mount(writer_index)
            cluster.partition_nodes(f"site-{writer_index}")
            file.write(b"saved\n")
        cluster.kill_node(f"mount-{writer_index}")
        require_within(
            lambda: cluster.run_admin("evict", "--session", session_id, check=False).returncode
            == 0,
            60,
            "the eviction",
            1,
        )
        cluster.heal_partitions()

        def run_export(name):
            output_directory = cluster.work_directory / name
            arguments = ["export", "--session", session_id, "--output", output_directory]
            return cluster.run_admin(*arguments, check=False, timeout=300).returncode

        if not IS_CONTROL:
            cluster.kill_node(server_name)
        first_status = run_export("first")
        if not IS_CONTROL:
            cluster.start_node(server_name)
        second_status = run_export("second")
        content = (cluster.work_directory / "second/files/project/notes").read_text()
        is_complete = content == "committed\n" * 100 + "saved\n"
        return (int(not IS_CONTROL), 0, True), (first_status, second_status, is_complete)


run_reproducer(run_case)
