#!/usr/bin/env python3
"""Compares ways to serve the kernel: the local disk, the FUSE floor and epochfs.

A variant is `disk`, `floor[:ARGUMENTS]` with the arguments of fuse_floor, or `epochfs[:OPTIONS]`
with mount options. `read-only[:OPTIONS]` is the same, except that a build reads its sources through
a second mount without OPEN requests. `mounted:PATH[,READ_ONLY_PATH]` uses an empty directory of
a running cluster, whose servers and edges can be elsewhere. The variants take turns at each job.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from itertools import product
from pathlib import Path

from comparison import REPOSITORY, SOURCE_ARCHIVE, SOURCE_NAME, run_command
from source_tree import SourceTree
from tree_workloads import SMALL_SUBTREE

# With tinyconfig, these directories need few of the other sources.
BUILD_TARGETS = ["kernel/", "mm/", "fs/", "lib/"]
SOURCE_PATTERNS = [
    *("Makefile", "Kbuild", "*Kconfig*", "arch/x86", "include", "scripts", "tools", "usr"),
    *("fs", "init", "io_uring", "kernel", "lib", "mm"),
]
TABLE_HEADER = "| Job | Variant | Seconds | Daemon CPU, s | Requests |\n|---|---|---|---|---|"


@dataclass
class Variant:
    name: str
    root: Path
    daemon_pids: tuple[int, ...] = ()
    epochfs: Path | None = None
    read_only_root: Path | None = None

    def get_daemon_cpu_seconds(self) -> float:
        tick_count = 0
        for pid in self.daemon_pids:
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            tick_count += int(fields[11]) + int(fields[12])
        return tick_count / os.sysconf("SC_CLK_TCK")

    def get_request_counts(self) -> Counter[str]:
        if self.epochfs is None:
            return Counter()
        status = json.loads(run_command(self.epochfs, "status", self.root, "--json"))
        return Counter(status["kernel"]["request_counts"])

    def time_command(self, job_name: str, *arguments: object) -> None:
        counts, cpu_seconds = self.get_request_counts(), self.get_daemon_cpu_seconds()
        start_time = time.monotonic()
        run_command(*arguments)
        if self.epochfs:
            run_command(self.epochfs, "flush", self.root)
        seconds = time.monotonic() - start_time
        cpu_seconds = self.get_daemon_cpu_seconds() - cpu_seconds
        counts = self.get_request_counts() - counts
        requests = ", ".join(f"{name} {count}" for name, count in counts.most_common(6))
        print(f"| {job_name} | {self.name} | {seconds:.2f} | {cpu_seconds:.2f} | {requests} |")


def read_daemon_pid(epochfs: Path, root: Path) -> int:
    return int(json.loads(run_command(epochfs, "status", root, "--json"))["daemon_pid"])


def start_variant(stack: ExitStack, name: str, directory: Path, build_directory: Path) -> Variant:
    kind, _, settings = name.partition(":")
    directory.mkdir()
    if kind == "disk":
        return Variant(name, directory)
    if kind == "floor":
        command = [str(build_directory / "fuse_floor"), str(directory), *settings.split()]
        # Like a daemon, it gets its own session and thereby its own scheduling group.
        process = subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True)
        floor = stack.enter_context(process)
        stack.callback(floor.terminate)
        if floor.stdout is None or floor.stdout.readline() != b"mounted\n":
            sys.exit(f"{command} did not mount")
        return Variant(name, directory, (floor.pid,))
    epochfs = build_directory / "epochfs"
    if kind == "mounted":
        roots = [Path(path) for path in settings.split(",")]
        pids = tuple(read_daemon_pid(epochfs, root) for root in roots)
        return Variant(name, roots[0], pids, epochfs, *roots[1:])
    if kind not in ("epochfs", "read-only"):
        sys.exit(f"variant {name!r} is not disk, floor, epochfs, read-only or mounted")
    options = ["-o", settings] if settings else []
    run_command(epochfs, "cluster", "up", directory, "--mounts", 1, *options)
    stack.callback(run_command, epochfs, "cluster", "down", directory)
    daemon_pid = int((directory / "run" / "mount-0.pid").read_text())
    if kind == "epochfs":
        return Variant(name, directory / "mnt" / "0", (daemon_pid,), epochfs)
    root = directory.with_suffix(".read-only")
    root.mkdir()
    words = Path(f"/proc/{daemon_pid}/cmdline").read_text().split("\0")
    for option in ("--server", "--credential"):
        options += [option, words[words.index(option) + 1]]
    options += ["-o", "ro,open_requests=off", "--metrics", "none"]
    run_command(epochfs, "mount", root, "--state-directory", root.with_suffix(".state"), *options)
    stack.callback(run_command, "umount", root)
    reader_pid = read_daemon_pid(epochfs, root)
    return Variant(name, directory / "mnt" / "0", (daemon_pid, reader_pid), epochfs, root)


def extract_sources(directory: Path, patterns: list[str]) -> None:
    run_command("tar", "-xf", SOURCE_ARCHIVE, "-Ixz -T0", "-C", directory, "--wildcards", *patterns)


def compare_copies(variants: list[Variant], directory: Path, repeat_count: int) -> None:
    extract_sources(directory, [f"{SOURCE_NAME}/{SMALL_SUBTREE}"])
    source = SourceTree(directory / SOURCE_NAME / SMALL_SUBTREE, directory)
    commands: dict[str, list[object]] = {
        "tar x": ["tar", "-xf", source.archive, "-C"],
        "git clone": ["git", "clone", "--no-local", source.repository],
        "cp -a": ["cp", "-a", source.path],
    }
    print(f"file_count={len(source.file_names)}\n{TABLE_HEADER}")
    for _, job_name, variant in product(range(repeat_count), commands, variants):
        variant.time_command(job_name, *commands[job_name], tempfile.mkdtemp(dir=variant.root))


def compare_builds(variants: list[Variant], directory: Path, options: argparse.Namespace) -> None:
    def get_make_command(variant: Variant) -> list[object]:
        sources = (variant.read_only_root or variant.root) / SOURCE_NAME
        return ["make", "-C", sources, f"O={variant.root / 'output'}", f"-j{options.jobs}"]

    def prepare_build(variant: Variant) -> None:
        if variant.read_only_root:
            run_command(variant.epochfs, "warmup", variant.read_only_root)
        for target in ("tinyconfig", "prepare"):
            run_command(*get_make_command(variant), target)

    patterns = [f"{SOURCE_NAME}/{pattern}" for pattern in SOURCE_PATTERNS]
    extract_sources(directory, [] if options.full else patterns)
    targets = [] if options.full else BUILD_TARGETS
    source = SourceTree(directory / SOURCE_NAME, directory)
    for variant in variants:
        source.copy_concurrently(variant.root / SOURCE_NAME)
    with ThreadPoolExecutor() as pool:
        list(pool.map(prepare_build, variants))

    print(TABLE_HEADER)
    for _ in range(options.repeats):
        for variant in variants:
            trees = [variant.root / "output" / target for target in targets or ["."]]
            run_command("mkdir", "-p", *trees)
            run_command("find", *trees, "-name", "*.o", "-delete")
            variant.time_command("build", *get_make_command(variant), *targets)
            variant.time_command("no-op build", *get_make_command(variant), *targets)
    for variant in variants:
        run_command("find", variant.root, "-size", "+1G")
    time.sleep(options.idle_seconds)
    for variant in variants:
        variant.time_command("stat all after idling", "find", variant.root, "-size", "+1G")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job", choices=["build", "copy", "mutations"])
    parser.add_argument("variants", nargs="+")
    parser.add_argument("--build-directory", type=Path, default=REPOSITORY / "build")
    parser.add_argument("--directory", type=Path, help="on the disk to use")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=16)
    parser.add_argument("--full", action="store_true", help="build all of tinyconfig")
    parser.add_argument("--idle-seconds", type=float, default=25)
    parser.add_argument("--operations", type=int, default=1000, help="per thread and mutation")
    options = parser.parse_args()
    build_directory = options.build_directory.resolve()
    with ExitStack() as stack:
        temporary = tempfile.TemporaryDirectory(prefix="bench.", dir=options.directory)
        directory = Path(stack.enter_context(temporary)).resolve()
        variants = [
            start_variant(stack, name, directory / str(index), build_directory)
            for index, name in enumerate(options.variants)
        ]
        if options.job == "build":
            compare_builds(variants, directory, options)
            return
        if options.job == "copy":
            compare_copies(variants, directory, options.repeats)
            return
        for variant in variants * options.repeats:
            program = build_directory / "mutation_benchmark"
            print(variant.name, run_command(program, variant.root, options.operations), sep="\n")


if __name__ == "__main__":
    main()
