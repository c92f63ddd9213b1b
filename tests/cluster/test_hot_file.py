"""Several mounts set the times of one file at once."""

import math
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_SECONDS

CONTENT = bytes(range(256)) * 1000


@pytest.fixture(params=[2, 4])
def hot_cluster(start_cluster, request):
    """A cluster whose mounts have just read and touched the file "hot" alternately."""
    cluster = start_cluster(mounts=request.param, rtt="10ms")
    (cluster.mounts[0] / "hot").write_bytes(CONTENT)
    for mount in 4 * cluster.mounts:
        assert (mount / "hot").read_bytes() == CONTENT
        os.utime(mount / "hot")
    return cluster


def test_a_stat_sees_every_time_change_that_has_returned(hot_cluster):
    paths = [mount / "hot" for mount in hot_cluster.mounts]
    with paths[0].open("rb") as file:
        for index, writer in enumerate(3 * paths):
            os.utime(writer, ns=(index, index + 100))
            assert os.pread(file.fileno(), len(CONTENT), 0) == CONTENT
            for status in [os.fstat(file.fileno()), *map(os.stat, paths)]:
                assert (status.st_atime_ns, status.st_mtime_ns) == (index, index + 100)
    hot_cluster.check_file_system(0)


def test_appends_between_concurrent_time_changes_reach_every_reader(hot_cluster):
    def touch_and_append(index):
        path = hot_cluster.mounts[index] / "hot"
        for number in range(5):
            for _ in range(8):
                os.utime(path)
            record = f"<{index}:{number}>".encode()
            with path.open("ab") as file:
                file.write(record)
            data = (hot_cluster.mounts[index - 1] / "hot").read_bytes()
            assert data.startswith(CONTENT)
            assert data.count(record) == 1

    indexes = range(len(hot_cluster.mounts))
    with ThreadPoolExecutor() as pool:
        list(pool.map(touch_and_append, indexes, timeout=TIMEOUT_SECONDS))
    hot_cluster.check_file_system(0)


def test_concurrent_links_and_unlinks_keep_the_link_count(hot_cluster):
    def cycle_links(mount):
        paths = [mount / f"link-{mount.name}-{index}" for index in range(3)]
        for _ in range(4):
            for path in paths:
                os.link(mount / "hot", path)
            for path in paths:
                path.unlink()
        os.link(mount / "hot", paths[0])

    with ThreadPoolExecutor() as pool:
        list(pool.map(cycle_links, hot_cluster.mounts, timeout=TIMEOUT_SECONDS))
    for mount in hot_cluster.mounts:
        assert (mount / "hot").stat().st_nlink == 1 + len(hot_cluster.mounts)
    hot_cluster.check_file_system(0)


def test_a_read_never_returns_a_file_that_a_returned_rename_has_replaced(hot_cluster):
    end_times = {}

    def replace_and_read(mount):
        for number in range(40):
            content = f"{mount.name}:{number}"
            (mount / content).write_text(content)
            end_times[content] = math.inf
            start_time = time.monotonic()
            (mount / content).rename(mount / "hot")
            end_times[content] = time.monotonic()
            assert end_times[(mount / "hot").read_text()] > start_time

    with ThreadPoolExecutor() as pool:
        list(pool.map(replace_and_read, hot_cluster.mounts, timeout=TIMEOUT_SECONDS))
    (content,) = {(mount / "hot").read_text() for mount in hot_cluster.mounts}
    assert content.endswith(":39")
    assert os.listdir(hot_cluster.mounts[0]) == ["hot"]
    hot_cluster.check_file_system(0)
