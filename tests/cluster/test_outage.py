"""Restarts in which a server is missing, or in which disks were restored from a copy."""

import errno
import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import pytest
from harness import run_epochfs, wait_until

SERVERS = ["server-0", "server-1", "server-2"]


class ServerLauncher:
    """Starts single servers again. `cluster up` would start all of them."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.processes = []
        self.commands = {
            name: Path(f"/proc/{cluster.get_pid(name)}/cmdline").read_text().split("\0")[:-1]
            for name in SERVERS
        }

    def kill_servers(self, *names):
        for name in names:
            self.cluster.kill_node(name)

    def start_servers(self, *names):
        for name in names:
            with (self.cluster.directory / "log" / f"{name}.log").open("a") as log:
                process = subprocess.Popen(self.commands[name], stdout=log, stderr=log)
            self.processes.append(process)
            (self.cluster.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")


@pytest.fixture
def start_three_servers(start_cluster):
    """Returns a function that starts a cluster with one saved file, and returns its launcher."""
    launchers = []

    def start_launcher(**options):
        cluster = start_cluster(servers=3, edges=1, rtt="0ms", lease="3s", **options)
        (cluster.mounts[0] / "file").write_text("saved")
        cluster.flush(0)
        launchers.append(ServerLauncher(cluster))
        return launchers[-1]

    yield start_launcher
    # `cluster down` does not know these processes, and its mounts need running servers.
    for launcher in launchers:
        for process in launcher.processes:
            process.kill()
            process.wait()
        launcher.cluster.up()


def get_admin_status(cluster):
    return json.loads(cluster.run_admin("status", "--json", check=False).stdout or "{}")


def list_awaited_ids(cluster):
    return [server["id"] for server in get_admin_status(cluster).get("awaited_servers", [])]


def copy_directories(source, destination, names):
    for name in names:
        shutil.rmtree(destination / name, ignore_errors=True)
        shutil.copytree(source / name, destination / name)


def has_io_error(function):
    try:
        function()
    except OSError as error:
        return error.errno == errno.EIO
    return False


def test_old_disk_waits_for_the_server_that_has_the_data(start_three_servers, tmp_path):
    launcher = start_three_servers()
    cluster = launcher.cluster
    cluster.signal_node("server-1", signal.SIGSTOP)
    copy_directories(cluster.directory / "data", tmp_path, ["server-1"])
    cluster.signal_node("server-1", signal.SIGCONT)
    launcher.kill_servers("server-2")
    (cluster.mounts[0] / "file").write_text("saved on two servers")
    cluster.flush(0)
    launcher.kill_servers("server-0", "server-1")
    copy_directories(tmp_path, cluster.directory / "data", ["server-1"])

    launcher.start_servers("server-1", "server-2")
    wait_until(lambda: list_awaited_ids(cluster) == [0])
    time.sleep(20)
    assert list_awaited_ids(cluster) == [0]
    launcher.start_servers("server-0")
    assert (cluster.mounts[1] / "file").read_text() == "saved on two servers"
    cluster.check_file_system(0)


def test_server_that_dies_during_an_outage_is_declared_lost(start_three_servers):
    launcher = start_three_servers()
    cluster = launcher.cluster
    launcher.kill_servers(*SERVERS)
    launcher.start_servers("server-1", "server-2")
    wait_until(lambda: list_awaited_ids(cluster) == [0])

    advice = f"wait for server 0 ({cluster.get_address('server-0')})"
    assert advice in cluster.run_admin("status", check=False).stdout
    assert advice in run_epochfs("status", cluster.mounts[0]).stdout
    assert "waits for server_ids=[0]" in (cluster.directory / "log/server-1.log").read_text()
    assert "is not lost" in cluster.run_admin("declare-lost", 1, check=False).stderr
    assert "server_count=3" in cluster.run_admin("declare-lost", 3, check=False).stderr

    cluster.run_admin("declare-lost", 0)
    assert (cluster.mounts[1] / "file").read_text() == "saved"
    launcher.kill_servers("server-1", "server-2")
    launcher.start_servers("server-1", "server-2")
    (cluster.mounts[1] / "file").write_text("saved after another restart")
    cluster.flush(1)


def test_lost_server_blocks_no_restart_and_counts_again_after_its_return(start_three_servers):
    launcher = start_three_servers(**{"rebuild-delay": "6s"})
    cluster = launcher.cluster
    launcher.kill_servers("server-2")
    wait_until(lambda: get_admin_status(cluster)["servers"][2]["state"] == "lost")
    launcher.kill_servers("server-0", "server-1")
    launcher.start_servers("server-0", "server-1")
    (cluster.mounts[0] / "file").write_text("saved without server 2")
    cluster.flush(0)

    launcher.start_servers("server-2")
    wait_until(
        lambda: all(
            shard["state"] == "healthy" and not shard["absent_servers"]
            for shard in get_admin_status(cluster)["shards"]
        )
    )
    launcher.kill_servers("server-0")
    assert (cluster.mounts[1] / "file").read_text() == "saved without server 2"


@pytest.mark.parametrize("is_copy_online", [False, True])
def test_mounts_fail_after_a_restore_of_all_servers(start_three_servers, tmp_path, is_copy_online):
    launcher = start_three_servers()
    cluster = launcher.cluster
    mount = cluster.mounts[0]
    for name in SERVERS:
        (cluster.signal_node if is_copy_online else cluster.kill_node)(
            name, signal.SIGSTOP if is_copy_online else signal.SIGTERM
        )
    copy_directories(cluster.directory / "data", tmp_path, SERVERS)
    if is_copy_online:
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGCONT)
    else:
        cluster.up()
    (mount / "file").write_text("lost")
    (mount / "lost").write_text("lost")
    cluster.flush(0)
    assert (cluster.mounts[1] / "lost").read_text() == "lost"

    with (mount / "lost").open("rb", buffering=0) as open_file:
        open_file.read()
        launcher.kill_servers(*SERVERS)
        copy_directories(tmp_path, cluster.directory / "data", SERVERS)
        cluster.up()
        wait_until(lambda: has_io_error(lambda: os.pread(open_file.fileno(), 4, 0)))
    wait_until(lambda: has_io_error((cluster.mounts[1] / "lost").read_text))
    assert has_io_error(lambda: os.listdir(mount))
    assert has_io_error((mount / "directory").mkdir)
    for command in ("flush", "recover"):
        assert "restored from an earlier copy" in run_epochfs(command, mount, check=False).stderr
    assert "restored from an earlier copy" in run_epochfs("status", mount).stdout
    assert "restored from an earlier copy" in (cluster.directory / "log/mount-0.log").read_text()

    for index in range(2):
        cluster.kill_node(f"mount-{index}", signal.SIGTERM)
    cluster.up()
    assert os.listdir(mount) == ["file"]
    assert (mount / "file").read_text() == "saved"
    (mount / "new").write_text("new")
    assert (cluster.mounts[1] / "new").read_text() == "new"
    cluster.check_file_system(0)


def test_server_with_another_cluster_file_joins_no_group(start_three_servers, tmp_path):
    launcher = start_three_servers()
    cluster = launcher.cluster
    cluster.down()
    for name in SERVERS:
        cluster.delete_node_state(name)
    original = cluster.directory / "cluster.toml"
    other = tmp_path / "cluster.toml"
    other.write_text("shard_count = 7\n" + original.read_text())
    launcher.commands["server-2"] = [
        argument.replace(str(original), str(other)) for argument in launcher.commands["server-2"]
    ]
    launcher.start_servers(*SERVERS)
    wait_until(lambda: 2 in list_awaited_ids(cluster))
    assert "ignoring server_id=2" in (cluster.directory / "log/server-0.log").read_text()
    launcher.kill_servers("server-2")
    cluster.delete_node_state("server-2")
