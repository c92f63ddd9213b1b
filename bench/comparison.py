"""Runs a job on the local disk and on a new local cluster, alternately, and prints the times."""

import argparse
import json
import lzma
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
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


@dataclass
class Run:
    """One run of a job on one file system."""

    options: argparse.Namespace
    archive: Path  # The Linux source as an uncompressed tar file.
    reference_tree: Path  # The same, unpacked on the local disk.
    mounts: list[Path]  # On the local disk, all are one directory.
    flush_command: list[object]
    step_seconds: StepSeconds = field(default_factory=dict)

    @contextmanager
    def time_step(self, name: str) -> Iterator[None]:
        start_time = time.monotonic()
        yield
        self.step_seconds[name] = time.monotonic() - start_time
        print(f"  {name}: {self.step_seconds[name]:.2f} s", file=sys.stderr)

    def flush_mount(self, mount: Path) -> None:
        run_command(*self.flush_command, mount)


class Comparison:
    def __init__(self, job: Callable[[Run], None], mount_count: int, description: str) -> None:
        self.job = job
        self.mount_count = mount_count
        self.parser = argparse.ArgumentParser(
            description=description,
            epilog="Other options go to `epochfs cluster up`, such as --rtt 60ms or --edges 0.",
            allow_abbrev=False,
        )
        self.parser.add_argument("--directory", type=Path, help="on the disk to use")
        self.parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build" / "epochfs")
        self.parser.add_argument("--repeats", type=int, default=3)

    def run_comparison(self) -> None:
        self.options, self.cluster_arguments = self.parser.parse_known_args()
        if self.options.repeats < 1:
            self.parser.error(f"--repeats is {self.options.repeats}; expected at least 1")
        if not self.options.epochfs.is_file():
            self.parser.error(f"{self.options.epochfs} does not exist; run scripts/build.sh")
        run_command(REPOSITORY / "scripts" / "install_packages.sh", "benchmark")

        self.directory = Path(tempfile.mkdtemp(prefix="bench.", dir=self.options.directory))
        self.directory = self.directory.resolve()
        print(f"Working in {self.directory}, which remains after a failure", file=sys.stderr)
        self._prepare_source()
        disk_runs, cluster_runs = [], []
        for _ in range(self.options.repeats):
            disk_runs.append(self._run_on_disk())
            cluster_runs.append(self._run_on_cluster())
        shutil.rmtree(self.directory)
        print_results(disk_runs, cluster_runs)

    def _prepare_source(self) -> None:
        """Decompresses the source beforehand, because xz is slower than either file system."""
        self.archive = self.directory / "source.tar"
        with lzma.open(SOURCE_ARCHIVE) as source, self.archive.open("wb") as destination:
            shutil.copyfileobj(source, destination)
        run_command("tar", "-xf", self.archive, "-C", self.directory)
        run_command("sync", "--file-system", self.directory)

    def _run_job(self, mounts: list[Path], flush_command: list[object]) -> StepSeconds:
        run = Run(self.options, self.archive, self.directory / SOURCE_NAME, mounts, flush_command)
        self.job(run)
        return run.step_seconds

    def _run_on_disk(self) -> StepSeconds:
        print("local disk", file=sys.stderr)
        root = self.directory / "local"
        root.mkdir()
        step_seconds = self._run_job([root] * self.mount_count, ["sync", "--file-system"])
        shutil.rmtree(root)
        return step_seconds

    def _run_on_cluster(self) -> StepSeconds:
        print("epochfs", file=sys.stderr)
        epochfs = self.options.epochfs.resolve()
        cluster = self.directory / "cluster"
        mounts = [cluster / "mnt" / str(index) for index in range(self.mount_count)]
        run_command(
            epochfs, "cluster", "up", cluster, "--mounts", len(mounts), *self.cluster_arguments
        )
        try:
            step_seconds = self._run_job(mounts, [epochfs, "flush"])
            status = json.loads(run_command(epochfs, "cluster", "status", cluster, "--json"))
            print(f"  WAN: {status['sites']}", file=sys.stderr)
        finally:
            run_command(epochfs, "cluster", "down", cluster)
        shutil.rmtree(cluster)
        return step_seconds


def print_results(disk_runs: list[StepSeconds], cluster_runs: list[StepSeconds]) -> None:
    print("| Step | Local disk, s | epochfs, s | Ratio of medians |\n|---|---|---|---|")
    for step in disk_runs[0]:
        samples = [[run[step] for run in runs] for runs in (disk_runs, cluster_runs)]
        cells = [", ".join(f"{seconds:.2f}" for seconds in sample) for sample in samples]
        ratio = statistics.median(samples[1]) / statistics.median(samples[0])
        print(f"| {step} | {cells[0]} | {cells[1]} | {ratio:.2f} |")
