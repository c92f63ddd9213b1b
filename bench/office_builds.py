#!/usr/bin/env python3
"""Measures many machines that build one project repeatedly behind one link.

Start `build` on all machines at once, with the same arguments except for --machine-index. When all
have finished, `verify` reads each machine's last build on the next machine. `report` combines the
samples, which both commands print as JSON lines.
"""

import argparse
import hashlib
import json
import os
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from statistics import mean, median

from comparison import expect_equal, run_command
from file_systems import Metrics
from report import format_number, print_table

FIRST_BUILD, LATER_BUILDS, VERIFICATION = "first build", "later builds", "read on another machine"


def flush_directory(options: argparse.Namespace) -> None:
    command = [options.epochfs, "flush"] if options.epochfs else ["sync", "--file-system"]
    run_command(*command, options.directory)


def read_counters(options: argparse.Namespace) -> Metrics:
    if not options.epochfs:
        return {}
    status = json.loads(run_command(options.epochfs, "status", options.directory, "--json"))
    return {
        "sent by the mount, MB": status["wan"]["sent_bytes"] / 1e6,
        "received by the mount, MB": status["wan"]["received_bytes"] / 1e6,
    }


@contextmanager
def measure_step(options: argparse.Namespace, step: str) -> Iterator[None]:
    """Prints one sample. Its `seconds` include a final flush."""
    initial_counters = read_counters(options)
    start_time = time.monotonic()
    yield
    flush_time = time.monotonic()
    flush_directory(options)
    end_time = time.monotonic()
    metrics = {"seconds": end_time - start_time, "final flush, s": end_time - flush_time}
    for name, value in read_counters(options).items():
        metrics[name] = value - initial_counters[name]
    sample = {"variant": options.variant, "machine_index": options.machine_index, "step": step}
    print(json.dumps({**sample, "metrics": metrics}), flush=True)


def choose_commits(options: argparse.Namespace, checkout: Path) -> list[str]:
    """No two builds of any machines get the same commit until --commit-count are used."""
    list_commits = ["git", "-C", checkout, "rev-list", "--first-parent", "HEAD"]
    commits = run_command(*list_commits, f"--max-count={options.commit_count}").split()
    expect_equal(f"the commit count of {options.repository}", len(commits), options.commit_count)
    Random(1).shuffle(commits)
    return [
        commits[(build_index * options.machine_count + options.machine_index) % len(commits)]
        for build_index in range(options.build_count)
    ]


def build_commit(checkout: Path, commit: str, command: str) -> None:
    run_command("git", "-C", checkout, "clean", "--quiet", "-fdx")
    run_command("git", "-C", checkout, "checkout", "--quiet", "--force", commit)
    run_command("env", "--chdir", checkout, "sh", "-c", command)


def hash_tree(root: Path) -> str:
    digest = hashlib.sha256()
    for path in sorted(root.rglob("*")):
        content = path.read_bytes() if path.is_file() and not path.is_symlink() else b""
        digest.update(b"%s\0%d\0" % (os.fsencode(path.relative_to(root)), len(content)))
        digest.update(content)
    return digest.hexdigest()


def run_builds(options: argparse.Namespace) -> None:
    machine_directory = options.directory / str(options.machine_index)
    checkout = machine_directory / "checkout"
    with measure_step(options, FIRST_BUILD):
        run_command("git", "clone", "--no-local", "--no-checkout", options.repository, checkout)
        first_commit, *later_commits = choose_commits(options, checkout)
        build_commit(checkout, first_commit, options.command)
    for commit in later_commits:
        with measure_step(options, LATER_BUILDS):
            build_commit(checkout, commit, options.command)
    (machine_directory / "digest").write_text(hash_tree(checkout))


def verify_next_machine(options: argparse.Namespace) -> None:
    machine_directory = options.directory / str((options.machine_index + 1) % options.machine_count)
    if not (machine_directory / "digest").exists():
        sys.exit(f"`build` has not finished in {machine_directory}")
    with measure_step(options, VERIFICATION):
        digest = hash_tree(machine_directory / "checkout")
        expected_digest = (machine_directory / "digest").read_text()
        expect_equal(f"the digest of {machine_directory}", digest, expected_digest)


def print_report(options: argparse.Namespace) -> None:
    """A machine's time is the mean of its samples. The other metrics are means of all samples."""
    steps: dict[str, dict[int, list[Metrics]]] = defaultdict(lambda: defaultdict(list))
    for path in options.paths:
        for sample in map(json.loads, path.read_text().splitlines()):
            name = f"{sample['step']}: {sample['variant']}"
            steps[name][sample["machine_index"]].append(sample["metrics"])
    rows = {}
    for name, machines in sorted(steps.items()):
        durations = [mean(metrics["seconds"] for metrics in runs) for runs in machines.values()]
        samples = [metrics for runs in machines.values() for metrics in runs]
        cells = {"median machine, s": median(durations), "slowest machine, s": max(durations)}
        for metric in list(samples[0])[1:]:
            cells[metric] = mean(metrics[metric] for metrics in samples)
        rows[name] = {"machines": str(len(machines))}
        rows[name].update((column, format_number(value)) for column, value in cells.items())
    print_table("Per build", rows)


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    machine = argparse.ArgumentParser(add_help=False)
    machine.add_argument("--directory", type=Path, required=True, help="the same on all machines")
    machine.add_argument("--machine-index", type=int, required=True, help="from 0")
    machine.add_argument("--machine-count", type=int, required=True)
    machine.add_argument("--variant", required=True, help="labels the samples")
    machine.add_argument("--epochfs", type=Path, help="the program, if --directory is on a mount")
    commands = parser.add_subparsers(required=True)
    build = commands.add_parser("build", parents=[machine])
    build.add_argument("--repository", required=True, help="a git repository")
    build.add_argument("--command", required=True, help="builds in a clean checkout, run by sh")
    build.add_argument("--build-count", type=int, default=3, help="per machine")
    build.add_argument("--commit-count", type=int, default=101, help="the newest ones are built")
    build.set_defaults(run=run_builds)
    commands.add_parser("verify", parents=[machine]).set_defaults(run=verify_next_machine)
    report = commands.add_parser("report")
    report.add_argument("paths", nargs="+", type=Path, help="the output of the other commands")
    report.set_defaults(run=print_report)
    options = parser.parse_args()
    for name in ("machine_count", "build_count", "commit_count"):
        if (count := getattr(options, name, 1)) < 1:
            parser.error(f"--{name.replace('_', '-')} is {count}; expected at least 1")
    if "directory" in options:
        if not 0 <= options.machine_index < options.machine_count:
            parser.error(f"--machine-index must be from 0 to {options.machine_count - 1}")
        if not options.directory.is_dir():
            parser.error(f"--directory {options.directory} is not a directory")
    return options


def main() -> None:
    options = parse_options()
    options.run(options)


if __name__ == "__main__":
    main()
