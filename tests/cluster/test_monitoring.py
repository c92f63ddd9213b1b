"""Metrics, alert rules, logs and `epochfs stats`."""

import errno
import json
import shutil
import signal
import subprocess
import urllib.error

import pytest
from harness import EPOCHFS, REPOSITORY, run_epochfs, wait_until
from metrics_support import fetch_page, get_metrics_address, scrape_node

ALERT_RULES = REPOSITORY / "packaging/alerts.yml"
PROMTOOL = shutil.which("promtool") or shutil.which(REPOSITORY / "build/promtool")
needs_promtool = pytest.mark.skipif(not PROMTOOL, reason="run scripts/install_promtool.sh")


def scrape_cluster(cluster):
    """Returns the value of each series, with the labels that Prometheus adds."""
    samples = {}
    for name in cluster.list_running_nodes():
        if name.startswith(("server", "edge", "mount")):
            for series, value in scrape_node(cluster, name).items():
                metric, _, labels = series.rstrip("}").partition("{")
                samples[f'{metric}{{job="test",instance="{name}",{labels}}}'] = value
    return samples


def check_alerts(directory, series, expected_alerts):
    """`series` maps names to promtool's notation. The rules are evaluated after 20 minutes."""
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [
            {
                "expr": 'group by (alertname) (ALERTS{alertstate="firing"})',
                "eval_time": "20m",
                "exp_samples": [
                    {"labels": f'{{alertname="Epochfs{name}"}}', "value": 1}
                    for name in expected_alerts
                ],
            }
        ],
    }
    path = directory / "alerts_test.json"
    path.write_text(json.dumps({"rule_files": [str(ALERT_RULES)], "tests": [test]}))
    subprocess.run([PROMTOOL, "test", "rules", path], check=True)


def check_lasting_state(directory, samples, expected_alerts):
    """Evaluates the rules as if `samples` did not change for 20 minutes."""
    series = {name: f"{value:.0f}x20" for name, value in samples.items()}
    check_alerts(directory, series, expected_alerts)


@needs_promtool
@pytest.mark.parametrize(
    "series, expected_alerts",
    [
        ({'shard_leader{shard="0"}': "1x18 1 0"}, []),
        ({'shard_leader{shard="0"}': "1x5 stale"}, ["QuorumLost"]),
        ({'shard_leader{job="a"}': "1x20", 'shard_leader{job="b"}': "0x20"}, ["QuorumLost"]),
        ({"shard_healthy_replicas": "3x15 2x4", "shard_replicas": "3x20"}, []),
        (
            {"mount_discarded_epochs": "0x20", "mount_discards_total": "0x9 1x10"},
            ["EpochsDiscarded"],
        ),
        ({"mount_discarded_epochs": "0x20", "mount_discards_total": "1x20"}, []),
        ({"store_damaged_intervals": "1x20"}, ["StoreDamaged"]),
        ({"store_repairs_total": "_x10 1x9"}, ["StoreRepaired"]),
        ({"store_scrub_finish_time_seconds": "-2600000x20"}, ["ScrubOverdue"]),
        ({'shard_awaited_server{shard="0",server="3"}': "1x20"}, ["ServerAwaited"]),
        ({"mount_history_lost": "0x19 1"}, ["HistoryLost"]),
        ({"shard_longest_lease_wait_seconds": "25x20"}, []),
        ({"shard_longest_lease_wait_seconds": "0x18 10 70"}, ["RecallStuck"]),
        ({"shard_used_bytes": "79x20", "capacity_bytes": "100x20"}, []),
        ({"shard_used_inodes": "81x20", "capacity_inodes": "100x20"}, ["SpaceLow"]),
        ({"disk_free_bytes": "9x20", "disk_limit_bytes": "100x20"}, ["DiskLow"]),
        ({"disk_headroom_bytes": "0x20"}, ["DiskLow"]),
    ],
)
def test_alert_rule(tmp_path, series, expected_alerts):
    check_alerts(tmp_path, {f"epochfs_{name}": series[name] for name in series}, expected_alerts)


@needs_promtool
def test_alerts_fire_on_the_metrics_of_failures(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, edges=1, rtt="0ms", lease="2s", capacity="16MiB")
    check_lasting_state(tmp_path, scrape_cluster(cluster), [])

    with pytest.raises(OSError) as failure:
        (cluster.mounts[1] / "large").write_bytes(b"x" * (16 << 20))
    assert failure.value.errno == errno.ENOSPC
    cluster.flush(1)
    cluster.kill_node("edge-0")
    wait_until(lambda: scrape_node(cluster, "mount-1")["epochfs_mount_connected_edges"] == 0)
    check_lasting_state(tmp_path, scrape_cluster(cluster), ["SpaceLow", "EdgeUnreachable"])

    (cluster.mounts[1] / "large").unlink()
    cluster.up()
    cluster.flush(1)
    cluster.kill_node("server-1")
    cluster.kill_node("server-2")
    wait_until(lambda: "epochfs_shard_replicas{" not in fetch_page(cluster, "server-0"))
    wait_until(lambda: "epochfs_shard_awaited_server{" in fetch_page(cluster, "server-0"))
    servers = {name: value for name, value in scrape_cluster(cluster).items() if "server" in name}
    cluster.up()
    check_lasting_state(tmp_path, servers, ["QuorumLost", "ServerAwaited"])


