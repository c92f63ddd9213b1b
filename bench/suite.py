#!/usr/bin/env python3
"""Runs workloads on several file systems in turn, checks their results, and prints the tables.

A variant is one of these, optionally after `LABEL=`:
  disk                   the file system of --directory
  floor                  an in-memory FUSE file system
  epochfs [OPTION...]    a local cluster, with options of `cluster up`
  PATH [OPTION...]       the same, with another build of epochfs
  packets [OPTION...]    a cluster behind a packet-level link, with options of delay_link
"""

import argparse
import itertools
import json
import re
import shutil
import sys
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import build_workloads
import contention_workloads
import file_workloads
import sharing_workloads
import tree_workloads
from comparison import REPOSITORY, SOURCE_ARCHIVE, run_command
from file_systems import FileSystem, Metrics, start_cluster, start_disk, start_floor
from packet_cluster import start_packet_cluster
from report import print_tables, read_samples
from source_tree import LinuxSource
from workload_run import Run

REFERENCES = ("disk", "floor")
DEPLOYMENTS = ("epochfs --edges 0", "epochfs -o close=async")
ROUND_TRIPS = ("epochfs --rtt 0ms", "epochfs --rtt 60ms")


@dataclass(frozen=True)
class Workload:
    measure: Callable[[Run], None]
    mount_count: int | None  # None stands for --machines.
    other_variants: tuple[str, ...] = ()  # Run by default, besides `epochfs`.
    cluster_options: tuple[str, ...] = ()  # Of `cluster up`, in every variant that uses it.


