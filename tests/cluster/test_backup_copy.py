"""`epochfs restore`, and copies of a backup that run on other addresses beside the original."""

import shutil
import socket
import subprocess
from contextlib import contextmanager

import pytest
from harness import EPOCHFS, run_epochfs, wait_until
from posix_support import make_mount_command, needs_root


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


def write_config_of_copy(cluster, directory):
    """Returns an address for the copy of server 1, which replaces that of the removed server 0."""
    original_address = cluster.get_address("server-0")
    address = get_unused_address(original_address.split(":")[0])
    config_text = (cluster.directory / "cluster.toml").read_text()
    (directory / "copy.toml").write_text(config_text.replace(original_address, address))
    return address


@contextmanager
def run_copy(cluster, directory, address):
    """Yields the log of the copy once it leads the shard or has exited."""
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
    address = write_config_of_copy(grown_cluster, tmp_path)
    with run_copy(grown_cluster, tmp_path, address) as log_text:
        assert "at which another server runs" in log_text


@pytest.mark.parametrize("is_map_damaged", [False, True])
def test_a_command_for_the_copy_does_not_reach_the_original(
    grown_cluster, tmp_path, is_map_damaged
):
    (tmp_path / "source").mkdir()
    if is_map_damaged:
        (tmp_path / "copy/cluster-map").write_text("damaged")

    def import_directory(destination, config_path):
        return run_epochfs(
            *("import", tmp_path / "source", destination, "--config", config_path),
            *("--credential", grown_cluster.directory / "credentials/admin.pem"),
            check=False,
        )

    address = write_config_of_copy(grown_cluster, tmp_path)
    options = [tmp_path / "copy", "--test", "--config", tmp_path / "copy.toml"]
    options += ["--authority", grown_cluster.directory / "authority"]
    result = run_epochfs("restore", tmp_path / "incomplete.plan", *options, check=False)
    assert result.returncode == 1 and "`--server 1 ADDRESS`" in result.stderr
    run_epochfs("restore", tmp_path / "test.plan", *options, "--server", 1, address)

    with run_copy(grown_cluster, tmp_path, address):
        grown_cluster.up()
        assert import_directory("/tree", tmp_path / "copy.toml").returncode == 0
    assert import_directory("/tree/child", grown_cluster.directory / "cluster.toml").returncode == 1


@needs_root
def test_a_command_or_mount_for_the_test_refuses_the_original(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0)
    config_path = tmp_path / "test.toml"
    config_text = (cluster.directory / "cluster.toml").read_text()
    config_path.write_text(f"backup_test = true\n{config_text}")
    credential_option = f"--credential={cluster.directory}/credentials/admin.pem"
    (tmp_path / "mount").mkdir()

    command = [*make_mount_command(cluster, tmp_path / "mount"), "-o"]
    result = subprocess.run(
        [*command, "backup_test,connect_timeout=2s"], capture_output=True, text=True
    )
    assert result.returncode == 1 and "test of a backup" in result.stderr
    result = run_epochfs("admin", "status", "--config", config_path, credential_option, check=False)
    assert result.returncode == 1 and "test of a backup" in result.stderr

    cluster.down()
    result = run_epochfs(
        *("server", "--id=0", "--config", config_path, "--metrics=none"),
        f"--data-directory={cluster.directory}/data/server-0",
        f"--credential={cluster.directory}/credentials/server-0.pem",
        check=False,
    )
    assert result.returncode == 1 and "was not applied" in result.stderr


def test_a_copy_on_other_addresses_needs_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0, **{"spare-servers": 1})
    cluster.run_admin("add-server", cluster.get_address("server-1"))
    cluster.run_admin("status", "--wait=2min")
    cluster.down()
    shutil.copytree(cluster.directory / "data/server-1", tmp_path / "copy")

    with run_copy(cluster, tmp_path, write_config_of_copy(cluster, tmp_path)) as log_text:
        assert "run `epochfs restore`" in log_text and "previous_servers" in log_text


def test_restore_refuses_bad_input_and_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0)
    data_directory, plan_path = cluster.directory / "data/server-0", tmp_path / "restore.plan"
    authority_option = f"--authority={cluster.directory}/authority"

    def run_restore(*arguments, plan=plan_path):
        config_option = f"--config={cluster.directory}/cluster.toml"
        result = run_epochfs("restore", plan, *arguments, config_option, check=False)
        assert (result.returncode == 0) == (result.stderr == "")
        return result.stderr

    assert "--replace or --test" in run_restore(authority_option)
    assert "an added server" in run_restore(authority_option, "--test", "--server", 0, "host:1")
    assert run_restore(authority_option, "--replace") == ""
    assert "exists" in run_restore(authority_option, "--replace")
    assert "a server is running" in run_restore(data_directory)
    cluster.down()
    original_map = (data_directory / "cluster-map").read_bytes()
    assert "not the data directory of a server" in run_restore(tmp_path)
    assert "without a replica" in run_restore(data_directory, "--emptied")
    assert "No such file" in run_restore(tmp_path / "missing", "--emptied")
    (tmp_path / "damaged.plan").write_bytes(plan_path.read_bytes()[:-1])
    assert "is damaged" in run_restore(data_directory, plan=tmp_path / "damaged.plan")
    error = run_restore(data_directory, authority_option, "--test", plan=tmp_path / "test.plan")
    assert "other addresses than the original" in error
    assert (data_directory / "cluster-map").read_bytes() == original_map
    assert run_restore(data_directory) == ""
    restored_map = (data_directory / "cluster-map").read_bytes()
    assert run_restore(data_directory) == ""  # As after an interruption at a later directory.
    assert (data_directory / "cluster-map").read_bytes() == restored_map
    cluster.up()
    cluster.down()
    assert "needs a new plan" in run_restore(data_directory)


def test_restore_checks_a_backup_whose_cluster_map_is_damaged(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0)
    cluster.down()
    data_directory = cluster.directory / "data/server-0"
    config_path = cluster.directory / "cluster.toml"
    config_text = config_path.read_text()
    options = [data_directory, f"--config={config_path}"]
    authority_option = f"--authority={cluster.directory}/authority"
    (data_directory / "cluster-map").write_text("damaged")

    result = run_epochfs(
        "restore", tmp_path / "test.plan", *options, authority_option, "--test", check=False
    )
    assert "other addresses than the original" in result.stderr
    assert config_path.read_text() == config_text

    run_epochfs("restore", tmp_path / "plan", *options, authority_option, "--replace")
    restored_map = (data_directory / "cluster-map").read_bytes()
    (data_directory / "cluster-map").write_text("damaged")  # As after an interruption.
    run_epochfs("restore", tmp_path / "plan", *options)
    assert (data_directory / "cluster-map").read_bytes() == restored_map
    cluster.up()
    cluster.down()
    (data_directory / "cluster-map").write_text("damaged")
    result = run_epochfs("restore", tmp_path / "plan", *options, check=False)
    assert "needs a new plan" in result.stderr
