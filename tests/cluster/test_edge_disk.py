"""Damage to the disk of a running edge."""

import os

from harness import wait_until


def test_an_edge_restarts_itself_after_it_reads_a_damaged_epoch(start_cluster):
    cluster = start_cluster(servers=1, shards=1, lease="4s", mount_options="fold_time=1h")
    (cluster.mounts[0] / "tree").mkdir()
    cluster.flush(0)
    wait_until(lambda: cluster.get_status(0)["edges"]["is_attached"])
    (cluster.mounts[0] / "tree/file").write_text("saved content")
    (segment,) = cluster.directory.glob("data/edge-0/epochs/current/log/*.segment")
    wait_until(lambda: b"saved content" in segment.read_bytes())
    # The edge writes the last block of its log again with each record.
    (cluster.mounts[0] / "tree/padding").write_bytes(padding := os.urandom(1 << 14))
    wait_until(lambda: padding[-100:-50] in segment.read_bytes())
    cluster.kill_node("mount-0")
    with open(segment, "r+b") as file:
        file.seek(file.read().index(b"saved content"))
        file.write(b"damage")

    cluster.up()

    assert (cluster.mounts[1] / "tree/file").read_text() == "saved content"
    wait_until((cluster.directory / "data/edge-0/epochs/damaged").exists, timeout_seconds=30)
    assert "edge-0" in cluster.list_running_nodes()
