#!/usr/bin/env python3
"""Measures what a copy of a tree, and its build in another directory, add to the uplink."""

import argparse
import tempfile
import time
from pathlib import Path

from comparison import expect_equal, run_command
from file_systems import FileSystem, Metrics, read_cpu_seconds, start_cluster
from office_builds import hash_tree
from report import format_number, print_table


def read_node_counters(directory: Path) -> Metrics:
    counters = {}
    for role in ("mount", "edge", "server"):
        pids = [int(path.read_text()) for path in directory.glob(f"run/{role}-*.pid")]
        statistics = [Path(f"/proc/{pid}/io").read_text().split() for pid in pids]
        written_bytes = sum(int(words[words.index("write_bytes:") + 1]) for words in statistics)
        counters[f"{role} CPU, s"] = sum(map(read_cpu_seconds, pids))
        counters[f"{role} writes, MB"] = written_bytes / 1e6
    return counters


def measure_steps(cluster: FileSystem, directory: Path, source: Path, command: str) -> None:
    rows = {}

    def read_counters(mount: Path) -> Metrics:
        uploaded = cluster.read_counters(mount)["uploaded, MB"]
        return {"uploaded, MB": uploaded, "s": time.monotonic(), **read_node_counters(directory)}

    def measure_step(name: str, tree: Path, *arguments: object) -> None:
        initial_counters = read_counters(tree.parent)
        run_command(*arguments)
        cluster.flush_mount(tree.parent)
        rows[name] = {
            column: format_number(value - initial_counters[column])
            for column, value in read_counters(tree.parent).items()
        }

    first, second = cluster.mounts[0] / "first", cluster.mounts[1] / "second-directory"
    measure_step("first upload", first, "cp", "-a", source, first)
    measure_step("cp -a on another mount", second, "cp", "-a", second.with_name("first"), second)
    if command:
        for name, tree in (("first build", first), ("second build", second)):
            measure_step(name, tree, "env", "--chdir", tree, "sh", "-c", command)
    print_table("Per step, with its flush", rows)
    digest = hash_tree(first.with_name(second.name))
    expect_equal(f"the digest of {second.name} on another mount", digest, hash_tree(second))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochfs", type=Path, required=True, help="the program")
    parser.add_argument("--source", type=Path, required=True, help="a directory")
    parser.add_argument("--command", default="", help="builds in a copy of it, run by sh")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "cluster"
        with start_cluster(directory, 2, options.epochfs, []) as cluster:
            measure_steps(cluster, directory, options.source, options.command)


if __name__ == "__main__":
    main()
