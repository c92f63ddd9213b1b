#!/usr/bin/python3
"""Shows where the time goes while each mount of a new local cluster unpacks and builds Linux.

Each mount stands for a machine: it shares its own CPUs with its job. Servers, edges, the link and
this program use the other CPUs. All machines start a phase together, and end it with a flush.
With --ext4 the machines use the local disk. Needs root and the package group `benchmark`.
"""

import argparse
import contextlib
import hashlib
import json
import os
import subprocess
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from comparison import REPOSITORY, SOURCE_ARCHIVE, expect_equal, run_command
from report import format_number, print_table

BUILD = "make -s -C linux -j$(nproc)"
PHASES = {
    "unpack": 'mkdir linux && tar -xf "$ARCHIVE" -C linux --strip-components=1',
    "configure": "make -s -C linux tinyconfig",
    "build": BUILD,
    "no-op build": BUILD,
    "incremental build": f"touch linux/kernel/sched/sched.h && {BUILD}",
    "find": "find linux -ls",
    "remove": "rm -rf linux",
}
IMAGE_PATH = "linux/arch/x86/boot/bzImage"
BUILD_VARIABLES = {"KBUILD_BUILD_TIMESTAMP": "2020-01-01", "KBUILD_BUILD_VERSION": "1"}
CLOSE_CALL_NUMBER = "3"  # On x86-64.
SAMPLE_INTERVAL_SECONDS = 0.05
PROBE_INTERVAL_SECONDS = 0.2


@dataclass
class Machine:
    directory: Path
    cpu_list: str
    flush_command: list[object]


@dataclass
class PhaseRun:
    """One machine's part of a phase."""

    process_id: int = 0
    is_flushing: bool = False
    seconds: float = 0
    cpu_seconds: float = 0
    samples: list[tuple[float, str]] = field(default_factory=list)
    call_seconds: dict[str, list[float]] = field(default_factory=dict)
    finished: threading.Event = field(default_factory=threading.Event)


