"""Rolling restarts, and the data of earlier releases."""

import fcntl
import itertools
import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import Cluster, run_epochfs, wait_until
from make_stored_cluster import ARCHIVE_DIRECTORY
from posix_support import needs_root
from sample_trees import describe_tree


class Workload:
    """Publishes numbered files through one mount, and reads each back through another."""

    def __init__(self, directory, reader_directory):
        self.directory = directory
        self.reader_directory = reader_directory
        self.completed_count = 0

    def run_until(self, stop_event):
        self.directory.mkdir()
        with open(self.directory / "journal", "w") as journal:
            for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
                content = f"{number}\n" * 1000
                (self.directory / "temporary").write_text(content)
                (self.directory / "temporary").rename(self.directory / f"file-{number % 8}")
                print(number, file=journal, flush=True)
                os.fsync(journal.fileno())
                if number % 4 == 0:
                    assert (self.reader_directory / f"file-{number % 8}").read_text() == content
                self.completed_count += 1


@pytest.mark.thread_sanitizer
def test_rolling_restart_under_load_causes_no_error(start_cluster):
    cluster = start_cluster(servers=3, rtt="4ms")
    first, second = cluster.mounts
    workloads = [Workload(first / "a", second / "a"), Workload(second / "b", first / "b")]
    session_ids = [cluster.get_status(index)["session"]["session_id"] for index in (0, 1)]
    stop_event = threading.Event()

    def wait_for_progress():
        for workload, result in zip(workloads, results):
            target_count = workload.completed_count + 8
            wait_until(lambda: result.done() or workload.completed_count >= target_count)

    with ThreadPoolExecutor(len(workloads)) as pool:
        results = [pool.submit(workload.run_until, stop_event) for workload in workloads]
        try:
            for name in [f"{role}-{index}" for role in ("server", "edge") for index in range(3)]:
                wait_for_progress()
                cluster.kill_node(name, signal.SIGTERM)
                wait_for_progress()
                cluster.up()
        finally:
            stop_event.set()

    for index, (workload, result) in enumerate(zip(workloads, results)):
        result.result()
        numbers = (workload.reader_directory / "journal").read_text().split()
        assert numbers == [str(number) for number in range(workload.completed_count)]
        assert cluster.get_status(index)["session"]["session_id"] == session_ids[index]
    cluster.check_file_system(0)


@pytest.fixture(params=sorted(ARCHIVE_DIRECTORY.glob("*.tar.xz")), ids=lambda path: path.name)
def archive(request):
    """Locks the archive, whose cluster has fixed addresses. List it before start_cluster."""
    with open(request.param, "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield request.param


@needs_root
def test_stored_cluster_of_each_release_opens(archive, start_cluster, tmp_path):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)

    cluster = start_cluster(tmp_path)

    tree = cluster.mounts[1] / "tree"
    assert describe_tree(tree) == json.loads((tmp_path / "tree.json").read_text())
    assert list(tmp_path.glob("data/*/*/damaged")) == []
    (tree / "pending/file").rename(tree / "second/moved")
    cluster.check_file_system(1)


@needs_root
def test_backup_of_each_release_can_be_restored(archive, start_cluster, tmp_path):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path, "--exclude=./data/edge-0"], check=True)
    Cluster(tmp_path).restore_servers(tmp_path / "restore.plan")

    cluster = start_cluster(tmp_path)

    tree = describe_tree(cluster.mounts[1] / "tree")
    expected_tree = json.loads((tmp_path / "tree.json").read_text())
    for name in ("pending", "pending/file"):  # Only the edge had their last changes.
        tree.pop(name, None)
        del expected_tree[name]
    assert tree == expected_tree
    cluster.check_file_system(1)


@needs_root
@pytest.mark.parametrize("archive", [ARCHIVE_DIRECTORY / "0.4.0.tar.xz"], indirect=True, ids=[""])
def test_stored_snapshots_can_be_deleted(archive, start_cluster, tmp_path):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    cluster = start_cluster(tmp_path)
    tree = cluster.mounts[1] / "tree"

    def list_snapshot_names():
        catalog = json.loads(run_epochfs("snapshot", "list", tree, "--json").stdout)
        return [snapshot["name"] for snapshot in catalog["snapshots"]]

    names = list_snapshot_names()
    assert names[0] == "stored" and names[1].startswith("scheduled-")
    for name in names:
        run_epochfs("snapshot", "delete", tree, name)

    assert list_snapshot_names() == []
    assert describe_tree(tree) == json.loads((tmp_path / "tree.json").read_text())
    cluster.check_file_system(1)
