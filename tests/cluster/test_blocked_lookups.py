"""A call waits for a tree of a cut office, beside changes of its parent directory."""

import subprocess

import pytest
from harness import wait_until

LOCK_STAYS_HELD = pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="bug 109: the lookup holds the lock"
)


@LOCK_STAYS_HELD
def test_a_blocked_lookup_does_not_block_its_directory(start_cluster):
    cluster = start_cluster(servers=1, sites=2, rtt="2ms", lease="3s")
    cut_mount, mount = cluster.mounts
    for index in range(12):
        (cluster.mounts[index % 2] / f"tree-{index}").mkdir()
    (cut_mount / "private").mkdir()
    for index in range(100):
        (cut_mount / "private" / str(index)).write_text("output")
    (mount / "first").mkdir()
    cluster.partition("site-0")

    def count_lookups():
        return cluster.get_status(1)["kernel"]["request_counts"]["lookup"]

    previous_count = count_lookups()
    with subprocess.Popen(["cat", mount / "private/0"], stdout=subprocess.DEVNULL) as reader:
        wait_until(lambda: count_lookups() > previous_count)
        with subprocess.Popen(["mkdir", mount / "second"]) as writer:
            try:
                exit_status = writer.wait(10)
            except subprocess.TimeoutExpired:
                exit_status = None
            reader_status = reader.poll()
            cluster.heal()
    assert (reader_status, reader.returncode, writer.returncode) == (None, 0, 0)
    if exit_status is None:
        pytest.fail("mkdir waited for the cut office")
