"""Further mounts of a cluster, and their credentials."""

import json
import os

from support.files import list_mount_points
from support.processes import EPOCHFS, require_within, run_epochfs
from support.user_process import USER_ID


def issue_credential(cluster, name, *options):
    path = f"{cluster.directory}/credentials/{name}.pem"
    if not os.path.exists(path):
        run_epochfs(
            "credential",
            "issue",
            cluster.directory / "authority",
            f"--name={name}",
            "--role=client",
            f"--output={path}",
            *options,
        )
    return path


def revoke_credential(cluster, name):
    authority = cluster.directory / "authority"
    rows = json.loads(run_epochfs("credential", "list", authority, "--json").stdout)
    credential_id = next(row["credential_id"] for row in rows if row["name"] == name)
    run_epochfs("credential", "revoke", authority, credential_id, *cluster.get_admin_options())


def start_daemon(cluster, name, arguments, is_mounted):
    daemon = cluster.start_logged_process(name, *arguments, cwd="/")
    cluster.pids[name] = daemon.pid
    require_within(lambda: is_mounted() or daemon.poll() is not None, 60, f"the mount of {name}")
    if not is_mounted():
        raise RuntimeError(f"mount {name} failed: {cluster.read_log(name)}")
    return daemon


def add_mount(cluster, mount_path, options):
    """Starts a daemon with the command line of mount 0, and returns its process."""
    name = f"extra-{len(cluster.processes)}"
    arguments = [*cluster.command_lines["mount-0"], "-o", options]
    arguments[arguments.index("--state-directory") + 1] = cluster.get_data_path(name)
    arguments[arguments.index(cluster.get_path(0))] = mount_path
    os.makedirs(mount_path, exist_ok=True)
    return start_daemon(cluster, name, arguments, lambda: "mounted " in cluster.read_log(name))


def start_mount(
    cluster,
    name,
    credential_options=("--users", USER_ID, "--groups", USER_ID),
    mount_options="",
    site="site-0",
    node_name="mount-0",
):
    """Mounts with its own credential over the link of `node_name`, and returns the mount point."""
    path = cluster.get_path(name)
    os.makedirs(path, exist_ok=True)
    arguments = [
        EPOCHFS,
        "mount",
        path,
        "--foreground",
        f"--name={node_name}",
        f"--site={site}",
        f"--credential={issue_credential(cluster, name, *credential_options)}",
        "--metrics=none",
        f"--link-conditions={cluster.directory}/run/links",
        f"--state-directory={cluster.get_data_path(name)}",
        *(f"--server={address}" for address in cluster.list_server_addresses()),
        "-o",
        f"allow_other,busy_poll=0,{mount_options}".rstrip(","),
    ]
    start_daemon(cluster, name, arguments, lambda: list_mount_points(path))
    return path


def restrict_mount(cluster, name):
    """Restarts a mount with a credential for USER_ID alone."""
    cluster.stop_node(name)
    (cluster.directory / "credentials" / f"{name}.pem").unlink()
    issue_credential(cluster, name, f"--users={USER_ID}", f"--groups={USER_ID}")
    cluster.start_node(name)
