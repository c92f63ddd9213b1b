"""A restricted mount's calls in a hot directory wait for as long as other mounts keep changing it.

Trigger: no fault. Several mounts create and remove names in one 0777 directory whose ancestors are
on other shards. A short round trip gives these few mounts the change rate of a larger fleet. A
restricted mount calls `stat` on the directory and creates files in it.
Expected: each call returns within MAX_CALL_SECONDS.
With --control, that mount has a root-capable credential.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object
from support.mounts import start_mount
from support.processes import get_status
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

WRITER_COUNT = 8
ROUND_TRIP_TIME = "2ms"
DIRECTORY_DEPTH = 6
LOAD_SECONDS = 25
MAX_CALL_SECONDS = 10


def change_directory(path, end_time):
    change_count = 0
    while time.monotonic() < end_time:
        os.mknod(path)
        os.unlink(path)
        change_count += 2
    return change_count


def measure_calls(directory_path, end_time):
    durations = []
    while time.monotonic() < end_time:
        start_time = time.monotonic()
        if len(durations) % 2 == 0:
            os.stat(directory_path)
        else:
            os.mknod(f"{directory_path}/output-{len(durations)}")
        durations.append(time.monotonic() - start_time)
    return durations


def run_case():
    with start_cluster(
        "--servers=3",
        "--shards=3",
        f"--mounts={WRITER_COUNT}",
        f"--rtt={ROUND_TRIP_TIME}",
        "--lease=20s",
        "-o",
        "busy_poll=0",
    ) as cluster:
        mount_paths = [cluster.get_path(index) for index in range(WRITER_COUNT)]
        creator_paths = list(
            {get_status(path)["session"]["session_id"] >> 48: path for path in mount_paths}.values()
        )
        if len(creator_paths) < 2:
            raise RuntimeError("all mounts have the same home shard")
        relative_path = ""
        for depth in range(DIRECTORY_DEPTH):
            relative_path += f"/level-{depth}"
            create_object(creator_paths[depth % len(creator_paths)] + relative_path, 0, 0o777)
        credential_options = (
            ("--root",) if IS_CONTROL else ("--users", USER_ID, "--groups", USER_ID)
        )
        measured_path = start_mount(cluster, "workstation", credential_options)
        user = cluster.start_user_process(USER_ID)
        writers = [cluster.start_user_process(0) for _ in mount_paths]

        end_time = time.monotonic() + LOAD_SECONDS
        for index, (writer, path) in enumerate(zip(writers, mount_paths)):
            writer.start_call(change_directory, f"{path}{relative_path}/{index}", end_time)
        time.sleep(3)
        durations = user.run_call(measure_calls, measured_path + relative_path, end_time)
        if not isinstance(durations, list):
            raise RuntimeError(f"a measured call returned {durations}")
        change_count = sum(writer.get_result() for writer in writers)
        print(
            f"changes_per_second={change_count / LOAD_SECONDS:.0f} call_count={len(durations)} "
            f"max_call_seconds={max(durations):.2f}"
        )
        expected = f"every call within {MAX_CALL_SECONDS} s"
        return expected, (
            expected if max(durations) <= MAX_CALL_SECONDS else f"a call of {max(durations):.1f} s"
        )


run_reproducer(run_case)
