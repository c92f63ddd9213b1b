"""Revocations of servers' credentials, and revocations across a restore."""

import json
import shutil
import signal
import subprocess

import pytest
from harness import EPOCHFS, list_mount_points, run_epochfs, wait_until
from test_trust import issue_credential, list_credentials, revoke_credential, stop_mount


def get_cluster_options(cluster, credential="credentials/admin.pem"):
    return [
        f"--config={cluster.directory / 'cluster.toml'}",
        f"--credential={cluster.directory / credential}",
    ]


def test_credential_of_a_removed_server_can_be_revoked(start_cluster):
    cluster = start_cluster(
        servers=2, shards=1, replicas=1, edges=0, mounts=0, **{"spare-servers": 1}
    )
    credentials = cluster.directory / "credentials"
    credential_id = list_credentials(cluster.directory / "authority")["server-1"]["credential_id"]
    assert "uses ID" in revoke_credential(cluster, credential_id).stderr
    cluster.kill_node("server-1")
    assert "may use ID" in revoke_credential(cluster, credential_id).stderr
    cluster.run_admin("drain-server", 1)

    wait_until(lambda: revoke_credential(cluster, credential_id).returncode == 0)

    cluster.down()
    shutil.copy(credentials / "server-1.pem", credentials / "server-2.pem")
    cluster.up()
    cluster.run_admin("add-server", cluster.get_address("server-2"))
    status = json.loads(cluster.run_admin("status", "--json", "--wait=3s", check=False).stdout)
    assert status["servers"][2]["state"] == "down"


class RevokedCredentialAccepted(AssertionError):
    pass


def expect_acceptance(*values, reason):
    mark = pytest.mark.xfail(raises=RevokedCredentialAccepted, strict=True, reason=reason)
    return pytest.param(*values, marks=mark)


@pytest.mark.parametrize(
    "has_same_machines, repeats_revocation",
    [
        (True, False),
        (False, True),
        (False, False),
    ],
)
def test_revocation_survives_a_restore(
    start_cluster, tmp_path, has_same_machines, repeats_revocation
):
    cluster = start_cluster(servers=3, shards=1, edges=0, mounts=0)
    authority = cluster.directory / "authority"
    for name in ("stolen", "other"):
        issue_credential(authority, name, "--role", "client", "--root")
    ids = {name: row["credential_id"] for name, row in list_credentials(authority).items()}

    def is_refused():
        options = get_cluster_options(cluster, "stolen.pem")
        return "revoked" in run_epochfs("admin", "sessions", *options, check=False).stderr

    cluster.down()
    shutil.copytree(cluster.directory / "data", tmp_path / "backup")
    cluster.up()
    assert revoke_credential(cluster, ids["stolen"]).returncode == 0
    cluster.down()
    shutil.rmtree(cluster.directory / "data")
    shutil.copytree(tmp_path / "backup", cluster.directory / "data")
    # One server's list is enough.
    for index in range(2 if has_same_machines else 3):
        (cluster.directory / f"credentials/server-{index}.pem.revocations").unlink(missing_ok=True)
    if not has_same_machines and not repeats_revocation:
        cluster.restore_servers(tmp_path / "restore.plan")
    cluster.up()

    if repeats_revocation:
        result = run_epochfs("credential", "list", authority, *get_cluster_options(cluster))
        assert "revoked" not in result.stdout and "lost revocations" in result.stderr
        assert revoke_credential(cluster, ids["other"]).returncode == 0
    elif not has_same_machines:
        assert is_refused()
    wait_until(is_refused, timeout_seconds=30)


def test_revoke_fails_until_the_revocation_file_is_writable(start_cluster):
    cluster = start_cluster(servers=1, shards=1, edges=0, mounts=0)
    authority = cluster.directory / "authority"
    issue_credential(authority, "stolen", "--role", "client", "--root")
    credential_id = list_credentials(authority)["stolen"]["credential_id"]
    path = cluster.directory / "credentials/server-0.pem.revocations"
    path.mkdir()

    result = revoke_credential(cluster, credential_id)

    assert result.returncode == 1 and "--revocation-file" in result.stderr
    path.rmdir()
    assert revoke_credential(cluster, credential_id).returncode == 0
    assert credential_id in path.read_text()


def test_a_remount_refuses_a_revoked_server(start_cluster):
    cluster = start_cluster(
        servers=1, shards=1, edges=0, mounts=1, mount_options="connect_timeout=15s"
    )
    authority, credentials = cluster.directory / "authority", cluster.directory / "credentials"
    issue_credential(authority, "stolen", "--role", "server")
    credential_id = list_credentials(authority)["stolen"]["credential_id"]
    assert revoke_credential(cluster, credential_id).returncode == 0
    cluster.down()
    cluster.up()  # A new session receives the revocations.
    cluster.down()
    cluster.delete_node_state("server-0")
    (credentials / "server-0.pem.revocations").unlink()
    shutil.copy(cluster.directory / "stolen.pem", credentials / "server-0.pem")

    run_epochfs("cluster", "up", cluster.directory, check=False)

    assert not list_mount_points(cluster.directory)
    assert f"{credential_id} is revoked" in (cluster.directory / "log/mount-0.log").read_text()


def get_mount_error(cluster):
    """Starts a mount with an empty state directory, and returns its log once it has failed."""
    mount, log_path = cluster.directory / "new-mount", cluster.directory / "log/new-mount.log"
    mount.mkdir()
    command = [
        *(EPOCHFS, "mount", mount, "--foreground", "-o", "connect_timeout=15s"),
        *("--server", cluster.get_address("server-0")),
        *("--credential", cluster.directory / "credentials/admin.pem"),
        *("--state-directory", cluster.directory / "data/new-mount"),
    ]
    with open(log_path, "w") as log, subprocess.Popen(command, stderr=log) as process:
        try:
            wait_until(lambda: process.poll() is not None or list_mount_points(cluster.directory))
            if process.poll() is None:
                raise RevokedCredentialAccepted
        finally:
            stop_mount(process)
    return log_path.read_text()


@pytest.mark.parametrize(
    "is_member_running, has_local_list",
    [
        (True, False),
        (False, True),
        expect_acceptance(False, False, reason="bug 43: no source of the revocation is left"),
    ],
)
def test_a_command_refuses_a_revoked_server_at_a_listed_address(
    start_cluster, is_member_running, has_local_list
):
    cluster = start_cluster(servers=2, shards=1, replicas=1, edges=0, mounts=0)
    credential_id = list_credentials(cluster.directory / "authority")["server-0"]["credential_id"]
    cluster.run_admin("drain-server", 0)
    cluster.run_admin("status", "--wait=1min")
    cluster.kill_node("server-0")
    wait_until(lambda: revoke_credential(cluster, credential_id).returncode == 0)
    # With an empty disk, the removed server creates a file system of its own.
    cluster.delete_node_state("server-0")
    run_epochfs("cluster", "up", cluster.directory, check=False)
    log_path = cluster.directory / "log/server-0.log"
    wait_until(lambda: log_path.read_text().count("leading term=") >= 2)
    if not is_member_running:
        cluster.kill_node("server-1", signal.SIGTERM)

    if has_local_list:
        assert f"{credential_id} is revoked" in get_mount_error(cluster)
        return
    (cluster.directory / "credentials/admin.pem.revocations").unlink(missing_ok=True)
    for _ in range(10):
        status = json.loads(cluster.run_admin("status", "--json", check=False).stdout)
        if status["servers"][0]["state"] != "removed":
            raise RevokedCredentialAccepted(status)
