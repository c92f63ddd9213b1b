"""`epochfs warmup`."""

import os
import random

import pytest
from harness import run_epochfs

MIB = 1 << 20


def create_tree(root):
    """Returns the content of each file, by its relative path."""
    contents = {f"{index % 5}/{index}": random.randbytes(index * 50) for index in range(300)}
    contents["large"] = random.randbytes(20 * MIB + 1)
    for name, content in contents.items():
        (root / name).parent.mkdir(exist_ok=True)
        (root / name).write_bytes(content)
    (root / "dangling").symlink_to("absent")
    (root / "link").hardlink_to(root / "large")
    return contents


def test_a_warm_tree_is_read_without_a_request(shared_cluster, directories):
    writer, reader = directories
    contents = create_tree(writer)

    output = run_epochfs("warmup", reader).stdout
    before = shared_cluster.get_status(1)

    assert output.startswith("Cached 309 paths and 22.1 MiB of data in ")
    assert {name: (reader / name).read_bytes() for name in contents} == contents
    after = shared_cluster.get_status(1)
    assert after["cache"]["block_request_count"] == before["cache"]["block_request_count"]
    assert after["prefetch"]["wait_duration_ms"] == before["prefetch"]["wait_duration_ms"]


def test_a_tree_that_exceeds_the_data_cache_is_refused(start_cluster):
    cluster = start_cluster(rtt="10ms", mount_options="memory_limit=64MiB,disk_cache=4MiB")
    (cluster.mounts[0] / "large").write_bytes(bytes(8 * MIB))

    result = run_epochfs("warmup", cluster.mounts[1], check=False)

    assert result.returncode == 1
    assert "has 8.0 MiB of data, but the data cache holds 4.0 MiB" in result.stderr
    assert "Cached 2 paths" in run_epochfs("warmup", "--metadata-only", cluster.mounts[1]).stdout
    assert cluster.get_status(1)["cache"]["block_request_count"] == 0


def test_a_tree_that_exceeds_the_metadata_cache_is_refused(start_cluster):
    cluster = start_cluster(rtt="10ms", mounts=1, mount_options="memory_limit=64MiB")
    for index in range(50_000):
        (cluster.mounts[0] / str(index)).mkdir()

    result = run_epochfs("warmup", cluster.mounts[0], check=False)

    assert result.returncode == 1
    assert "paths that the metadata cache holds" in result.stderr


@pytest.mark.parametrize("name, message", [("absent", "cannot resolve"), ("outside", "epochfs")])
def test_a_path_that_is_not_in_a_mount_is_refused(directories, tmp_path, name, message):
    (directories[0] / "outside").symlink_to(tmp_path)

    result = run_epochfs("warmup", directories[0] / name, check=False)

    assert result.returncode == 1
    assert message in result.stderr


def test_warmup_reloads_what_it_evicts(start_cluster):
    options = "memory_limit=64MiB,disk_cache=16MiB"
    cluster = start_cluster(servers=1, edges=0, rtt="2ms", mount_options=options)
    (cluster.mounts[0] / "tree").mkdir()
    for name in ("tree/old", "tree/new", "other"):
        (cluster.mounts[0] / name).write_bytes(os.urandom(7 << 20))
    tree = cluster.mounts[1] / "tree"
    paths = list(tree.iterdir())

    for path in (paths[0], cluster.mounts[1] / "other", tree):
        run_epochfs("warmup", path)

    received_bytes = cluster.get_status(1)["wan"]["received_bytes"]
    for path in paths:
        path.read_bytes()
    assert cluster.get_status(1)["wan"]["received_bytes"] - received_bytes < 1 << 20
