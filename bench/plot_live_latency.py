#!/usr/bin/python3
"""Draws the latency of live commits through runs of `epochfs bench replay-storm --json`."""

import argparse
import json
from pathlib import Path
from typing import Any

from matplotlib import rcParams  # type: ignore
from matplotlib.figure import Figure  # type: ignore
from matplotlib.ticker import ScalarFormatter  # type: ignore

TARGET_MS = 250
FIRST_SECOND = -12


def draw_run(axes: Any, title: str, report: dict[str, Any]) -> None:
    rows = [row for row in report["live_series"] if row[0] >= FIRST_SECOND and row[1] > 0]
    seconds, medians_ms, p99s_ms, _ = zip(*rows)
    axes.axvspan(0, report["convergence_s"], color="0.92", label="Replay")
    axes.step(seconds, p99s_ms, where="post", label="p99")
    axes.step(seconds, medians_ms, where="post", label="Median")
    axes.axhline(TARGET_MS, color="0.3", linestyle=":", label=f"Target, {TARGET_MS} ms")
    axes.set(title=title, xlabel="Seconds since the start of the replay", yscale="log")
    axes.set_yticks([50, 100, 250, 500, 1000, 2500, 5000])
    axes.yaxis.set_major_formatter(ScalarFormatter())
    axes.minorticks_off()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="the SVG file to write")
    parser.add_argument(
        "--run", nargs=2, action="append", required=True, metavar=("TITLE", "REPORT")
    )
    arguments = parser.parse_args()
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "epochfs"})
    figure = Figure(figsize=(10, 3.6), layout="constrained")
    all_axes = figure.subplots(1, len(arguments.run), sharey=True, squeeze=False)[0]
    for axes, (title, report_path) in zip(all_axes, arguments.run):
        draw_run(axes, title, json.loads(Path(report_path).read_text().splitlines()[-1]))
    all_axes[0].set_ylabel("Create and commit, ms")
    all_axes[0].legend(loc="upper right")
    figure.savefig(arguments.output_path, metadata={"Date": None})


if __name__ == "__main__":
    main()
