"""A `stat` and a concurrent `touch` of a directory make the servers reject its writer's saved
epochs.

Trigger: no fault. A process on mount 0 adds a name to a directory and then computes. On mount 1,
one thread calls fstat on that directory while another calls futimens. Mount 0 then creates further
files there. Meanwhile another thread on mount 0 saves files in an unrelated directory.
Expected: no call fails, and mount 1 reads every file whose fsync and close have succeeded.
With --control, futimens starts after fstat has returned.
"""

import itertools
import multiprocessing
import os
import threading
import time

from support.cluster import Cluster
from support.runner import IS_CONTROL, run_reproducer

# Only the first rounds on a cluster reach the race, so the script uses several clusters.
CLUSTER_COUNT = 5
ROUND_COUNT = 4
DIRECTORY_COUNT = 40
# For 10 s after a recall, a mount requests only the keys that it lacks.
RECALL_HISTORY_SECONDS = 11


def save_file(path):
    with open(path, "wb", buffering=0) as file:
        file.write(b"saved")
        os.fsync(file.fileno())


def create_directory_and_compute(path, has_created):
    os.mkdir(path)
    has_created.value = True
    deadline = time.monotonic() + 30
    while time.monotonic() < deadline:
        pass


def save_unrelated_files(directory, saved_count, should_stop):
    try:
        for index in itertools.takewhile(lambda _: not should_stop.value, itertools.count()):
            save_file(directory / f"file-{index}")
            saved_count.value = index + 1
            time.sleep(0.002)
    except OSError:
        pass


def run_round(writer_directory, reader_descriptor):
    has_created = multiprocessing.RawValue("b", False)
    process = multiprocessing.Process(
        target=create_directory_and_compute,
        daemon=True,
        args=(writer_directory / "subdirectory", has_created),
    )
    process.start()
    try:
        while not has_created.value and process.is_alive():
            time.sleep(0.001)
        thread = threading.Thread(target=os.fstat, args=(reader_descriptor,))
        thread.start()
        thread.join(None if IS_CONTROL else 0.0001)
        os.utime(reader_descriptor, (1, 1))
        thread.join()
    finally:
        process.kill()
        process.join()


def run_on_new_cluster():
    with Cluster() as cluster:
        cluster.start_nodes("--servers=1", "--shards=1", "-o", "busy_poll=0")
        writer_path, reader_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        names = [f"directory-{index}" for index in range(DIRECTORY_COUNT)]
        for name in names:
            (writer_path / name).mkdir()
        descriptors = [os.open(reader_path / name, os.O_RDONLY) for name in names]
        for name, index in itertools.product(names, range(8)):
            save_file(writer_path / name / f"earlier-{index}")
        (writer_path / "unrelated").mkdir()
        time.sleep(RECALL_HISTORY_SECONDS)

        saved_count, should_stop = multiprocessing.RawValue("i", 0), multiprocessing.RawValue(
            "b", False
        )
        saver = multiprocessing.Process(
            target=save_unrelated_files,
            daemon=True,
            args=(writer_path / "unrelated", saved_count, should_stop),
        )
        saver.start()
        saved_paths, error_text = [], None
        try:
            for name, descriptor in zip(names[:ROUND_COUNT], descriptors):
                run_round(writer_path / name, descriptor)
                for index in range(4):
                    save_file(writer_path / name / f"later-{index}")
                    saved_paths.append(f"{name}/later-{index}")
        except OSError as error:
            print(f"a call in {name} failed: {error.strerror}")
            error_text = error.strerror
        should_stop.value = True
        saver.join(30)
        saved_paths += [f"unrelated/file-{index}" for index in range(saved_count.value)]
        lost_paths = [
            path
            for path in saved_paths
            if not (reader_path / path).exists() or (reader_path / path).read_bytes() != b"saved"
        ]
        print(
            *(line[:300] for line in cluster.read_log("mount-0").splitlines() if " error " in line),
            sep="\n",
        )
        print(f"saved_count={len(saved_paths)}, first lost paths: {lost_paths[:8]}")
        return f"lost_count={len(lost_paths)}, error={error_text}"


def run_case():
    expected = "lost_count=0, error=None"
    results = (run_on_new_cluster() for _ in range(CLUSTER_COUNT))
    return expected, next((result for result in results if result != expected), expected)


run_reproducer(run_case, needs_disk=True)
