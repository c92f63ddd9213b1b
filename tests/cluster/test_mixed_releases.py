"""Clusters in which the binary of an earlier release runs beside the current one."""

import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import EPOCHFS, REPOSITORY, TIMEOUT_SECONDS, wait_until
from posix_support import make_mount_command, needs_root
from test_upgrade import Workload

pytestmark = needs_root


LATEST_FORMAT_VERSION = 5
FORMAT_VERSIONS = {"0.3.0": 3, "0.4.0": 4}


@pytest.fixture
def old_version():
    return "0.3.0"


@pytest.fixture
def old_binary(old_version):
    path = REPOSITORY / "build-releases" / old_version / "epochfs"
    if not path.exists():
        pytest.skip(f"{path} is not built")
    return path


@pytest.fixture
def old_cluster(old_binary, start_cluster, tmp_path):
    options = ["--servers=3", "--shards=2", "--rtt=4ms"]
    command = [old_binary, "cluster", "up", tmp_path / "cluster", *options]
    subprocess.run(command, check=True, timeout=TIMEOUT_SECONDS)
    return start_cluster(tmp_path / "cluster")


def get_membership(cluster):
    return json.loads(cluster.run_admin("status", "--json").stdout)


def get_mount_error(cluster, binary, directory):
    path = directory / "mount"
    path.mkdir()
    command = [binary, *make_mount_command(cluster, path)[1:]]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    if result.returncode == 0:
        subprocess.run(["umount", path], check=True)
    assert result.returncode != 0
    return result.stderr


@pytest.mark.parametrize("old_version", FORMAT_VERSIONS)
def test_rolling_upgrade_under_load_causes_no_error(old_cluster, old_binary, old_version, tmp_path):
    cluster = old_cluster
    has_older_format = FORMAT_VERSIONS[old_version] < LATEST_FORMAT_VERSION
    first, second = cluster.mounts
    workload = Workload(first / "a", second / "a")
    stop_event = threading.Event()

    def wait_for_progress():
        target_count = workload.completed_count + 8
        wait_until(lambda: result.done() or workload.completed_count >= target_count)

    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(workload.run_until, stop_event)
        try:
            for name in [f"{role}-{index}" for role in ("server", "edge") for index in range(3)]:
                wait_for_progress()
                if has_older_format:
                    assert cluster.run_admin("finalize-upgrade", check=False).returncode == 1
                cluster.kill_node(name, signal.SIGTERM)
                cluster.up()
            wait_until(lambda: get_membership(cluster)["format_version"] == LATEST_FORMAT_VERSION)
            wait_for_progress()
        finally:
            stop_event.set()
    result.result()

    # An old and a new mount take turns at changing one file.
    cluster.kill_node("mount-1", signal.SIGTERM)
    cluster.up()
    for index in range(4):
        with open(cluster.mounts[1 - index % 2] / "reserved", "r+b" if index else "wb") as file:
            os.posix_fallocate(file.fileno(), 0, (index + 1) << 20)
            os.pwrite(file.fileno(), b"x", index)
    assert (second / "reserved").read_bytes() == b"xxxx".ljust(4 << 20, b"\0")

    session_id = str(cluster.get_status(0)["session"]["session_id"])
    if has_older_format:
        assert session_id in cluster.run_admin("finalize-upgrade", check=False).stderr
    assert get_membership(cluster)["min_peer_format_version"] == 3
    cluster.kill_node("mount-0", signal.SIGTERM)
    cluster.up()
    cluster.run_admin("finalize-upgrade")
    if has_older_format:
        error = get_mount_error(cluster, old_binary, tmp_path)
        assert "install the release of the servers" in error
    numbers = (first / "a/journal").read_text().split()
    assert numbers == [str(number) for number in range(workload.completed_count)]
    cluster.check_file_system(0)


@pytest.mark.parametrize("old_server_id", [0, 1])
def test_mount_is_refused_while_one_server_is_not_upgraded(old_cluster, tmp_path, old_server_id):
    for server_id in {0, 1, 2} - {old_server_id}:
        old_cluster.kill_node(f"server-{server_id}", signal.SIGTERM)
    old_cluster.up()

    assert "older release" in get_mount_error(old_cluster, EPOCHFS, tmp_path)


def test_restored_cluster_refuses_the_previous_release(old_cluster, old_binary, tmp_path):
    (old_cluster.mounts[0] / "file").write_text("content")
    old_cluster.down()
    old_cluster.restore_servers(tmp_path / "restore.plan")
    old_cluster.up()

    assert (old_cluster.mounts[1] / "file").read_text() == "content"
    assert "release 0.4.0 or later" in get_mount_error(old_cluster, old_binary, tmp_path)


def test_old_server_with_an_empty_disk_takes_no_part(old_binary, start_cluster, tmp_path):
    cluster = start_cluster(tmp_path / "cluster", servers=3, shards=1, edges=0, rtt="2ms")
    with open(f"/proc/{cluster.get_pid('server-0')}/cmdline") as file:
        arguments = file.read().split("\0")[1:-1]
    cluster.kill_node("server-0", signal.SIGTERM)
    cluster.delete_node_state("server-0")
    log_path = cluster.directory / "log/server-1.log"

    with subprocess.Popen([old_binary, *arguments]) as server:
        try:
            wait_until(lambda: "ignoring server_id=0" in log_path.read_text())
            wait_until(lambda: "Server 0 does not support" in cluster.run_admin("status").stdout)
            wait_until((cluster.directory / "data/server-0/cluster-map").exists)
            assert 0 not in get_membership(cluster)["shards"][0]["healthy_servers"]
        finally:
            server.kill()

    cluster.up()
    wait_until(lambda: get_membership(cluster)["shards"][0]["state"] == "healthy")