WORKLOADS = {
    "build": Workload(build_workloads.measure_builds, 3, (*REFERENCES, *DEPLOYMENTS, "packets")),
    "idle": Workload(build_workloads.measure_idle_checkout, 1, REFERENCES),
    "aged-build": Workload(build_workloads.measure_aged_build, 10, ("disk",)),
    "mutations": Workload(
        file_workloads.measure_mutations, 2, (*REFERENCES, *DEPLOYMENTS, *ROUND_TRIPS)
    ),
    "library": Workload(file_workloads.measure_library, 1),
    "many-files": Workload(file_workloads.measure_many_files, 2),
    "large-file": Workload(file_workloads.measure_large_file, 2, ("packets",)),
    "small-tree": Workload(tree_workloads.measure_small_tree, 5, ("disk", *DEPLOYMENTS, "packets")),
    "tree": Workload(tree_workloads.measure_tree, 5, (*REFERENCES, "packets")),
    "aged-tree": Workload(tree_workloads.measure_aged_tree, 13),
    "one-copy": Workload(partial(tree_workloads.measure_copied_trees, copy_count=1), 5),
    "ten-copies": Workload(partial(tree_workloads.measure_copied_trees, copy_count=10), 5),
    "observed-writer": Workload(
        sharing_workloads.measure_observed_writer, 1 + len(sharing_workloads.OBSERVER_SCRIPTS)
    ),
    "du-of-writer": Workload(sharing_workloads.measure_du_of_writer, 2),
    # These mount options keep the creates uncommitted until the recall.
    "hot-recall": Workload(
        sharing_workloads.measure_hot_recall,
        5,
        cluster_options=("-o", "close=async,fold_time=10min"),
    ),
    "stat-behind-write": Workload(
        sharing_workloads.measure_stat_behind_bulk_write,
        2,
        cluster_options=("--bandwidth", "20Mbit"),
    ),
    "siblings": Workload(sharing_workloads.measure_sibling_directories, 2),
    "wide-import": Workload(sharing_workloads.measure_wide_import, 1),
    "shared-checkout": Workload(build_workloads.measure_shared_checkout, 2, ("disk",)),
    "contended-calls": Workload(contention_workloads.measure_contended_calls, None),
    "ccache-hits": Workload(contention_workloads.measure_ccache_hits, None),
    "ccache-builds": Workload(contention_workloads.measure_ccache_builds, None, ("disk",)),
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_option = parser.add_argument
    add_option("workloads", nargs="*", metavar="WORKLOAD", help=f"default: {' '.join(WORKLOADS)}")
    add_option("-v", "--variant", action="append", help="repeatable; default: by workload")
    add_option("--repeats", type=int, default=3)
    add_option("--output", type=Path, help="appends the samples, for bench/report.py")
    add_option("--directory", type=Path, help="on the disk to use")
    add_option("--build-directory", type=Path, help="default: builds the programs in build/")
    add_option("--source", type=Path, default=SOURCE_ARCHIVE, help="Linux, as .tar.xz")
    add_option("--jobs", type=int, default=16, help="of make")
    add_option("--operations", type=int, default=1000, help="mutations: per thread and kind")
    add_option("--file-count", type=int, default=2_000_000, help="many-files")
    add_option("--file-mib", type=int, default=4096, help="large-file")
    add_option("--copied-subtree", default="arch", help="one-copy and ten-copies: '' is all")
    add_option("--machines", type=int, default=20, help="contended-calls and ccache-*: mounts")
    options = parser.parse_args()
    if unknown_names := set(options.workloads) - set(WORKLOADS):
        parser.error(f"{sorted(unknown_names)} are not among the workloads {list(WORKLOADS)}")
    for name in ("repeats", "machines"):
        if (count := getattr(options, name)) < 1:
            parser.error(f"--{name} is {count}; expected at least 1")
    return options


def start_variant(
    variant: str,
    directory: Path,
    mount_count: int,
    cluster_options: tuple[str, ...],
    programs: Path,
) -> AbstractContextManager[FileSystem]:
    kind, *options = variant.split() or [""]
    if kind == "disk":
        return start_disk(directory, mount_count)
    if kind == "floor":
        return start_floor(directory, mount_count, programs / "fuse_floor")
    epochfs = programs / "epochfs" if kind in ("epochfs", "packets") else Path(kind).resolve()
    if not epochfs.is_file():
        sys.exit(f"variant {variant!r} needs the program {epochfs}; see --help")
    if kind == "packets":
        link_program = programs / "delay_link"
        return start_packet_cluster(directory, mount_count, epochfs, link_program, options)
    return start_cluster(directory, mount_count, epochfs, [*cluster_options, *options])


def record_step(output: Path, workload: str, variant: str, step: str, metrics: Metrics) -> None:
    sample = {"workload": workload, "variant": variant, "step": step, "metrics": metrics}
    with output.open("a") as file:
        print(json.dumps(sample), file=file)
    if "seconds" in metrics:
        print(f"{workload}, {variant}: {step}: {metrics['seconds']:.2f} s", file=sys.stderr)


def run_workloads(options: argparse.Namespace, directory: Path, output: Path) -> None:
    source = LinuxSource(options.source, directory)
    for name in options.workloads or WORKLOADS:
        workload = WORKLOADS[name]
        variants = options.variant or [*workload.other_variants, "epochfs"]
        for _, argument in itertools.product(range(options.repeats), variants):
            variant = re.sub(r"^[\w-]+=", "", argument)
            label = argument if variant == argument else argument.partition("=")[0]
            root, local_directory = directory / "root", directory / "local"
            root.mkdir()
            local_directory.mkdir()
            programs = options.build_directory.resolve()
            mount_count = workload.mount_count or options.machines
            with start_variant(
                variant, root, mount_count, workload.cluster_options, programs
            ) as file_system:
                record = partial(record_step, output, name, label)
                workload.measure(Run(options, source, file_system, local_directory, record))
                file_system.check_consistency()
            shutil.rmtree(root)
            shutil.rmtree(local_directory)
            run_command("sync", "--file-system", directory)


def main() -> None:
    options = parse_options()
    if options.build_directory is None:
        run_command(REPOSITORY / "scripts" / "build_benchmarks.sh")
        options.build_directory = REPOSITORY / "build"
    directory = Path(tempfile.mkdtemp(prefix="bench.", dir=options.directory)).resolve()
    print(f"Working in {directory}, which remains after a failure", file=sys.stderr)
    output = options.output or directory / "samples.jsonl"
    run_workloads(options, directory, output)
    print_tables(read_samples([output]))
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
