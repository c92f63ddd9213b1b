"""A copy of a grown cluster's backup runs on other addresses, beside the original."""

import shutil
import socket
import subprocess
from contextlib import contextmanager

import pytest
from harness import EPOCHFS, run_epochfs, wait_until


@pytest.fixture
def grown_cluster(start_cluster, tmp_path):
    """Server 1 has replaced the only bootstrap server. `tmp_path` has the files of its copy."""
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0, **{"spare-servers": 1})
    cluster.run_admin("replace-server", 0, cluster.get_address("server-1"))
    cluster.run_admin("status", "--wait=2min")
    cluster.down()
    shutil.copytree(cluster.directory / "data/server-1", tmp_path / "copy")
    return cluster


def get_unused_address(host):
    with socket.create_server((host, 0)) as listener:
        return f"{host}:{listener.getsockname()[1]}"


@contextmanager
def run_copy(cluster, directory):
    """Yields the log of the copy once it leads the shard or has exited."""
    original_address = cluster.get_address("server-0")
    address = get_unused_address(original_address.split(":")[0])
    config_text = (cluster.directory / "cluster.toml").read_text()
    (directory / "copy.toml").write_text(config_text.replace(original_address, address))
    command = [
        *(EPOCHFS, "server", "--id=1", f"--listen={address}", "--metrics=none"),
        *("--config", directory / "copy.toml", "--data-directory", directory / "copy"),
        *("--credential", cluster.directory / "credentials/server-1.pem"),
    ]
    log_path = directory / "copy.log"
    with open(log_path, "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: process.poll() is not None or "leading" in log_path.read_text())
            yield log_path.read_text()
        finally:
            process.kill()


def test_a_copy_of_a_running_added_server_does_not_start(grown_cluster, tmp_path):
    grown_cluster.up()
    with run_copy(grown_cluster, tmp_path) as log_text:
        assert "at which another server runs" in log_text


@pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="bug 657: the copy's map names the original"
)
def test_a_command_for_the_copy_does_not_reach_the_original(grown_cluster, tmp_path):
    (tmp_path / "source").mkdir()

    def import_directory(destination, config_path):
        return run_epochfs(
            *("import", tmp_path / "source", destination, "--config", config_path),
            *("--credential", grown_cluster.directory / "credentials/admin.pem"),
            check=False,
        )

    with run_copy(grown_cluster, tmp_path):
        grown_cluster.up()
        import_directory("/tree", tmp_path / "copy.toml")
    if import_directory("/tree/child", grown_cluster.directory / "cluster.toml").returncode == 0:
        pytest.fail("the original has the directory that was imported into the copy")
