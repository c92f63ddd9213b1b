"""Single mutations, many files, and one large file."""

import json
import multiprocessing
import os
import random
import sys
from collections.abc import Callable
from pathlib import Path

from comparison import expect_equal, run_command
from workload_run import Run

MIB = 1 << 20
PROCESS_COUNT = 16
FILES_PER_DIRECTORY = 1000
SMALL_FILE_BYTES = 256


def measure_mutations(run: Run) -> None:
    writer, reader = run.file_system.mounts
    program, count = run.options.build_directory / "mutation_benchmark", run.options.operations
    with run.measure_step("all mutations", writer, flushes=True) as metrics:
        rows = [line.split() for line in run_command(program, writer, count).splitlines()[1:]]
        metrics["operations"] = sum(count * int(row[1]) for row in rows)
    for name, thread_count, *_, rate in rows:
        run.record_step(f"{name} x{thread_count}", {"per second": float(rate)})
    expect_equal("the remaining entries", os.listdir(reader), [])


def measure_library(run: Run) -> None:
    cluster = run.get_cluster()
    command = ["bench", "fleet", "--cluster", cluster.directory, "--json"]
    options = ["--clients=1", "--duration=10s", "--outputs-per-save=1000000"]
    output = cluster.run_epochfs(*command, *options)
    report, _ = json.JSONDecoder().raw_decode(output, output.index("{"))
    expect_equal("verified", report["verified"], True)
    for kind in ("accepted", "committed"):
        run.record_step(f"mutations {kind}", {"per second": report[f"{kind}_per_s"]})


def create_files(directory: Path) -> None:
    directory.mkdir()
    for index in range(FILES_PER_DIRECTORY):
        descriptor = os.open(f"{directory}/{index}", os.O_WRONLY | os.O_CREAT | os.O_EXCL)
        os.write(descriptor, random.randbytes(SMALL_FILE_BYTES))
        os.close(descriptor)


def rename_files(directory: Path) -> None:
    for index in range(FILES_PER_DIRECTORY):
        os.rename(f"{directory}/{index}", f"{directory}/renamed-{index}")


def delete_files(directory: Path) -> None:
    for index in range(FILES_PER_DIRECTORY):
        os.unlink(f"{directory}/renamed-{index}")
    directory.rmdir()


def measure_many_files(run: Run) -> None:
    writer, reader = run.file_system.mounts
    directories = [writer / str(i) for i in range(run.options.file_count // FILES_PER_DIRECTORY)]
    phases: list[Callable[[Path], None]] = [create_files, rename_files, delete_files]
    with multiprocessing.Pool(PROCESS_COUNT) as pool:
        for phase in phases:
            with run.measure_step(phase.__name__.replace("_", " "), writer, True) as metrics:
                pool.map(phase, directories, chunksize=1)
                metrics["operations"] = len(directories) * FILES_PER_DIRECTORY
    expect_equal("the remaining entries", os.listdir(reader), [])


def measure_large_file(run: Run) -> None:
    writer, reader = run.file_system.mounts
    # Longer than the compression window, so that the link carries every byte.
    pieces = [random.randbytes(MIB) for _ in range(61)]
    piece_count = run.options.file_mib
    with run.measure_step(f"write {piece_count} MiB", writer, flushes=True):
        with (writer / "large").open("wb", buffering=0) as file:
            for index in range(piece_count):
                file.write(pieces[index % len(pieces)])
    with run.measure_step(f"read {piece_count} MiB, cold", reader):
        with (reader / "large").open("rb") as source:
            for index in range(piece_count):
                if source.read(MIB) != pieces[index % len(pieces)]:
                    sys.exit(f"MiB {index} of {reader / 'large'} differs")
