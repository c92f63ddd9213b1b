"""Runs each scale scenario small, for correctness only."""

import json
import os
import socket
import subprocess
import tomllib

import pytest
from harness import EPOCHFS


def make_command(*arguments):
    return [EPOCHFS, "bench", *map(str, arguments), "--json", "--baseline", "300ms"]


def parse_report(output):
    report = json.loads(output.splitlines()[-1])
    assert report["verified"] is True
    return report


def run_scenario(*arguments):
    command = make_command(*arguments, "--servers", 3, "--sites", 2)
    return parse_report(subprocess.check_output(command, text=True))


def test_fleet_commits_the_build_mix_beside_real_builds():
    report = run_scenario("fleet", "--clients", 4, "--operations", 2000, "--mounts", 1)
    assert 8000 <= report["operations"] <= 8040
    assert 0.4 < report["temporary_operations"] / report["operations"] < 0.45
    assert report["accepted_per_s"] >= report["committed_per_s"] > 0
    assert report["wan_bytes"] > 0 and report["save_p99_ms"] > 0
    assert report["mounts"] == 1


def test_fleet_survives_a_killed_server():
    report = run_scenario(
        "fleet", "--clients", 4, "--duration", "2s", "--rate", 4000, "--kill-after", "500ms"
    )
    assert 0 < report["operations"] <= 9000
    assert report["live_max_ms"] >= 30


def test_shared_tree_reads_current_headers_during_faults():
    report = run_scenario("shared-tree", "--clients", 4, "--fault-duration", "2s")
    assert report["mounts"] == 4 and report["edits"] > 0
    for kind in "unrelated", "related", "behind_related", "failed_mount":
        assert report[f"{kind}_calls"] > 0


@pytest.mark.parametrize("flags", [[], ["--restart-all"]])
def test_replay_storm_commits_the_pending_operations(flags):
    report = run_scenario("replay-storm", "--clients", 4, "--operations", 2000, *flags)
    assert 8000 <= report["committed_operations"] <= 8020
    assert report["convergence_s"] > 0 and report["live_p99_ms"] >= 30


def test_replay_storm_without_pending_operations_is_not_verified(tmp_path):
    arguments = ["--clients=1", "--operations=160", "--servers=1", "--sites=1", "--mounts=0"]
    command = make_command("replay-storm", *arguments, "--file-size=1MiB", "--bandwidth=100Mbit")
    environment = os.environ | {"TMPDIR": str(tmp_path)}  # A failed run keeps its logs.
    result = subprocess.run(command, capture_output=True, text=True, env=environment)
    report = json.loads(result.stdout.splitlines()[-1])
    assert report["verified"] is False and "convergence_s" not in report
    assert "committed before the storm" in result.stderr


@pytest.mark.parametrize("flags", [[], ["--writers"]])
def test_hot_recall_serves_every_waiter(flags):
    report = run_scenario("hot-recall", "--clients", 5, "--operations", 3000, *flags)
    assert report["epoch_operations"] == 3000
    assert report["waiter_count"] == 5
    assert report["waiter_max_ms"] >= 60


def test_memory_pressure_stays_within_the_limit():
    report = run_scenario(
        "memory-pressure",
        "--operations",
        600_000,
        "--memory-limit",
        "96MiB",
        "--bandwidth",
        "1Gbit",
    )
    assert report["memory_limit_bytes"] == 96 << 20
    assert report["peak_rss_bytes"] <= 96 << 20 < report["unlimited_peak_rss_bytes"]
    assert report["observations"] > 0


def test_shared_directory_keeps_the_files_of_all_writers():
    assert run_scenario("shared-directory", "--clients", 4, "--operations", 3)["files"] == 12


def test_shared_parent_compares_two_runs():
    report = run_scenario("shared-parent", "--clients", 4, "--operations", 100)
    assert report["shared_mkdir_p99_round_trips"] >= 1 and report["slowdown_ratio"] > 0


def test_hot_file_readers_see_every_edit():
    report = run_scenario("hot-file", "--clients", 5, "--operations", 3)
    assert report["verified_reads"] == 15
    assert report["write_median_round_trips"] >= 2


def test_mass_deletion_removes_the_loaded_tree():
    report = run_scenario("mass-deletion", "--clients", 3, "--operations", 2570)
    assert report["files"] == 3 * 640
    assert report["fsck_objects"] < report["files"]


def run_on_two_machines(cluster, *argument_lists):
    """Returns the output and the exit status of one bench process for each argument list."""
    server = tomllib.loads((cluster.directory / "cluster.toml").read_text())["servers"][0]
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    options = ["--server", server, "--credential", cluster.directory / "credentials/admin.pem"]
    options += ["--site", "site-0", "--rendezvous", f"127.0.0.1:{port}", "--machines", 2]
    processes = [
        subprocess.Popen(
            make_command(*arguments, *options, "--machine", index),
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        for index, arguments in enumerate(argument_lists)
    ]
    return [(process.communicate()[0], process.returncode) for process in processes]


def test_load_machines_share_one_run_on_an_existing_cluster(start_cluster):
    cluster = start_cluster(servers=3, mounts=0)
    arguments = ["load-tree", "--clients", 3, "--operations", 257]
    for output, status in run_on_two_machines(cluster, arguments, arguments):
        assert status == 0, output
        report = parse_report(output)
        assert (report["load_machines"], report["files"]) == (2, 3 * 64)

    first, second = run_on_two_machines(cluster, arguments, ["load-tree", "--clients", 4])
    assert "other scenario options" in first[0]
    assert first[1] == second[1] == 1
