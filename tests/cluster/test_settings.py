"""Settings of the cluster file that change, or that differ between servers."""

import signal
import subprocess

import pytest
from harness import wait_until

SERVER_NAMES = ["server-0", "server-1", "server-2"]


def change_setting(cluster, old_line, new_line):
    path = cluster.directory / "cluster.toml"
    assert old_line in path.read_text()
    path.write_text(path.read_text().replace(old_line, new_line))


def restart_nodes(cluster, names):
    for name in names:
        cluster.kill_node(name, signal.SIGTERM)
        cluster.up()


@pytest.mark.parametrize("old_lease, new_lease", [("10s", "2s"), ("2s", "10s")])
def test_changed_lease_causes_no_stale_read(start_cluster, old_lease, new_lease):
    cluster = start_cluster(servers=3, shards=1, rtt="4ms", lease=old_lease)
    reader_path, writer_path = (mount / "file" for mount in cluster.mounts)
    writer_path.write_text("old")
    change_setting(cluster, f'lease = "{old_lease}"', f'lease = "{new_lease}"')
    restart_nodes(cluster, SERVER_NAMES)
    assert reader_path.read_text() == "old"

    cluster.partition("mount-0")
    writer_path.write_text("new")
    cluster.flush(1)

    with subprocess.Popen(["cat", reader_path], stdout=subprocess.PIPE, text=True) as reader:
        with pytest.raises(subprocess.TimeoutExpired):
            reader.wait(timeout=1)
        cluster.heal()
        assert reader.communicate()[0] == "new"


def test_new_cluster_adopts_the_latest_format_version(start_cluster):
    cluster = start_cluster(servers=3, mounts=0)
    for name in SERVER_NAMES:
        path = cluster.directory / "data" / name / "cluster-map"
        wait_until(path.exists)
        # A server can store a map of version 1 before all have reported their versions.
        wait_until(lambda: path.read_bytes().splitlines()[1] == b"epochfs cluster map version 5")
