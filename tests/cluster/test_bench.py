"""Runs each scale scenario small, for correctness only."""

import json
import subprocess

import pytest

from harness import EPOCHFS


def run_scenario(*arguments):
    command = [EPOCHFS, "bench", *map(str, arguments), "--json", "--servers", "3", "--sites", "2"]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    report = json.loads(output.splitlines()[-1])
    assert report["verified"] is True
    return report


def test_fleet_commits_the_build_mix():
    report = run_scenario("fleet", "--clients", 4, "--operations", 2000)
    assert 8000 <= report["operations"] <= 8040
    assert report["accepted_per_s"] > 0 and report["committed_per_s"] > 0
    assert report["wan_bytes"] > 0 and report["save_p99_ms"] > 0


@pytest.mark.parametrize("flags", [[], ["--restart-all"]])
def test_replay_storm_commits_the_pending_operations(flags):
    report = run_scenario("replay-storm", "--clients", 4, "--operations", 2000, *flags)
    assert 8000 <= report["committed_operations"] <= 8020
    assert report["convergence_s"] > 0 and report["live_p99_ms"] >= 40


@pytest.mark.parametrize("flags", [[], ["--writers"]])
def test_hot_recall_serves_every_waiter(flags):
    report = run_scenario("hot-recall", "--clients", 5, "--operations", 3000, *flags)
    assert report["epoch_operations"] == 3000
    assert report["waiter_count"] == 5
    assert report["waiter_max_ms"] >= 80


def test_memory_pressure_stays_within_the_limit():
    report = run_scenario("memory-pressure", "--operations", 600_000, "--memory-limit", "96MiB")
    assert report["memory_limit_bytes"] == 96 << 20
    assert report["peak_rss_bytes"] <= 96 << 20 < report["unlimited_peak_rss_bytes"]
    assert report["observations"] > 0
