"""The test of a grown cluster's backup ends a live session on a production shard.

Trigger: a cluster has one server from `admin add-server`. Its backup is started beside production,
with a cluster file and --listen options that name only other addresses. The copy still has the
added server's production address in its map. It ends a live session and tells that server.
Expected: after the copy has stopped, that session's mount reads what another mount commits.
Control: the copy is not started.
"""

import signal
import time
import tomllib

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.processes import EPOCHFS, require_within, run_command
from support.runner import IS_CONTROL, run_reproducer

ADDED_SERVER_ID = 3
SHARD_ID_SHIFT = 48


def get_session_id(cluster, mount_index):
    return int(cluster.get_status(mount_index)["session"]["session_id"])


def find_mount(cluster, shard_ids):
    return next(
        index for index in range(4) if get_session_id(cluster, index) >> SHARD_ID_SHIFT in shard_ids
    )


def take_backup(cluster):
    names = cluster.list_nodes("server")
    for name in names:
        cluster.send_signal(name, signal.SIGTERM)
    for name in names:
        cluster.stop_node(name)
    for name in names:
        run_command("cp", "-a", cluster.get_data_path(name), cluster.work_directory / name)
    for name in names:
        cluster.start_node(name)
    cluster.run_admin("status", "--wait=100s")


def run_copy(cluster):
    name = tomllib.loads((cluster.directory / "cluster.toml").read_text())["name"]
    addresses = [f"127.0.0.2:{7900 + server_id}" for server_id in range(4)]
    config_path = cluster.work_directory / "copy.toml"
    config_path.write_text(f'name = "{name}"\nservers = {addresses[:3]}\nshard_count = 3\n')
    run_command(
        *(EPOCHFS, "restore", cluster.work_directory / "test.plan", f"--config={config_path}"),
        *(cluster.work_directory / name for name in cluster.list_nodes("server")),
        *("--test", f"--authority={cluster.directory}/authority"),
        *("--server", ADDED_SERVER_ID, cluster.get_address(f"server-{ADDED_SERVER_ID}")),
    )
    processes = []
    for server_id, address in enumerate(addresses):
        options = [f"--config={config_path}", f"--id={server_id}", f"--listen={address}"]
        options += [f"--data-directory={cluster.work_directory}/server-{server_id}"]
        options += [f"--credential={cluster.directory}/credentials/server-{server_id}.pem"]
        options += [f"--revocation-file={cluster.work_directory}/revocations-{server_id}"]
        processes.append(cluster.start_logged_process("copy", EPOCHFS, "server", *options))
    require_within(lambda: "leading term=" in cluster.read_log("copy"), 60, "a leader of the copy")
    time.sleep(3)  # No log line or status shows that the other shards were told.
    for process in processes:
        process.kill()
        process.wait()


def run_case():
    options = ["--servers=3", "--shards=3", "--spare-servers=1", "--mounts=4", "--rtt=4ms"]
    with start_cluster(*options, "--edges=0", "--lease=5s") as cluster:
        cluster.run_admin("add-server", cluster.get_address(f"server-{ADDED_SERVER_ID}"))
        shards = cluster.get_admin_status("--wait=100s", check=True)["shards"]
        # The new session gets the new shard if another session stays on its previous one.
        home_ids = [get_session_id(cluster, index) >> SHARD_ID_SHIFT for index in range(4)]
        cluster.restart_node(f"mount-{home_ids.index(max(home_ids, key=home_ids.count))}")
        writer = find_mount(
            cluster, [shard["id"] for shard in shards if shard["leader"] == ADDED_SERVER_ID]
        )
        reader = find_mount(
            cluster, [shard["id"] for shard in shards if ADDED_SERVER_ID not in shard["servers"]]
        )
        write_file(cluster.get_path(writer, "file"), b"old")
        read_file(cluster.get_path(reader, "file"))

        take_backup(cluster)
        read_file(cluster.get_path(reader, "file"))
        if not IS_CONTROL:
            run_copy(cluster)

        write_file(cluster.get_path(writer, "file"), b"new")
        cluster.flush_mount(writer)
        return "new", cluster.run_shell(f"cat {cluster.get_path(reader, 'file')}", 30)


run_reproducer(run_case)
