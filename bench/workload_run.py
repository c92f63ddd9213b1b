"""One run of a workload on one file system."""

import argparse
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from file_systems import Cluster, FileSystem, Metrics
from source_tree import LinuxSource


@dataclass
class Run:
    options: argparse.Namespace
    source: LinuxSource
    file_system: FileSystem
    local_directory: Path  # Empty at first, and not on `file_system`.
    record_step: Callable[[str, Metrics], None]

    def get_cluster(self) -> Cluster:
        if not isinstance(self.file_system, Cluster):
            sys.exit("this workload needs an epochfs variant")
        return self.file_system

    @contextmanager
    def measure_step(self, name: str, mount: Path, flushes: bool = False) -> Iterator[Metrics]:
        """Yields the step's metrics, which are complete afterwards."""
        initial_counters = self.file_system.read_counters(mount)
        metrics: Metrics = {}
        start_time = time.monotonic()
        yield metrics
        if flushes:
            self.file_system.flush_mount(mount)
        metrics["seconds"] = time.monotonic() - start_time
        for counter, value in self.file_system.read_counters(mount).items():
            metrics[counter] = value - initial_counters[counter]
        self.record_step(name, metrics)
