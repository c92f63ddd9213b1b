"""Reads the metrics of the nodes of a local cluster."""

import urllib.request


def get_metrics_address(cluster, name):
    return (cluster.directory / "data" / name / "metrics-address").read_text().strip()


def fetch_page(cluster, name, path="/metrics"):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{get_metrics_address(cluster, name)}{path}") as response:
        return response.read().decode()


def scrape_node(cluster, name):
    lines = [line for line in fetch_page(cluster, name).splitlines() if not line.startswith("#")]
    return {series: float(value) for series, value in map(str.split, lines)}
