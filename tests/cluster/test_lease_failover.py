"""Runs the benchmark of failover with many lease ranges small, for correctness only."""

import subprocess
import sys

from harness import EPOCHFS, REPOSITORY, TIMEOUT_SECONDS


def test_lease_requests_and_commits_continue_after_a_leader_is_killed():
    command = [sys.executable, REPOSITORY / "bench" / "lease_failover.py", f"--epochfs={EPOCHFS}"]
    command += [f"--holders={EPOCHFS.with_name('lease_holders')}", "--ranges=100000"]
    command += ["--sessions=4", "--rounds=1", "--pause=0"]

    lines = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS).splitlines()

    assert lines[0].startswith("range_count=100000 ")
    assert [line.partition("=")[0] for line in lines[1:]] == ["max_lease_s"]
