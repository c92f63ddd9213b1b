#!/usr/bin/env python3
"""Times the main job on a local cluster and on the local disk, alternately, and verifies it.

The job unpacks Debian's Linux source, builds tinyconfig, compares the result from a second, cold
mount, and cleans. Every run has a new cluster. Options that are not listed here go to
`epochfs cluster up`, for example --rtt 60ms or --edges 0.
"""

import argparse
import hashlib
import json
import lzma
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]
SOURCE_NAME = "linux-source-6.1"
SOURCE_ARCHIVE = Path(f"/usr/src/{SOURCE_NAME}.tar.xz")

StepSeconds = dict[str, float]


def run_command(*arguments: object) -> str:
    result = subprocess.run(
        list(map(str, arguments)), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    if result.returncode != 0:
        sys.exit(f"{result.stdout[-4000:]}\n{result.args} exited with status {result.returncode}")
    return result.stdout


@contextmanager
def time_step(step_seconds: StepSeconds, name: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    step_seconds[name] = time.monotonic() - start_time
    print(f"  {name}: {step_seconds[name]:.2f} s", file=sys.stderr)


def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


class LinuxBuildBenchmark:
    def __init__(self, directory: Path, epochfs: Path, job_count: int) -> None:
        """Decompresses the source beforehand, because xz is slower than either file system."""
        self.directory = directory
        self.epochfs = epochfs
        self.job_count = job_count
        self.archive = directory / "source.tar"
        with lzma.open(SOURCE_ARCHIVE) as source, self.archive.open("wb") as destination:
            shutil.copyfileobj(source, destination)
        run_command("tar", "-xf", self.archive, "-C", directory)
        run_command("sync", "--file-system", directory)

    def run_on_disk(self) -> StepSeconds:
        print("local disk", file=sys.stderr)
        root = self.directory / "local"
        root.mkdir()
        step_seconds = self._run_job(root, root, ["sync", "--file-system", root])
        root.rmdir()
        return step_seconds

    def run_on_cluster(self, cluster_arguments: list[str]) -> StepSeconds:
        print("epochfs", file=sys.stderr)
        cluster = self.directory / "cluster"
        writer, reader = cluster / "mnt" / "0", cluster / "mnt" / "1"
        run_command(self.epochfs, "cluster", "up", cluster, *cluster_arguments)
        try:
            step_seconds = self._run_job(writer, reader, [self.epochfs, "flush", writer])
            status = json.loads(run_command(self.epochfs, "cluster", "status", cluster, "--json"))
            print(f"  WAN: {status['sites']}", file=sys.stderr)
        finally:
            run_command(self.epochfs, "cluster", "down", cluster)
        shutil.rmtree(cluster)
        return step_seconds

    def _run_job(self, writer: Path, reader: Path, flush_command: list[object]) -> StepSeconds:
        steps: StepSeconds = {}
        make = ["make", "-C", writer / SOURCE_NAME, f"O={writer / 'output'}"]
        with time_step(steps, "unpack"):
            run_command("tar", "-xf", self.archive, "-C", writer)
        with time_step(steps, "configure"):
            run_command(*make, "tinyconfig")
        with time_step(steps, "build"):
            run_command(*make, f"-j{self.job_count}")
        with time_step(steps, "flush"):
            run_command(*flush_command)
        steps["unpack to flush"] = sum(steps.values())
        with time_step(steps, "no-op build"):
            run_command(*make, f"-j{self.job_count}")

        expected_hash = hash_file(writer / "output" / "vmlinux")
        with time_step(steps, "diff -r (mount 1)"):
            run_command("diff", "-r", self.directory / SOURCE_NAME, reader / SOURCE_NAME)
        if hash_file(reader / "output" / "vmlinux") != expected_hash:
            sys.exit(f"vmlinux differs between {writer} and {reader}")

        with time_step(steps, "make clean"):
            run_command(*make, "clean")
            run_command(*flush_command)
        with time_step(steps, "rm -r"):
            run_command("rm", "-r", writer / SOURCE_NAME, writer / "output")
            run_command(*flush_command)
        if names := os.listdir(reader):
            sys.exit(f"{reader} still lists {names}")
        return steps


def print_results(disk_runs: list[StepSeconds], cluster_runs: list[StepSeconds]) -> None:
    print("| Step | Local disk, s | epochfs, s | Ratio of medians |\n|---|---|---|---|")
    for step in disk_runs[0]:
        samples = [[run[step] for run in runs] for runs in (disk_runs, cluster_runs)]
        cells = [", ".join(f"{seconds:.1f}" for seconds in sample) for sample in samples]
        ratio = statistics.median(samples[1]) / statistics.median(samples[0])
        print(f"| {step} | {cells[0]} | {cells[1]} | {ratio:.2f} |")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--directory", type=Path, help="on the disk to use (default: TMPDIR)")
    parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build" / "epochfs")
    parser.add_argument("--jobs", type=int, default=16)
    parser.add_argument("--repeats", type=int, default=3)
    options, cluster_arguments = parser.parse_known_args()
    if options.repeats < 1:
        parser.error(f"--repeats is {options.repeats}; expected at least 1")
    if not options.epochfs.is_file():
        parser.error(f"{options.epochfs} does not exist; run scripts/build.sh")
    run_command(REPOSITORY / "scripts" / "install_packages.sh", "benchmark")

    directory = Path(tempfile.mkdtemp(prefix="linux_build.", dir=options.directory)).resolve()
    print(f"Working in {directory}, which remains after a failure", file=sys.stderr)
    benchmark = LinuxBuildBenchmark(directory, options.epochfs.resolve(), options.jobs)
    disk_runs, cluster_runs = [], []
    for _ in range(options.repeats):
        disk_runs.append(benchmark.run_on_disk())
        cluster_runs.append(benchmark.run_on_cluster(cluster_arguments))
    shutil.rmtree(directory)
    print_results(disk_runs, cluster_runs)


if __name__ == "__main__":
    run_benchmark()
