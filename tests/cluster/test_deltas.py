"""Uploads of data that the office has uploaded before."""

import random

import pytest
from harness import wait_until

FILE_BYTES = 8 * 2**20
LINK_PROBE_BYTES = 600_000


def upload_file(cluster, mount_index, name, content):
    """Returns the bytes that crossed the link."""
    initial_bytes = cluster.get_uploaded_bytes()
    (cluster.mounts[mount_index] / str(mount_index) / name).write_bytes(content)
    cluster.flush(mount_index)
    return cluster.get_uploaded_bytes() - initial_bytes


def wait_until_deltas_are_used(cluster, mount_index):
    """A mount of a new cluster may learn only from a later renewal that it may send them."""

    def has_omitted_data():
        upload_file(cluster, mount_index, "probe", random.Random(0).randbytes(2**16))
        return cluster.get_status(mount_index)["wan"]["omitted_bytes"]

    (cluster.mounts[mount_index] / str(mount_index)).mkdir()
    wait_until(has_omitted_data)


def test_similar_file_is_sent_as_a_delta_against_a_deleted_file(start_cluster):
    cluster = start_cluster(servers=3)
    for mount_index in (0, 1):
        wait_until_deltas_are_used(cluster, mount_index)
    original = random.Random(1).randbytes(FILE_BYTES)
    changed = original.replace(b"ab", b"a longer replacement")
    assert upload_file(cluster, 0, "original", original) > FILE_BYTES
    (cluster.mounts[0] / "0" / "original").unlink()
    cluster.flush(0)

    assert upload_file(cluster, 1, "changed", changed) < LINK_PROBE_BYTES + FILE_BYTES / 100

    assert (cluster.mounts[0] / "1" / "changed").read_bytes() == changed
    cluster.kill_node("server-0")
    upload_file(cluster, 1, "without-some-bases", changed)
    assert (cluster.mounts[0] / "1" / "without-some-bases").read_bytes() == changed


# A sanitizer can delay a cache's reply beyond its timeout, so this test counts no bytes.
@pytest.mark.thread_sanitizer
def test_similar_files_of_two_mounts_keep_their_content(start_cluster):
    cluster = start_cluster(servers=3)
    original = random.Random(1).randbytes(FILE_BYTES)
    for mount_index, content in enumerate([original, original.replace(b"ab", b"replacement")]):
        wait_until_deltas_are_used(cluster, mount_index)
        upload_file(cluster, mount_index, "file", content)
        assert (cluster.mounts[1 - mount_index] / f"{mount_index}/file").read_bytes() == content
