"""A call waits for a tree of a cut office, beside changes of its parent directory."""

import subprocess
from pathlib import Path

import pytest
from harness import wait_until
from posix_support import needs_root

LOCK_STAYS_HELD = pytest.mark.xfail(
    raises=pytest.fail.Exception, strict=True, reason="bug 109: the lookup holds the lock"
)


@needs_root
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
    with subprocess.Popen(["cat", mount / "private/0"], stdout=subprocess.DEVNULL) as reader:
        wait_until(lambda: "lookup_slow" in Path(f"/proc/{reader.pid}/stack").read_text())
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
