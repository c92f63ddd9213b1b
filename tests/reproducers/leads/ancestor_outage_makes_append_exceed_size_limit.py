"""During a shard's outage, an append to a file of 15 bytes exceeds an RLIMIT_FSIZE of 1 TiB.

Trigger: five servers, three replicas. A restricted mount has a log open for appending. The log and
both sessions are on healthy shards, but the log's directory is on shard 3, which loses its
majority. Another mount appends. Then a process with RLIMIT_FSIZE, as from `ulimit -f`, appends too.
Expected: that append succeeds or waits. It gets neither SIGXFSZ nor EFBIG.
Control: the other mount does not append during the outage.
"""

import os
import resource
import time

from support.cluster import start_cluster
from support.files import create_object, get_outcome
from support.processes import run_epochfs
from support.runner import IS_CONTROL, make_outcome, run_reproducer
from support.user_process import USER_ID

RECORD = b"line\n"
APPEND_FLAGS = os.O_WRONLY | os.O_APPEND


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


def append_with_size_limit(descriptor):
    """Python ignores SIGXFSZ, which would kill most other programs."""
    resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 40, 1 << 40))
    return get_outcome(os.write, descriptor, RECORD)


def append_record(descriptor):
    os.write(descriptor, RECORD)


def run_case():
    options = ("--servers=5", "--replicas=3", "--shards=5", "--mounts=5", "--rtt=2ms", "--lease=4s")
    with start_cluster(*options) as cluster:
        while 3 not in (shard_ids := [get_home_shard(cluster, index) for index in range(5)]):
            cluster.restart_node(f"mount-{shard_ids.index(max(shard_ids, key=shard_ids.count))}")
        writer, reader = [index for index in range(5) if shard_ids[index] != 3][:2]
        restrict_mount(cluster, reader)
        while get_home_shard(cluster, reader) == 3:
            cluster.restart_node(f"mount-{reader}")
        os.mkdir(cluster.get_path(shard_ids.index(3), "logs"))
        for index in set(range(5)) - {writer, reader}:
            cluster.stop_node(f"mount-{index}")
        create_object(cluster.get_path(writer, "logs/log"), USER_ID, 0o644, RECORD)
        user = cluster.start_user_process(USER_ID)
        descriptor = user.run_call(os.open, cluster.get_path(reader, "logs/log"), APPEND_FLAGS)
        log = os.open(cluster.get_path(writer, "logs/log"), APPEND_FLAGS)
        append_record(log)
        for name in ("server-0", "server-3"):
            cluster.kill_node(name)
        time.sleep(3)
        if not IS_CONTROL:
            assert cluster.wait_for_caller(cluster.start_caller(append_record, log), 16) == 0
        user.start_call(append_with_size_limit, descriptor)
        result = user.get_result() if user.connection.poll(3) else "a wait"
        return make_outcome(result in ("ok", "a wait"), "success or a wait", result)


run_reproducer(run_case)
