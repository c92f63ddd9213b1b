"""Several mounts change one directory at once."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_SECONDS

DIRECTORY_COUNT = 10


@pytest.fixture
def hot_cluster(start_cluster):
    """A cluster whose mounts 1 to 4 have just filled the directory "hot" concurrently."""
    cluster = start_cluster(mounts=5, rtt="10ms")
    (cluster.mounts[0] / "hot").mkdir()

    def create_directories(index):
        for number in range(DIRECTORY_COUNT):
            (cluster.mounts[index] / "hot" / f"{index}-{number}").mkdir()

    with ThreadPoolExecutor() as pool:
        list(pool.map(create_directories, range(1, 5), timeout=TIMEOUT_SECONDS))

    # The tests would also pass on a leased directory. Only a hot one costs a request per stat.
    (cluster.mounts[0] / "hot").stat()
    request_count = get_request_count(cluster)
    for _ in range(5):
        (cluster.mounts[0] / "hot").stat()
    assert get_request_count(cluster) >= request_count + 5
    return cluster


def get_request_count(cluster):
    return cluster.get_status(0)["leases"]["request_count"]


def get_status(path_or_descriptor):
    status = os.stat(path_or_descriptor)
    return status.st_nlink, status.st_mtime_ns, status.st_ctime_ns


def test_a_stat_sees_every_change_that_has_returned(hot_cluster):
    reader, *writers = paths = [mount / "hot" for mount in hot_cluster.mounts]
    descriptor = os.open(reader, os.O_RDONLY)
    try:
        for index in range(12):
            link_count, modification_time_ns, _ = get_status(reader)
            assert link_count == 2 + 4 * DIRECTORY_COUNT + index
            (writers[index % 4] / f"last-{index}").mkdir()
            assert (reader / "1-0").is_dir()  # A path walk must leave no old status in the kernel.
            status = get_status(descriptor)
            assert status[0] == link_count + 1
            assert status[1] > modification_time_ns
            assert len(os.listdir(reader)) == link_count - 1
            assert [get_status(path) for path in paths] == [status] * 5
            assert get_status(reader / "1-0" / "..") == get_status(f"{reader}/.") == status
    finally:
        os.close(descriptor)
    hot_cluster.check_file_system(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root may read kernel stacks")
def test_path_walks_send_no_request_each(hot_cluster):
    path = hot_cluster.mounts[0] / "hot" / "1-0" / "source"
    path.write_text("source")
    request_count = get_request_count(hot_cluster)

    for _ in range(200):
        assert path.stat().st_size == len(path.read_text())

    assert get_request_count(hot_cluster) - request_count < 100
