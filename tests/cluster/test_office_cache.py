"""The cache of file data on the edges of a site."""

import random

from harness import wait_until
from metrics_support import scrape_node


def test_small_written_files_are_not_downloaded_and_a_damaged_cache_is_a_miss(start_cluster):
    cluster = start_cluster(rtt="10ms", mounts=3)
    contents = {f"file-{index}": random.randbytes(8192) for index in range(500)}
    total_bytes = sum(map(len, contents.values()))
    for name, content in contents.items():
        (cluster.mounts[0] / name).write_bytes(content)
    cluster.flush(0)
    edge_names = [f"edge-{index}" for index in range(3)]
    series = "epochfs_edge_cache_bytes"
    wait_until(lambda: sum(scrape_node(cluster, name)[series] for name in edge_names) > total_bytes)

    assert {name: (cluster.mounts[1] / name).read_bytes() for name in contents} == contents
    metrics = scrape_node(cluster, "mount-1")
    assert metrics["epochfs_office_cache_read_bytes_total"] == total_bytes
    assert metrics["epochfs_mount_wan_received_bytes_total"] < 0.02 * total_bytes

    cluster.kill_node("edge-0")
    segment_paths = list(cluster.directory.glob("data/edge-1/office-cache/*.data"))
    assert segment_paths
    for path in segment_paths:
        path.write_bytes(random.randbytes(path.stat().st_size))
    assert {name: (cluster.mounts[2] / name).read_bytes() for name in contents} == contents