@needs_promtool
def test_alert_fires_on_the_metrics_of_discarded_epochs(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, rtt="0ms", lease="1s", mount_options="fold_time=1h")
    (cluster.mounts[0] / "first").mkdir()
    cluster.flush(0)
    (cluster.mounts[0] / "first/lost").mkdir()
    cluster.partition("mount-0")
    assert list((cluster.mounts[1] / "first").iterdir()) == []
    cluster.heal()
    wait_until(lambda: scrape_node(cluster, "mount-0")["epochfs_mount_discards_total"] == 1)

    check_lasting_state(tmp_path, scrape_cluster(cluster), ["EpochsDiscarded"])
    run_epochfs("recover", cluster.mounts[0])


def test_wait_for_a_cut_office_is_measured_and_explained(start_cluster):
    cluster = start_cluster(servers=1, sites=2, edges=1, rtt="0ms", lease="2s")
    (cluster.mounts[0] / "tree").mkdir()
    (cluster.mounts[0] / "tree/file").write_text("content")
    cluster.flush(0)
    assert (cluster.mounts[1] / "tree/file").exists()
    (cluster.mounts[0] / "tree/file").write_text("saved on the edge")
    cluster.partition("site-0")

    def get_longest_wait_seconds():
        samples = scrape_node(cluster, "server-0")
        return max(value for name, value in samples.items() if "longest_lease_wait" in name)

    with subprocess.Popen(["cat", cluster.mounts[1] / "tree/file"], stdout=subprocess.DEVNULL):
        try:
            wait_until(lambda: get_longest_wait_seconds() > 3)
            text = run_epochfs("status", cluster.mounts[1] / "tree/file").stdout
        finally:
            cluster.heal()

    assert 'this mount waits for client "mount-0" of site "site-0"' in text
    assert 'to release "tree/file"' in text
    assert 'Path       "tree/file" is held for writing by client "mount-0"' in text


@needs_promtool
@pytest.mark.parametrize("name", ["server-0", "edge-0", "mount-0"])
def test_metrics_follow_the_conventions_and_are_documented(shared_cluster, name):
    page = fetch_page(shared_cluster, name)

    subprocess.run([PROMTOOL, "check", "metrics"], input=page, text=True, check=True)
    names = [line.split()[2] for line in page.splitlines() if line.startswith("# TYPE")]
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert [name for name in names if f"`{name.removeprefix('epochfs_')}`" not in manual] == []


def test_nodes_of_one_host_get_different_loopback_addresses(shared_cluster):
    paths = list(shared_cluster.directory.glob("data/*/metrics-address"))

    addresses = {path.read_text() for path in paths}
    assert len(addresses) == len(paths) == 10
    assert {address.split(":")[0] for address in addresses} == {"127.0.0.1"}


def test_other_paths_are_not_found(shared_cluster):
    with pytest.raises(urllib.error.HTTPError, match="404"):
        fetch_page(shared_cluster, "server-0", "/other")


def test_configured_metrics_address_must_be_free(shared_cluster, tmp_path):
    address = get_metrics_address(shared_cluster, "server-0")
    (mount := tmp_path / "mount").mkdir()

    result = run_epochfs(
        *("mount", mount, "--server", address, "--metrics", address, "-o", "sync=ignore"),
        *("--credential", shared_cluster.directory / "credentials/admin.pem"),
        *("--state-directory", tmp_path / "state", "--log-format", "json"),
        check=False,
    )

    assert result.returncode == 1
    assert f"--metrics: cannot listen on {address}" in result.stderr


def test_stats_reports_the_calls_of_each_interval(shared_cluster, directories):
    command = [EPOCHFS, "stats", directories[0], "--json", "--interval", "200ms"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        (directories[0] / "created").mkdir()
        row = next(row for row in map(json.loads, process.stdout) if row["accepted_per_s"] > 0)
        process.send_signal(signal.SIGINT)

    assert row["calls_per_s"] >= row["accepted_per_s"]
    assert 0 <= row["cache_hit_percent"] <= 100
    table = run_epochfs("stats", directories[0], "--count", 1, "--interval", "1ms").stdout
    assert [len(line) for line in table.splitlines()] == [100, 100]
