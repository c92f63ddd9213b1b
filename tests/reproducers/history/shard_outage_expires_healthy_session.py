"""The outage of one shard expires the session of a mount on another shard, which loses its locks.

Trigger: five servers, three replicas. Two mounts create names in a hot directory on shard 3, and
append to a log on shard 1. Servers 0 and 3 stop, which leaves only shard 3 without a majority,
between the commit of a creation and its application. Each mount holds a `flock` on its own file.
The script repeats the outage until it hits that interval.
Expected: both mounts keep their sessions and locks, and can read their own files.
Control: the same load and outage, but the creations stop before the outage.
"""
import fcntl
import json
import mmap
import os
import signal
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

LEASE_SECONDS = int(os.environ.get("LEASE_SECONDS", 3))
ROUND_TRIP = os.environ.get("ROUND_TRIP", "1ms")
MAX_OUTAGE_COUNT = 60


def get_status(cluster, mount_index):
    return json.loads(run_epochfs("status", cluster.get_path(mount_index), "--json").stdout)


def publish_files(source_path, target_prefix, is_enabled):
    for name_index in range(1 << 60):
        while not is_enabled[0]:
            time.sleep(0.01)
        os.mknod(source_path)
        os.rename(source_path, f"{target_prefix}-{name_index}")


def list_directory(path):
    os.listdir(path)


def flush_mount(path):
    run_epochfs("flush", path)


def hold_lock(path):
    fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX)
    time.sleep(3600)


def try_lock(path):
    try:
        fcntl.flock(os.open(path, os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return 1
    return 0


def read_file(path):
    os.read(os.open(path, os.O_RDONLY), 100)


def run_case():
    with start_cluster(
        "--servers=5",
        "--replicas=3",
        "--shards=5",
        "--mounts=4",
        f"--rtt={ROUND_TRIP}",
        "--lease",
        f"{LEASE_SECONDS}s",
    ) as cluster:
        mounts_by_shard = {
            get_status(cluster, index)["session"]["session_id"] >> 48: index for index in range(4)
        }
        observer, holder, partner, creator = (mounts_by_shard[shard_id] for shard_id in range(4))
        os.mkdir(cluster.get_path(creator, "hot"))
        os.mkdir(cluster.get_path(holder, "work"))
        for name in ("lock", "source"):
            with open(cluster.get_path(holder, f"work/{name}"), "wb") as output_file:
                output_file.write(b"content\n")
        cluster.start_caller(hold_lock, cluster.get_path(holder, "work/lock"))
        # No session may remain on shard 3, because its leases could not be recalled.
        os.kill(cluster.pids[f"mount-{creator}"], signal.SIGTERM)
        os.kill(cluster.pids["server-0"], signal.SIGKILL)
        time.sleep(2)
        is_enabled = {index: mmap.mmap(-1, 1) for index in (holder, partner)}
        for index, flag in is_enabled.items():
            os.mkdir(cluster.get_path(index, f"output-{index}"))
            cluster.start_caller(
                publish_files,
                cluster.get_path(index, f"output-{index}/new"),
                cluster.get_path(index, f"hot/{index}"),
                flag,
            )
        leader_id = cluster.pids["server-3"]
        for outage_count in range(1, MAX_OUTAGE_COUNT + 1):
            is_enabled[holder][0] = is_enabled[partner][0] = 1
            time.sleep(1 if outage_count == 1 else 0.3)
            if IS_CONTROL:
                is_enabled[holder][0] = is_enabled[partner][0] = 0
                time.sleep(0.5)
            os.kill(leader_id, signal.SIGSTOP)
            time.sleep(0.2)
            # The flush returns if no batch waits for shard 3 to validate it.
            if (
                cluster.wait_for_caller(
                    cluster.start_caller(flush_mount, cluster.get_path(holder)), 0.4
                )
                == 0
            ):
                lister_id = cluster.start_caller(
                    list_directory, cluster.get_path(observer, f"output-{holder}")
                )
                if cluster.wait_for_caller(lister_id, 3) is None or IS_CONTROL:
                    break
            os.kill(leader_id, signal.SIGCONT)
        else:
            return Outcome(
                not (False),
                f"expected no blocked recall; got none in outage_count={outage_count} outages",
            )
        time.sleep(3 * LEASE_SECONDS + 2)
        lock_code = cluster.wait_for_caller(
            cluster.start_caller(try_lock, cluster.get_path(observer, "work/lock")), 4
        )
        read_code = cluster.wait_for_caller(
            cluster.start_caller(read_file, cluster.get_path(holder, "work/source")), 4
        )
        with open(f"{cluster.directory}/log/server-1.log") as log_file:
            print(
                "".join(
                    line for line in log_file if "no longer renewed" in line or "expired" in line
                ),
                end="",
            )
        os.kill(leader_id, signal.SIGCONT)
        assert cluster.count_locks("reclaimed") == 0, "a session has expired"
    return Outcome(
        not (lock_code == 0 or read_code != 0),
        "expected a refused flock and a finished read on healthy shards; got "
        f"is_lock_taken={lock_code == 0} "
        f"is_read_blocked={read_code is None} in outage {outage_count}",
    )


run_reproducer(run_case)
