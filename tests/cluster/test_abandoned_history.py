"""Servers that were added after a backup, and that return with their disks after its restore."""

import json
import shutil
import signal

from harness import wait_until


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
