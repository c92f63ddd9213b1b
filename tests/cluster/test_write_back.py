"""What write-back caching must preserve, and what it must save."""

import os
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest
from harness import wait_until

pytestmark = pytest.mark.thread_sanitizer

SHARD_ID_SHIFT = 48


@pytest.mark.parametrize("edge_count", [3, 0])
def test_closed_files_survive_the_loss_of_their_mount(start_cluster, edge_count):
    cluster = start_cluster(edges=edge_count, lease="5s")
    writer, reader = (mount / "directory" for mount in cluster.mounts)
    generator = random.Random(1)
    sizes = [0, 1, 1024, 1025, 2**16, 2**16 + 1, 5 * 2**20] + [2048] * 50
    expected_contents = {f"file-{i}": generator.randbytes(size) for i, size in enumerate(sizes)}
    writer.mkdir()
    for name, content in expected_contents.items():
        (writer / name).write_bytes(content)

    cluster.kill_node("mount-0")
    cluster.delete_node_state("mount-0")

    assert {path.name: path.read_bytes() for path in reader.iterdir()} == expected_contents
    cluster.check_file_system(1)


def make_directories_on_two_shards(cluster):
    """Returns two names. A directory is on the home shard of the mount that creates it."""
    names_by_shard = {}
    for index, mount in enumerate(cluster.mounts):
        (mount / f"directory-{index}").mkdir()
        shard_id = (mount / f"directory-{index}").stat().st_ino >> SHARD_ID_SHIFT
        names_by_shard[shard_id] = f"directory-{index}"
    assert len(names_by_shard) >= 2
    return list(names_by_shard.values())[:2]


def test_rename_between_shards_is_never_seen_half_done(start_cluster):
    cluster = start_cluster(mounts=4, rtt="10ms")
    source_name, target_name = make_directories_on_two_shards(cluster)
    writer, reader = cluster.mounts[:2]
    names = {f"file-{index}" for index in range(40)}
    for name in names:
        (writer / source_name / name).touch()
    has_listed = Event()

    def move_files():
        for name in names:
            has_listed.wait(timeout=5)
            has_listed.clear()
            (writer / source_name / name).rename(writer / target_name / name)

    with ThreadPoolExecutor() as executor:
        move = executor.submit(move_files)
        while not move.done():
            source_before = set(os.listdir(reader / source_name))
            has_listed.set()
            target = set(os.listdir(reader / target_name))
            source_after = set(os.listdir(reader / source_name))
            # A name that has left the source is in the target, and one in the target has left.
            assert source_before | target == names
            assert source_after & target == set()
        move.result()
    assert set(os.listdir(reader / target_name)) == names
    cluster.check_file_system(0)


def test_short_lived_file_sends_no_data_over_the_wan(start_cluster):
    # Exceeds any plausible protocol overhead. Each content is new, and does not compress.
    size_bytes = 256 * 2**10
    generator = random.Random(1)
    cluster = start_cluster(mounts=1)
    directory = cluster.mounts[0] / "directory"
    directory.mkdir()
    (directory / "first").write_bytes(generator.randbytes(size_bytes))
    wait_until(lambda: cluster.get_status(0)["edges"]["is_attached"])

    def measure_uploaded_bytes(is_deleted):
        cluster.flush(0)
        bytes_before = cluster.get_uploaded_bytes()
        (directory / "file").write_bytes(generator.randbytes(size_bytes))
        if is_deleted:
            (directory / "file").unlink()
        cluster.flush(0)
        return cluster.get_uploaded_bytes() - bytes_before

    assert measure_uploaded_bytes(is_deleted=True) < size_bytes / 16
    assert measure_uploaded_bytes(is_deleted=False) > size_bytes
