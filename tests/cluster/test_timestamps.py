"""Timestamps come from the servers' clock, whatever the clock of a mount says."""

import os
import subprocess
import time

import pytest
from harness import wait_until

# A mount with a wrong clock knows the servers' time only within the round trip of a renewal.
# That includes scheduling delays.
MAX_ROUND_TRIP_NS = 250_000_000
# The shift applies only while the marker file exists, so the mount starts with valid certificates.
SHIFTED_CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* result) {
  int status = syscall(SYS_clock_gettime, clock_id, result);
  if (clock_id == CLOCK_REALTIME && access(MARKER_PATH, F_OK) == 0) result->tv_sec += SHIFT_SECONDS;
  return status;
}
"""


@pytest.mark.parametrize("shift_seconds", [-3600, 3600])
def test_a_mount_with_a_wrong_clock_keeps_times_in_order(
    start_cluster, tmp_path, monkeypatch, shift_seconds
):
    cluster = start_cluster(rtt="10ms")
    library_path, marker_path = tmp_path / "shifted_clock.so", tmp_path / "is_shifted"
    definitions = [f'-DMARKER_PATH="{marker_path}"', f"-DSHIFT_SECONDS={shift_seconds}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path]
    subprocess.run(command, input=SHIFTED_CLOCK_SOURCE, text=True, check=True)
    subprocess.run(["umount", cluster.mounts[1]], check=True)
    wait_until(lambda: "mount-1" not in cluster.list_running_nodes())
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library_path))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        cluster.up()
    marker_path.touch()
    builder, workstation = cluster.mounts

    times_ns = [time.time_ns() - MAX_ROUND_TRIP_NS * (shift_seconds < 0)]
    for _ in range(3):
        (workstation / "source").write_text("source")
        times_ns.append((builder / "source").stat().st_mtime_ns)
        (builder / "output").write_text("output")
        times_ns.append((workstation / "output").stat().st_mtime_ns)
        os.utime(workstation / "source")
        times_ns.append((builder / "source").stat().st_mtime_ns)
    times_ns.append(time.time_ns() + MAX_ROUND_TRIP_NS * (shift_seconds > 0))

    assert times_ns == sorted(set(times_ns))
