"""The outage of one shard expires an idle restricted mount on another shard, which loses its locks.

Trigger: five servers, three replicas. A restricted mount holds a `flock`, and has an unrelated log
open. Both files and both sessions are on healthy shards, but an ancestor of the log is on shard 3.
Servers 0 and 3 stop, which leaves only that shard without a majority. Another mount then appends
to the log through its open descriptor.
Expected: the restricted mount keeps its session and its lock.
Control: the same outage without the append.
"""

import fcntl
import os
import signal
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 4))


def restrict_mount(cluster, index):
    name = f"mount-{index}"
    credential_path = cluster.directory / "credentials" / f"{name}.pem"
    cluster.stop_node(name)
    credential_path.unlink()
    run_epochfs(
        *("credential", "issue", cluster.directory / "authority", "--name", name),
        *("--role", "client", "--users", USER_ID, "--groups", USER_ID, "--output", credential_path),
    )
    cluster.start_node(name)


def get_home_shard(cluster, index):
    return cluster.get_status(index)["session"]["session_id"] >> 48


def run_case():
    options = ("--servers=5", "--replicas=3", "--shards=5", "--mounts=5", "--rtt=2ms")
    with start_cluster(*options, f"--lease={LEASE_SECONDS}s") as cluster:
        while 3 not in (shard_ids := [get_home_shard(cluster, index) for index in range(5)]):
            cluster.restart_node(f"mount-{shard_ids.index(max(shard_ids, key=shard_ids.count))}")
        creator = shard_ids.index(3)
        writer, holder = [index for index in range(5) if shard_ids[index] != 3][:2]
        restrict_mount(cluster, holder)
        while get_home_shard(cluster, holder) == 3:
            cluster.restart_node(f"mount-{holder}")
        os.mkdir(cluster.get_path(creator, "logs"))
        for index in set(range(5)) - {writer, holder}:
            cluster.stop_node(f"mount-{index}")
        for name in ("lock", "logs/log"):
            create_object(cluster.get_path(writer, name), USER_ID, 0o644, b"line\n")
        process = cluster.start_user_process(USER_ID)
        lock = process.run_call(os.open, cluster.get_path(holder, "lock"), os.O_RDONLY)
        process.run_call(fcntl.flock, lock, fcntl.LOCK_EX)
        process.run_call(os.open, cluster.get_path(holder, "logs/log"), os.O_RDONLY)
        other_lock = os.open(cluster.get_path(writer, "lock"), os.O_RDONLY)
        log = os.open(cluster.get_path(writer, "logs/log"), os.O_WRONLY | os.O_APPEND)
        os.write(log, b"line\n")
        cluster.kill_node("server-0")
        cluster.send_signal("server-3", signal.SIGKILL)
        time.sleep(3)
        start_time = time.monotonic()
        if not IS_CONTROL:
            cluster.wait_for_caller(cluster.start_caller(os.write, log, b"x"), 4 * LEASE_SECONDS)
        print(f"append_seconds={time.monotonic() - start_time:.1f}")
        time.sleep(max(0, start_time + 4 * LEASE_SECONDS - time.monotonic()))
        logs = "".join(map(cluster.read_log, cluster.list_nodes("server")))
        return (0, "EAGAIN"), (
            logs.count("no longer renewed"),
            get_outcome(fcntl.flock, other_lock, fcntl.LOCK_EX | fcntl.LOCK_NB),
        )


run_reproducer(run_case)
