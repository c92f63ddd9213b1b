"""The commands that manage a local cluster, and the daemons that they start."""

import os
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from harness import EPOCHFS, Cluster, list_mount_points, run_epochfs

SMALL = {"servers": 1, "edges": 0, "mounts": 1, "rtt": "0ms", "lease": "3s"}
DAEMONS_ONLY = {"servers": 2, "edges": 1, "mounts": 0}


def get_pids(cluster):
    return {name: cluster.get_pid(name) for name in cluster.list_running_nodes()}


def get_error(*arguments):
    result = run_epochfs(*arguments, check=False)
    assert result.returncode != 0
    assert result.stderr.count("\n") == 1
    return result.stderr


def test_up_starts_each_node_in_its_own_session(start_cluster):
    cluster = start_cluster(servers=3, sites=2, edges=1, mounts=3, rtt="0ms")

    pids = get_pids(cluster)
    expected_names = [f"server-{index}" for index in range(3)] + ["edge-0", "edge-1"]
    assert list(pids) == expected_names + [f"mount-{index}" for index in range(3)]
    for name, pid in pids.items():
        assert os.getsid(pid) == pid
        assert Path(f"/proc/{pid}/fd/1").readlink() == cluster.directory / "log" / f"{name}.log"
        assert (cluster.directory / "data" / name).is_dir()
    assert list_mount_points(cluster.directory) == cluster.mounts
    assert [mount.stat().st_uid for mount in cluster.mounts] == [os.geteuid()] * 3


def test_up_restarts_only_the_stopped_nodes(start_cluster):
    cluster = start_cluster(servers=3, edges=1, rtt="0ms", lease="3s")
    (cluster.mounts[0] / "file").write_text("content")
    old_pids = get_pids(cluster)
    cluster.kill_node("server-1")
    cluster.delete_node_state("server-1")
    cluster.signal_node("mount-1", signal.SIGKILL)

    cluster.up()

    new_pids = get_pids(cluster)
    assert [name for name in old_pids if old_pids[name] != new_pids[name]] == [
        "server-1",
        "mount-1",
    ]
    assert (cluster.mounts[1] / "file").read_text() == "content"


def test_up_replaces_a_mount_whose_daemon_outlives_umount(start_cluster):
    cluster = start_cluster(**SMALL)
    (cluster.mounts[0] / "file").write_text("content")
    old_pid = cluster.get_pid("mount-0")
    # The daemon cannot close its session while the server is stopped.
    cluster.signal_node("server-0", signal.SIGSTOP)
    subprocess.run(["fusermount3", "-u", "-z", cluster.mounts[0]], check=True)

    with ThreadPoolExecutor() as executor:
        up = executor.submit(cluster.up)
        wait([up], timeout=1)
        cluster.signal_node("server-0", signal.SIGCONT)
        up.result()

    assert cluster.get_pid("mount-0") != old_pid
    assert (cluster.mounts[0] / "file").read_text() == "content"


def test_up_keeps_the_saved_settings(start_cluster):
    cluster = start_cluster(**DAEMONS_ONLY)

    result = run_epochfs("cluster", "up", cluster.directory, "--servers", 3)

    assert "settings saved in" in result.stderr
    assert cluster.list_running_nodes() == ["server-0", "server-1", "edge-0"]


def test_directory_may_be_relative_and_long_and_contain_spaces(start_cluster, tmp_path):
    relative_path = Path("a directory, with spaces") / ("x" * 200)
    cluster = start_cluster(tmp_path / relative_path, **SMALL)
    (cluster.mounts[0] / "file").write_text("content")

    run_epochfs("cluster", "down", relative_path, cwd=tmp_path)
    assert list_mount_points(tmp_path) == []
    run_epochfs("cluster", "up", f"./{relative_path}/", cwd=tmp_path)

    assert (cluster.mounts[0] / "file").read_text() == "content"


def test_down_flushes_stopped_and_partitioned_nodes(start_cluster):
    cluster = start_cluster(servers=3, edges=0, rtt="10ms", mount_options="close=async")
    (cluster.mounts[0] / "file").write_text("content")
    cluster.partition("site-0")
    cluster.signal_node("mount-0", signal.SIGSTOP)
    cluster.signal_node("server-0", signal.SIGSTOP)
    cluster.kill_node("server-2")
    cluster.kill_node("mount-1")

    cluster.down()

    assert cluster.list_running_nodes() == []
    assert list_mount_points(cluster.directory) == []
    cluster.up()
    assert (cluster.mounts[1] / "file").read_text() == "content"


