"""Reads the metrics of the nodes of a local cluster."""

import urllib.request

from harness import Cluster


def get_metrics_address(cluster: Cluster, name: str) -> str:
    return (cluster.directory / "data" / name / "metrics-address").read_text().strip()


def fetch_page(cluster: Cluster, name: str, path: str = "/metrics") -> str:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{get_metrics_address(cluster, name)}{path}") as response:
        return str(response.read().decode())


def scrape_node(cluster: Cluster, name: str) -> dict[str, float]:
    lines = [line for line in fetch_page(cluster, name).splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in map(str.split, lines)}
