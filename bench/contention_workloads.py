"""All mounts use the same objects at once. --machines sets their number."""

import os
import random
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import mean, median, quantiles
from typing import TypeVar

from build_workloads import REPRODUCIBLE_SETTINGS
from comparison import expect_equal, run_command
from workload_run import Run

CALL_ROUND_COUNT = 20
SOURCE_COUNT = 16
Value = TypeVar("Value")


def run_on_mounts(run: Run, job: Callable[[int, Path], Value]) -> list[Value]:
    """Calls `job` with the index and the path of each mount, concurrently."""
    mounts = run.file_system.mounts
    with ThreadPoolExecutor(len(mounts)) as pool:
        return list(pool.map(job, range(len(mounts)), mounts))


def measure_seconds(job: Callable[[], object]) -> float:
    start_time = time.monotonic()
    job()
    return time.monotonic() - start_time


def measure_contended_calls(run: Run) -> None:
    mounts = run.file_system.mounts
    (mounts[0] / "shared").mkdir()
    (mounts[0] / "shared" / "file").touch()
    durations: dict[str, list[float]] = defaultdict(list)

    def make_calls(mount_index: int, mount: Path) -> None:
        file = mount / "shared" / "file"
        for round_index in range(CALL_ROUND_COUNT):
            stem = f"{mount}/shared/{mount_index}-{round_index}"
            calls: list[tuple[str, Callable[[], object]]] = [
                ("stat", partial(os.stat, file)),
                ("utimensat", partial(os.utime, file)),
                ("link", partial(os.link, file, f"{stem}.link")),
                ("create", partial(Path(f"{stem}.new").touch, exist_ok=False)),
                ("rename", partial(os.rename, f"{stem}.new", stem)),
                ("unlink", partial(os.unlink, stem)),
                ("unlink", partial(os.unlink, f"{stem}.link")),
            ]
            for name, call in calls:
                durations[name].append(measure_seconds(call))

    run_on_mounts(run, make_calls)
    expect_equal("the remaining entries", os.listdir(mounts[-1] / "shared"), ["file"])
    expect_equal("st_nlink", (mounts[-1] / "shared" / "file").stat().st_nlink, 1)
    for name, values in durations.items():
        p99 = quantiles(values, n=100, method="inclusive")[-1]
        for statistic, seconds in (("median", median(values)), ("p99", p99)):
            run.record_step(f"{name}, {len(mounts)} mounts, {statistic}", {"seconds": seconds})


def measure_ccache_hits(run: Run) -> None:
    mounts, directory = run.file_system.mounts, run.local_directory
    for index in range(SOURCE_COUNT):
        (directory / f"{index}.c").write_text(f"int value = {index};")
    time.sleep(1.1)  # ccache does not cache a source that changed in the current second.

    def compile_sources(indexes: list[int], mount_index: int, mount: Path) -> float:
        """Returns the mean duration of one compilation."""
        ccache = ["env", "--chdir", directory, f"CCACHE_DIR={mount}/shared/cache", "ccache"]
        return mean(
            measure_seconds(
                partial(run_command, *ccache, "gcc", "-c", f"{i}.c", "-o", f"{i}.{mount_index}.o")
            )
            for i in random.sample(indexes, len(indexes))
        )

    steps = {f"{SOURCE_COUNT} entries": list(range(SOURCE_COUNT)), "one entry": [0] * SOURCE_COUNT}
    compile_sources(list(range(SOURCE_COUNT)), len(mounts), mounts[0])
    for name, indexes in steps.items():
        seconds = mean(run_on_mounts(run, partial(compile_sources, indexes)))
        run.record_step(f"hit, {len(mounts)} mounts, {name}", {"seconds": seconds})
        for index in set(indexes):
            objects = {path.read_bytes() for path in directory.glob(f"{index}.*.o")}
            expect_equal(f"the number of distinct objects of {index}.c", len(objects), 1)


def measure_ccache_builds(run: Run) -> None:
    """Only the cache is on the file system. The sources and the outputs are on the local disk."""
    mounts, source = run.file_system.mounts, run.source.get_tree().path
    kernels: set[bytes] = set()

    def build_kernel(mode: str, mount_index: int, mount: Path) -> None:
        output = run.local_directory / f"{mode}-{mount_index}"
        settings = [f"CCACHE_DIR={mount / mode}"]
        if mode == "remote_storage":
            settings = [f"CCACHE_DIR={output}.cache", f"CCACHE_REMOTE_STORAGE=file:{mount / mode}"]
        make = ["make", "-C", source, f"O={output}", f"-j{run.options.jobs}", "CC=ccache gcc"]
        for target in ("tinyconfig", "all"):
            run_command("env", *settings, *make, *REPRODUCIBLE_SETTINGS, target)
        kernels.add((output / "vmlinux").read_bytes())

    for mode in ("cache_dir", "remote_storage"):
        with run.measure_step(f"build that fills {mode}", mounts[0], flushes=True):
            build_kernel(mode, len(mounts), mounts[0])
        with run.measure_step(f"{len(mounts)} builds from {mode}", mounts[-1], flushes=True):
            run_on_mounts(run, partial(build_kernel, mode))
    expect_equal("the number of distinct kernels", len(kernels), 1)
