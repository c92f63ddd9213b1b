"""Several mounts change one directory at once."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import TIMEOUT_SECONDS


def test_concurrent_writers_keep_listings_exact_and_the_link_count_recent(start_cluster):
    cluster = start_cluster(mounts=5, rtt="10ms")
    reader, *writers = (mount / "hot" for mount in cluster.mounts)
    reader.mkdir()

    def create_directories(index):
        for number in range(20):
            (writers[index] / f"{index}-{number}").mkdir()

    with ThreadPoolExecutor(len(writers)) as pool:
        list(pool.map(create_directories, range(len(writers)), timeout=TIMEOUT_SECONDS))

    # Python's importer and Git list a directory again only if its mtime has changed.
    for index, writer in enumerate(writers):
        assert len(os.listdir(reader)) == 80 + index
        listed_time_ns = reader.stat().st_mtime_ns
        (writer / f"last-{index}").mkdir()
        assert reader.stat().st_mtime_ns > listed_time_ns

    for index in range(len(cluster.mounts)):
        cluster.flush(index)
    time.sleep(1)
    assert [path.stat().st_nlink for path in [reader, *writers]] == [86] * 5
    cluster.check_file_system(0)
