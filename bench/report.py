#!/usr/bin/python3
"""Prints the samples of bench/suite.py as Markdown tables, and draws the chart of the builds."""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from statistics import median

from file_systems import Metrics

MAIN_METRICS = ("seconds", "per second")
CHART_WORKLOAD = "build"
# By workload, step and variant.
Samples = dict[str, dict[str, dict[str, list[Metrics]]]]


def read_samples(paths: list[Path]) -> Samples:
    samples: Samples = defaultdict(lambda: defaultdict(lambda: defaultdict(list)))
    for path in paths:
        for sample in map(json.loads, path.read_text().splitlines()):
            metrics = sample["metrics"]
            if "operations" in metrics and "mount CPU, s" in metrics:
                cpu_us = metrics["mount CPU, s"] * 1e6
                metrics["mount CPU per operation, µs"] = cpu_us / metrics["operations"]
            samples[sample["workload"]][sample["step"]][sample["variant"]].append(metrics)
    return samples


def format_number(value: float) -> str:
    decimal_count = 0 if value >= 100 else 1 if value >= 10 else 3 if 0 < value < 0.1 else 2
    return f"{value:,.{decimal_count}f}"


def format_range(values: list[float]) -> str:
    extremes = f" ({format_number(min(values))}–{format_number(max(values))})"
    return format_number(median(values)) + extremes * (len(values) > 1)


def list_values(runs: list[Metrics], names: Iterable[str] = MAIN_METRICS) -> list[float]:
    return [metrics[name] for metrics in runs for name in names if name in metrics]


def print_table(title: str, rows: dict[str, dict[str, str]]) -> None:
    columns = list({column: None for cells in rows.values() for column in cells})
    if columns:
        print(f"| {' | '.join([title, *columns])} |\n|{'---|' * (len(columns) + 1)}")
        for name, cells in rows.items():
            print(f"| {' | '.join([name, *(cells.get(column, '') for column in columns)])} |")
        print()


def print_tables(samples: Samples) -> None:
    """Prints medians and ranges by variant, then the medians of the other metrics."""
    for workload, steps in samples.items():
        results: dict[str, dict[str, str]] = defaultdict(dict)
        costs: dict[str, dict[str, str]] = {}
        for step, variants in steps.items():
            for variant, runs in variants.items():
                unit = "s" if "seconds" in runs[0] else "per second"
                results[f"{step}, {unit}"][variant] = format_range(list_values(runs))
                if "mount CPU, s" in runs[0]:
                    names = [name for name in runs[0] if name not in MAIN_METRICS]
                    medians = {name: median(list_values(runs, [name])) for name in names}
                    costs[f"{step}: {variant}"] = {n: format_number(m) for n, m in medians.items()}
        print_table(workload, results)
        print_table(f"{workload}, costs", costs)


def draw_chart(samples: Samples, path: Path) -> None:
    from matplotlib import pyplot  # type: ignore  # Slow to import, and rarely needed.

    steps = samples[CHART_WORKLOAD]
    variants = list(next(iter(steps.values())))
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "epochfs"})
    figure, axes = pyplot.subplots(figsize=(8, 3.6), layout="constrained")
    width = 0.8 / len(variants)
    for index, variant in enumerate(variants):
        ratios = [
            median(list_values(runs[variant])) / median(list_values(runs[variants[0]]))
            for runs in steps.values()
        ]
        offsets = [i + (index + 0.5) * width - 0.4 for i in range(len(steps))]
        axes.bar_label(axes.bar(offsets, ratios, width, label=variant), fmt="%.2f", fontsize=8)
    axes.set_xticks(range(len(steps)), list(steps))
    axes.set_ylabel(f"Time, relative to {variants[0]}")
    axes.margins(y=0.25)
    axes.legend(loc="upper left", ncols=len(variants), frameon=False)
    figure.savefig(path, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("paths", nargs="+", type=Path, help="written by suite.py --output")
    parser.add_argument("--chart", type=Path, help="an SVG file to write")
    options = parser.parse_args()
    samples = read_samples(options.paths)
    print_tables(samples)
    if options.chart:
        if CHART_WORKLOAD not in samples:
            parser.error(f"--chart needs samples of the workload {CHART_WORKLOAD!r}")
        draw_chart(samples, options.chart)


if __name__ == "__main__":
    main()