def test_down_without_servers_keeps_the_files_saved_on_edges(start_cluster):
    cluster = start_cluster(servers=1, rtt="10ms", lease="3s")
    (cluster.mounts[0] / "file").write_text("content")
    cluster.kill_node("server-0")

    cluster.down()

    assert cluster.list_running_nodes() == []
    assert list_mount_points(cluster.directory) == []
    cluster.up()
    assert (cluster.mounts[1] / "file").read_text() == "content"


def test_stale_pid_files_never_signal_another_process(start_cluster):
    cluster = start_cluster(**DAEMONS_ONLY)
    old_pid = cluster.get_pid("server-0")
    cluster.kill_node("server-0")
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other_process:
        for path in cluster.directory.glob("run/server-0.*"):
            path.write_text(path.read_text().replace(str(old_pid), str(other_process.pid), 1))

        cluster.down()

        assert other_process.poll() is None


def test_down_on_a_copied_directory_leaves_the_original_running(start_cluster, tmp_path):
    cluster = start_cluster(**DAEMONS_ONLY)
    shutil.copytree(cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))

    Cluster(tmp_path / "copy").down()

    assert cluster.list_running_nodes() == ["server-0", "server-1", "edge-0"]


def test_partition_blocks_a_site_until_heal(start_cluster):
    cluster = start_cluster(servers=1, sites=2, edges=0, rtt="0ms", lease="60s")
    (cluster.mounts[1] / "file").write_text("content")
    cluster.partition("site-0")

    with ThreadPoolExecutor() as executor:
        read = executor.submit((cluster.mounts[0] / "file").read_text)
        try:
            cluster.flush(1)
            with pytest.raises(TimeoutError):
                read.result(timeout=1)
        finally:
            cluster.heal()
        assert read.result() == "content"


def test_capacity_limits_the_reported_size(start_cluster):
    cluster = start_cluster(capacity="256MiB", **SMALL)

    usage = os.statvfs(cluster.mounts[0])

    assert usage.f_blocks * usage.f_frsize == 256 * 2**20


@pytest.mark.parametrize(
    "arguments, expected_message",
    [
        (["--rtt", "40"], '--rtt: "40" is not a duration'),
        (["--bandwidth", "1GB"], '--bandwidth: "1GB" is not a rate'),
        (["--servers", "0"], "--servers"),
        (["--lease", "1ms"], "expected a duration from 1s to 1h"),
        (["--servers", "2", "--replicas", "3"], "replica_count = 3"),
        (["--servers", "1", "-o", "close=sometimes"], "sometimes"),
    ],
)
def test_failed_first_up_names_the_cause_and_can_be_repeated(
    start_cluster, tmp_path, arguments, expected_message
):
    assert expected_message in get_error("cluster", "up", tmp_path, *arguments)

    cluster = start_cluster(tmp_path, **DAEMONS_ONLY)
    assert cluster.list_running_nodes() == ["server-0", "server-1", "edge-0"]


def test_commands_reject_unknown_directories_and_names(start_cluster, tmp_path):
    cluster = start_cluster(**DAEMONS_ONLY)

    assert "not the directory of a local cluster" in get_error("cluster", "down", tmp_path)
    assert '"server-2"' in get_error("cluster", "partition", cluster.directory, "server-2")


def test_server_refuses_the_data_directory_of_another_server(start_cluster):
    cluster = start_cluster(**DAEMONS_ONLY)
    cluster.down()
    (cluster.directory / "data" / "server-0").rename(cluster.directory / "data" / "unused")
    (cluster.directory / "data" / "server-1").rename(cluster.directory / "data" / "server-0")

    error = get_error("cluster", "up", cluster.directory)

    assert "server-0 exited with status 1" in error
    assert 'belongs to another node; expected "server 0"' in error


@pytest.mark.parametrize(
    "name, arguments", [("server-0", ["server"]), ("edge-0", ["edge", "--site", "site-0"])]
)
def test_daemon_exits_cleanly_on_sigterm(start_cluster, name, arguments):
    cluster = start_cluster(**DAEMONS_ONLY)
    cluster.kill_node(name)
    command = [EPOCHFS, *arguments, "--id", "0", "--config", "cluster.toml"]
    command += ["--credential", f"credentials/{name}.pem", "--data-directory", f"data/{name}"]

    with subprocess.Popen(command, cwd=cluster.directory, stderr=subprocess.PIPE) as daemon:
        assert any(b"listens on" in line for line in daemon.stderr)
        daemon.terminate()
        daemon.communicate()

    assert daemon.returncode == 0
