"""While a majority of the servers waits for disk space, the leader expires every connected mount.

Trigger: another program keeps the disks of two of three servers full for five lease periods. No
node stops, and no link is cut. A program on mount 0 holds a `flock`, overwrites a file and calls
`fsync`. Then the space is freed.
Expected: the waiting `fsync` succeeds, and the mount keeps its session and its lock.
Control: those two servers are paused for as long instead. EDGE_COUNT=3 adds edges. LEASE_SECONDS=20
uses the default lease.
"""
import fcntl
import json
import mmap
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
EDGE_COUNT = int(os.environ.get("EDGE_COUNT", 0))
FOLLOWERS = ("server-1", "server-2")


def get_status(cluster):
    return json.loads(run_epochfs("status", cluster.get_path(0), "--json", check=False).stdout)


def restart_on_small_disk(cluster, node):
    """Moves the data directory of `node` to its own tmpfs, and returns its path."""
    path, command = str(cluster.get_data_path(node)), cluster.command_lines[node]
    command[command.index("--disk-limit") + 1] = "256MiB"
    cluster.kill_node(node)
    os.rename(path, path + ".old")
    os.mkdir(path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m,mode=700", "tmpfs", path], check=True)
    subprocess.run(["cp", "-a", path + ".old/.", path], check=True)
    cluster.start_node(node)
    time.sleep(1.5)
    return path


def fill_disk(path):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    while True:
        try:
            os.write(descriptor, bytes(1 << 20))
        except OSError:
            time.sleep(0.001)


def overwrite_file(path, is_stopping):
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    try:
        while True:
            was_stopping = is_stopping[0]
            os.pwrite(descriptor, os.urandom(3 << 20), 0)
            os.fsync(descriptor)
            if was_stopping:
                return 0
            time.sleep(0.2)
    except OSError as error:
        return error.errno


def run_case():
    with start_cluster(
        "--servers=3",
        "--shards=1",
        "--mounts=1",
        f"--edges={EDGE_COUNT}",
        "--lease",
        f"{LEASE_SECONDS}s",
    ) as cluster:
        disk_paths = [restart_on_small_disk(cluster, node) for node in FOLLOWERS]
        session_id, is_stopping = get_status(cluster)["session"]["session_id"], mmap.mmap(-1, 1)
        writer_id = cluster.start_caller(overwrite_file, cluster.get_path(0, "file"), is_stopping)
        time.sleep(1)
        if IS_CONTROL:
            for node in FOLLOWERS:
                os.kill(cluster.pids[node], signal.SIGSTOP)
        filler_ids = (
            []
            if IS_CONTROL
            else [cluster.start_caller(fill_disk, path + "/other") for path in disk_paths]
        )
        sequences = []
        while len(sequences) < 2 or sequences[-1] != sequences[-2]:
            if len(sequences) == 15:
                raise RuntimeError(f"the commits did not stop: {sequences=}")
            time.sleep(6 if EDGE_COUNT else 1)
            sequences.append(get_status(cluster)["backlog"]["committed_sequence"])
        time.sleep(5 * LEASE_SECONDS)
        if (exit_code := cluster.wait_for_caller(writer_id, 0)) is not None:
            raise RuntimeError(f"the writer ended during the fault with {exit_code=}")
        for filler_id, path in zip(filler_ids, disk_paths):
            os.kill(filler_id, signal.SIGKILL)
            cluster.wait_for_caller(filler_id, 10)
            os.unlink(path + "/other")
        for node in FOLLOWERS:
            os.kill(cluster.pids[node], signal.SIGCONT)
        time.sleep(3)
        is_stopping[0] = 1
        error_number = cluster.wait_for_caller(writer_id, 30)
        status = get_status(cluster)
    is_expired = status["session"]["session_id"] != session_id
    return Outcome(
        not (error_number != 0 or is_expired),
        f"expected no error and the same session; got {error_number=} {is_expired=} "
        f"discarded={status['discarded']}",
    )


run_reproducer(run_case)