def read_process_file(path: Path) -> str:
    """Returns an empty string if the thread has exited."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return path.read_text()
    return ""


def read_stat_fields(directory: Path) -> list[str]:
    """Returns the fields after the name. The first is the state."""
    return read_process_file(directory / "stat").rpartition(")")[2].split() or ["X"]


def list_descendants(process_id: int) -> list[Path]:
    directory = Path(f"/proc/{process_id}/task/{process_id}")
    child_ids = map(int, read_process_file(directory / "children").split())
    return [directory, *(path for child_id in child_ids for path in list_descendants(child_id))]


def classify_run(run: PhaseRun, edge_ids: list[int]) -> str:
    if run.is_flushing:
        return "flush"
    processes = list_descendants(run.process_id)
    if any(read_stat_fields(path)[0] == "R" for path in processes):
        return "job runs"
    call_numbers = [read_process_file(path / "syscall").partition(" ")[0] for path in processes]
    if CLOSE_CALL_NUMBER not in call_numbers:
        return "other call"
    threads = [path for edge_id in edge_ids for path in Path(f"/proc/{edge_id}/task").iterdir()]
    is_on_disk = any(read_stat_fields(path)[0] == "D" for path in threads)
    return "close, edge on disk" if is_on_disk else "close, other"


def run_probes(machine: Machine, run: PhaseRun) -> None:
    """Times the calls that save a file of 4 KiB beside the job."""
    os.sched_setaffinity(0, map(int, machine.cpu_list.split(",")))
    path = machine.directory / "probe"
    while not run.finished.wait(PROBE_INTERVAL_SECONDS):
        start_time = time.monotonic()
        descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, bytes(4096))
        write_time = time.monotonic()
        os.close(descriptor)
        run.call_seconds.setdefault("close", []).append(time.monotonic() - write_time)
        run.call_seconds.setdefault("create and write", []).append(write_time - start_time)
        path.unlink()


def run_job(machine: Machine, command: str, run: PhaseRun, start_time: float) -> None:
    try:
        arguments = ["taskset", "-c", machine.cpu_list, "sh", "-c", command]
        process = subprocess.Popen(arguments, cwd=machine.directory, stdout=subprocess.DEVNULL)
        run.process_id = process.pid
        _, process.returncode, usage = os.wait4(process.pid, 0)
        expect_equal(f"the wait status of {command!r}", process.returncode, 0)
        run.cpu_seconds, run.is_flushing = usage.ru_utime + usage.ru_stime, True
        run_command(*machine.flush_command, machine.directory)
        run.seconds = time.monotonic() - start_time
    finally:
        run.finished.set()


def run_phase(machines: list[Machine], command: str, edge_ids: list[int]) -> list[PhaseRun]:
    runs = [PhaseRun() for _ in machines]
    start_time = time.monotonic()
    with ThreadPoolExecutor(2 * len(machines)) as executor:
        futures = []
        for machine, run in zip(machines, runs):
            futures.append(executor.submit(run_job, machine, command, run, start_time))
            futures.append(executor.submit(run_probes, machine, run))
        while active_runs := [run for run in runs if not run.finished.is_set()]:
            for run in active_runs:
                if run.process_id:
                    run.samples.append((time.monotonic() - start_time, classify_run(run, edge_ids)))
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        for future in futures:
            future.result()
    return runs


def get_percentile(values: list[float], percent: int) -> float:
    """By the nearest rank."""
    return sorted(values)[(len(values) * percent + 99) // 100 - 1]


def format_shares(states: list[str]) -> str:
    counts = Counter(states).most_common()
    return "; ".join(f"{state} {count / len(states):.0%}" for state, count in counts)


def summarize_runs(runs: list[PhaseRun]) -> dict[str, str]:
    seconds = [run.seconds for run in runs]
    row = {f"{rank}%, s": format_number(get_percentile(seconds, rank)) for rank in (50, 90, 100)}
    tail_start = get_percentile(seconds, 90)
    row["up to 90%"] = format_shares(
        [state for run in runs for offset, state in run.samples if offset <= tail_start]
    )
    last_run = max(runs, key=lambda run: run.seconds)
    row["last machine"] = f"{runs.index(last_run)}: "
    row["last machine"] += format_shares([state for _, state in last_run.samples])
    row["CPU of the last job, s"] = format_number(last_run.cpu_seconds)
    row["CPU of all jobs, s"] = format_number(sum(run.cpu_seconds for run in runs))
    for name in ("create and write", "close"):
        if durations := [value for run in runs for value in run.call_seconds.get(name, [])]:
            values = [format_number(1000 * get_percentile(durations, rank)) for rank in (50, 99)]
            row[f"{name}: 50%, 99%, ms"] = f"{', '.join(values)} (n={len(durations)})"
    return row


def read_counters(epochfs: Path, cluster: Path, node_ids: dict[str, int]) -> dict[str, float]:
    counters: dict[str, float] = {}
    for name, process_id in node_ids.items():
        tick_count = sum(map(int, read_stat_fields(Path(f"/proc/{process_id}"))[11:13]))
        key = f"CPU of {name.partition('-')[0]} nodes, s"
        counters[key] = counters.get(key, 0) + tick_count / os.sysconf("SC_CLK_TCK")
    statuses = [run_command(epochfs, "status", path, "--json") for path in cluster.glob("mnt/*")]
    counters["sent, MB"] = sum(json.loads(text)["wan"]["sent_bytes"] for text in statuses) / 1e6
    return counters


def measure_phases(options: argparse.Namespace, cluster: Path, cpu_lists: list[str]) -> None:
    node_ids = {path.stem: int(path.read_text()) for path in cluster.glob("run/*.pid")}
    edge_ids = [process_id for name, process_id in node_ids.items() if name.startswith("edge")]
    machines = []
    for index, cpu_list in enumerate(cpu_lists):
        if options.ext4:
            machine = Machine(cluster / str(index), cpu_list, ["sync", "--file-system"])
        else:
            machine = Machine(
                cluster / f"mnt/{index}/{index}", cpu_list, [options.epochfs, "flush"]
            )
            run_command("taskset", "-a", "-p", "-c", cpu_list, node_ids[f"mount-{index}"])
        machine.directory.mkdir(parents=True)
        machines.append(machine)

    rows = {}
    for phase, command in PHASES.items():
        if phase == "remove":
            root = cluster if options.ext4 else cluster / f"mnt/{len(machines)}"
            images = {(root / f"{i}/{IMAGE_PATH}").read_bytes() for i in range(len(machines))}
            expect_equal("the count of distinct images", len(images), 1)
            print(f"image_sha256={hashlib.sha256(images.pop()).hexdigest()}\n")
        initial_counters = read_counters(options.epochfs, cluster, node_ids)
        rows[phase] = summarize_runs(run_phase(machines, command, edge_ids))
        for name, value in read_counters(options.epochfs, cluster, node_ids).items():
            rows[phase][name] = format_number(value - initial_counters[name])
    print_table("Phase", rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build/epochfs")
    parser.add_argument("--archive", type=Path, default=SOURCE_ARCHIVE, help="a .tar.xz file")
    parser.add_argument("--machines", type=int, default=1)
    parser.add_argument("--cpus", type=int, default=16, help="for each machine")
    parser.add_argument("--ext4", action="store_true")
    options = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    machine_cpu_count = options.machines * options.cpus
    if not 0 < machine_cpu_count < len(cpus):
        parser.error(f"--machines times --cpus must be between 1 and {len(cpus) - 1}")
    cpu_lists = [
        ",".join(map(str, cpus[start : start + options.cpus]))
        for start in range(0, machine_cpu_count, options.cpus)
    ]

    with tempfile.TemporaryDirectory() as name, contextlib.ExitStack() as cleanups:
        archive, cluster = Path(name, "linux.tar"), Path(name, "cluster")
        run_command("sh", "-c", 'xz -dc -T0 "$0" >"$1" && sync "$1"', options.archive, archive)
        os.environ.update(BUILD_VARIABLES, ARCHIVE=str(archive))
        os.sched_setaffinity(0, cpus[machine_cpu_count:])
        if not options.ext4:
            cleanups.callback(run_command, options.epochfs, "cluster", "down", cluster)
            # The last mount only reads the images.
            run_command(options.epochfs, "cluster", "up", cluster, "--mounts", options.machines + 1)
        measure_phases(options, cluster, cpu_lists)


if __name__ == "__main__":
    main()
