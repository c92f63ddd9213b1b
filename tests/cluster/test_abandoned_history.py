"""Servers that were added after a backup, and that return with their disks after its restore."""

import json
import shutil
import signal

from harness import run_epochfs, wait_until


def get_membership(cluster, *options):
    return json.loads(cluster.run_admin("status", "--json", *options).stdout)


def test_shards_refuse_the_leaders_of_an_abandoned_history(start_cluster, tmp_path):
    cluster = start_cluster(
        servers=1, shards=2, replicas=1, edges=0, rtt="2ms", **{"spare-servers": 1}
    )
    data = cluster.directory / "data"
    cluster.down()
    shutil.copytree(data / "server-0", tmp_path / "backup")
    cluster.up()
    cluster.run_admin("add-server", cluster.get_address("server-1"))
    assert len(get_membership(cluster, "--wait=1min")["shards"]) == 4
    cluster.down()
    cluster.delete_node_state("server-0")
    shutil.move(tmp_path / "backup", data / "server-0")
    shutil.move(data / "server-1", tmp_path / "abandoned")
    cluster.up()
    for index, mount in enumerate(cluster.mounts):
        (mount / str(index)).write_text("before")

    cluster.kill_node("server-1", signal.SIGTERM)
    cluster.delete_node_state("server-1")
    shutil.move(tmp_path / "abandoned", data / "server-1")
    log_path = cluster.directory / "log/server-1.log"
    term_count = log_path.read_text().count("leading term=")
    cluster.up()
    wait_until(lambda: log_path.read_text().count("leading term=") >= term_count + 2)

    assert len(get_membership(cluster, "--wait=20s")["shards"]) == 2
    for index, mount in enumerate(reversed(cluster.mounts)):
        assert (mount / str(index)).read_text() == "before"
        (mount / str(index)).write_text("after")
    cluster.check_file_system(0)


def restore_backup(cluster, tmp_path):
    """Leaves the cluster stopped. Returns the data directories of the abandoned history."""
    data = cluster.directory / "data"
    cluster.down()
    shutil.copytree(data, tmp_path / "backup", ignore=shutil.ignore_patterns("mount-*"))
    cluster.up()
    (cluster.mounts[0] / "file").write_text("abandoned")
    cluster.down()
    shutil.move(data, tmp_path / "abandoned")
    shutil.move(tmp_path / "backup", data)
    cluster.up()
    (cluster.mounts[0] / "file").write_text("restored")
    cluster.down()
    return tmp_path / "abandoned"


def test_server_refuses_a_replica_of_an_abandoned_history(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, shards=1, replicas=1, edges=0, mounts=1, rtt="2ms")
    abandoned = restore_backup(cluster, tmp_path)
    replica = cluster.directory / "data/server-0/shard-0"
    shutil.rmtree(replica)
    shutil.move(abandoned / "server-0/shard-0", replica)

    assert run_epochfs("cluster", "up", cluster.directory, check=False).returncode == 1

    log = (cluster.directory / "log/server-0.log").read_text()
    assert 'shard-0" does not share the history' in log


def test_first_listed_server_with_the_original_disk_blocks_no_command(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, shards=1, edges=0, mounts=1, rtt="2ms")
    (cluster.mounts[0] / "file").write_text("abandoned")
    cluster.down()
    shutil.copytree(cluster.directory / "data/server-0", tmp_path / "abandoned")
    cluster.restore_servers(tmp_path / "restore.plan")
    cluster.up()
    (cluster.mounts[0] / "file").write_text("restored")
    cluster.kill_node("mount-0", signal.SIGTERM)
    cluster.kill_node("server-0", signal.SIGTERM)
    cluster.delete_node_state("server-0")
    shutil.move(tmp_path / "abandoned", cluster.directory / "data/server-0")
    cluster.up()

    assert (cluster.mounts[0] / "file").read_text() == "restored"
    wait_until(lambda: get_membership(cluster)["servers"][0]["state"] == "down")

    cluster.kill_node("server-0", signal.SIGTERM)
    cluster.delete_node_state("server-0")
    cluster.up()
    wait_until(lambda: get_membership(cluster)["shards"][0]["state"] == "healthy")
