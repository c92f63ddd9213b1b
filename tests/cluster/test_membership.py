"""Servers and edges change while a mount writes."""

import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from random import Random

from harness import EPOCHFS, run_epochfs, wait_until


def get_membership(cluster, *options):
    return json.loads(cluster.run_admin("status", "--json", *options).stdout)


def make_content(index):
    return Random(index).randbytes(100_000 if index % 10 == 0 else 100)


@contextmanager
def write_and_verify_files(cluster):
    """Writes on mount 0 during the block, then reads every file on mount 1 and runs fsck."""
    is_stopped = threading.Event()
    (cluster.mounts[0] / "load").mkdir()

    def write_files():
        file_count = 0
        while not is_stopped.wait(0.02):
            (cluster.mounts[0] / "load" / str(file_count)).write_bytes(make_content(file_count))
            file_count += 1
        return file_count

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_files)
        try:
            yield
        finally:
            is_stopped.set()
    for index in range(writer.result()):
        assert (cluster.mounts[1] / "load" / str(index)).read_bytes() == make_content(index)
    cluster.check_file_system(1)


def test_cluster_grows_and_replaces_nodes_under_load(start_cluster):
    cluster = start_cluster(
        servers=3, shards=3, replicas=3, rtt="2ms", **{"spare-servers": 2, "spare-edges": 1}
    )
    old_edge, new_edge = cluster.get_address("edge-0"), cluster.get_address("edge-3")
    with write_and_verify_files(cluster):
        cluster.kill_node("server-0")
        cluster.run_admin("replace-server", 0, cluster.get_address("server-3"))
        cluster.run_admin("add-server", cluster.get_address("server-4"))
        cluster.run_admin("replace-edge", "--site", "site-0", old_edge, new_edge)
        membership = get_membership(cluster, "--wait", "2min")
        cluster.kill_node("edge-0")

    servers = [(s["state"], s["replica_count"], s["leader_count"]) for s in membership["servers"]]
    assert servers == [("removed", 0, 0)] + 4 * [("up", 3, 1)]
    assert [shard["state"] for shard in membership["shards"]] == 4 * ["healthy"]
    edges = {edge["address"]: edge["session_count"] for edge in membership["edges"]}
    assert old_edge not in edges
    assert edges[new_edge] == 2

    cluster.down()
    cluster.up()
    assert (cluster.mounts[0] / "load" / "0").read_bytes() == make_content(0)
    wait_until(lambda: not list(cluster.directory.glob("data/server-0/shard-*")))


def test_admin_writes_the_files_of_new_nodes(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, mounts=0)
    run_epochfs("init", cluster.directory / "cluster.toml", tmp_path)
    host = cluster.get_address("server-0").split(":")[0]
    cluster.run_admin("add-server", f"{host}:1", "--setup", tmp_path)
    cluster.run_admin("add-edge", "--site", "paris", f"{host}:2", "--setup", tmp_path)

    assert f'"--id 1 --listen {host}:1"' in (tmp_path / "server-1" / "options").read_text()
    assert (tmp_path / f"edge-paris-{host}-2" / "credential.pem").exists()
    status_text = cluster.run_admin("status").stdout
    assert "1      down" in status_text
    assert "paris" in status_text
    result = cluster.run_admin("remove-edge", "--site", "paris", f"{host}:3", check=False)
    assert 'is not an edge of site "paris"' in result.stderr


def test_server_with_an_extended_cluster_file_gets_no_replica(start_cluster):
    cluster = start_cluster(servers=1, edges=0, mounts=0, **{"spare-servers": 1})
    old_address, new_address = cluster.get_address("server-0"), cluster.get_address("server-1")
    cluster.kill_node("server-1")
    cluster.delete_node_state("server-1")
    config_path = cluster.directory / "extended.toml"
    config_path.write_text(f'name = "x"\nservers = ["{old_address}", "{new_address}"]\n')
    arguments = [
        *("server", "--config", config_path, "--id", "1"),
        *("--credential", cluster.directory / "credentials" / "server-1.pem"),
        *("--data-directory", cluster.directory / "data" / "server-1"),
    ]
    with subprocess.Popen([EPOCHFS, *arguments], stderr=subprocess.PIPE, text=True) as server:
        try:
            cluster.run_admin("add-server", new_address)
            assert any("was bootstrapped with server_count=1" in line for line in server.stderr)
            result = cluster.run_admin("status", "--json", "--wait=3s", check=False)
            assert "changes are still in progress" in result.stderr and result.returncode == 1
            added = json.loads(result.stdout)["servers"][1]
        finally:
            server.kill()
    assert (added["state"], added["replica_count"]) == ("down", 0)


def test_leader_that_reads_a_corrupt_log_record_is_rebuilt_without_an_operator(start_cluster):
    cluster = start_cluster(servers=3, shards=1, edges=0, rtt="2ms", **{"rebuild-delay": "6s"})
    get_membership(cluster, "--wait", "1min")
    cluster.kill_node("server-2")
    # From then on the leader caches no entry for it.
    wait_until(lambda: get_membership(cluster)["shards"][0]["absent_servers"] == [2])
    content = Random(0).randbytes(900)
    (cluster.mounts[0] / "file").write_bytes(content)
    cluster.flush(0)
    shard_directory = cluster.directory / "data" / "server-0" / "shard-0"
    with max(shard_directory.glob("current/log/*.segment")).open("r+b") as file:
        file.seek(file.read().index(content))
        file.write(b"corruption")
    pid = cluster.get_pid("server-0")

    # The leader reads the record from its disk for the follower that missed it.
    cluster.up()
    wait_until((shard_directory / "damaged").exists)
    wait_until(lambda: get_membership(cluster)["shards"][0]["state"] == "healthy")
    assert (cluster.mounts[1] / "file").read_bytes() == content
    cluster.check_file_system(1)
    assert cluster.get_pid("server-0") == pid


def test_status_waits_for_an_added_server_that_is_down(start_cluster):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0, **{"spare-servers": 1})
    cluster.kill_node("server-1")
    cluster.run_admin("add-server", cluster.get_address("server-1"))

    assert cluster.run_admin("status", "--wait=3s", check=False).returncode == 1

    cluster.run_admin("drain-server", 1)
    assert get_membership(cluster, "--wait=1min")["settled"]
