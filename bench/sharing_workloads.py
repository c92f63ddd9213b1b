"""One mount looks at, or takes over, what another one is writing or has written."""

import os
import random
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from comparison import expect_equal, run_command
from workload_run import Run

FILE_CONTENT = b"x" * 2000
RATE_SECONDS = 5
OBSERVER_SCRIPTS = {
    "alone": "",
    "one ls": "ls",
    "ls -l every second": "while ls -l; do sleep 1; done",
    "du every second": "while du; do sleep 1; done",
    "tail -f": "tail -f log",
}
OBSERVED_FILE_COUNT = 1000
UNCOMMITTED_FILE_COUNT = 100_000
WAITER_COUNT = 200
BULK_MIB = 64
SIBLING_COUNT = 100
IMPORTED_DIRECTORY_COUNT = 2000


@contextmanager
def start_writer(directory: Path) -> Iterator[list[str]]:
    """Yields the names of the files created so far. The file `log` gets every hundredth."""
    names: list[str] = []
    stop_event = threading.Event()

    def create_files() -> None:
        while not stop_event.is_set():
            name = f"artifact-{len(names)}"
            (directory / name).write_bytes(FILE_CONTENT)
            if len(names) % 100 == 0:
                print(name, file=log, flush=True)
            names.append(name)

    directory.mkdir(parents=True)
    with (directory / "log").open("a") as log, ThreadPoolExecutor(1) as pool:
        writer = pool.submit(create_files)
        try:
            yield names
        finally:
            stop_event.set()
            writer.result()


def measure_observed_writer(run: Run) -> None:
    """Each script gets its own writing mount, because a slowdown can outlast its cause."""
    observer, *writers = run.file_system.mounts
    for index, (writer, (step, script)) in enumerate(zip(writers, OBSERVER_SCRIPTS.items())):
        path = f"job-{index}/output"
        with start_writer(writer / path) as names:
            time.sleep(1)
            command = ["timeout", str(RATE_SECONDS), "sh", "-ec", f'cd "$0"; {script}']
            initial_count, start_time = len(names), time.monotonic()
            with subprocess.Popen([*command, observer / path], stdout=subprocess.DEVNULL):
                time.sleep(RATE_SECONDS)
                rate = (len(names) - initial_count) / (time.monotonic() - start_time)
        run.record_step(f"files created, {step}", {"per second": rate})
        expect_equal(f"the entries of {path}", set(os.listdir(observer / path)), {"log", *names})


def measure_du_of_writer(run: Run) -> None:
    writer, observer = run.file_system.mounts
    with start_writer(writer / "job" / "output") as names:
        deadline = time.monotonic() + 120
        while len(names) < OBSERVED_FILE_COUNT and time.monotonic() < deadline:
            time.sleep(0.01)
        with run.measure_step(f"du of {OBSERVED_FILE_COUNT} files", observer):
            file_count = run_command("du", "--all", observer / "job").count("artifact-")
    expect_equal("whether du found every file", file_count >= OBSERVED_FILE_COUNT, True)


def measure_hot_recall(run: Run) -> None:
    holder, *readers = run.file_system.mounts
    (holder / "hot").mkdir()
    for index in range(UNCOMMITTED_FILE_COUNT):
        os.close(os.open(f"{holder}/hot/{index}", os.O_CREAT | os.O_WRONLY))
    indexes = random.sample(range(UNCOMMITTED_FILE_COUNT), WAITER_COUNT)
    paths = [f"{readers[index % len(readers)]}/hot/{index}" for index in indexes]
    with ThreadPoolExecutor(WAITER_COUNT) as pool:
        with run.measure_step(f"last of {WAITER_COUNT} waiters", holder):
            list(pool.map(os.stat, paths))


def measure_stat_behind_bulk_write(run: Run) -> None:
    writer, reader = run.file_system.mounts
    for name in ("bulk", "small"):
        (writer / name).mkdir()
    (writer / "bulk" / "file").write_bytes(os.urandom(BULK_MIB << 20))
    (writer / "small" / "file").write_bytes(FILE_CONTENT)
    with run.measure_step("stat of a small file", reader):
        expect_equal("st_size", (reader / "small" / "file").stat().st_size, len(FILE_CONTENT))


def measure_sibling_directories(run: Run) -> None:
    writer, reader = run.file_system.mounts
    paths = [f"tree/{index}" for index in range(SIBLING_COUNT)]
    for path in paths:
        (writer / path).mkdir(parents=True)
        os.mknod(writer / path / "file")
    with run.measure_step(f"list {SIBLING_COUNT} directories by name", reader):
        for path in paths:
            expect_equal(f"the entries of {path}", os.listdir(reader / path), ["file"])
    with run.measure_step("rm -rf by their creator", writer, flushes=True):
        run_command("rm", "-rf", writer / "tree")
    expect_equal("the remaining entries", os.listdir(reader), [])


def measure_wide_import(run: Run) -> None:
    cluster = run.get_cluster()
    source = run.local_directory / "source"
    for index in range(IMPORTED_DIRECTORY_COUNT):
        (source / str(index)).mkdir(parents=True)
        (source / str(index) / "file").write_bytes(b"x" * 4096)
    access = [f"--config={cluster.directory}/cluster.toml"]
    access += [f"--credential={cluster.directory}/credentials/admin.pem"]
    steps: dict[str, list[str]] = {"one session": ["--sessions=1"], "default sessions": []}
    for name, options in steps.items():
        with run.measure_step(f"import, {name}", cluster.mounts[0]):
            cluster.run_epochfs("import", source, f"/{name}", *access, *options)
    for name in steps:
        run_command("diff", "-r", source, cluster.mounts[0] / name)
