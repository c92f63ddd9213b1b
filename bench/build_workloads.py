"""Builds of Linux with tinyconfig. Every build must produce the same vmlinux."""

import hashlib
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from comparison import expect_equal, run_command
from tree_workloads import age_tree
from workload_run import Run

IDLE_SECONDS = 60
REPRODUCIBLE_SETTINGS = ["KBUILD_BUILD_TIMESTAMP=@0", "KBUILD_BUILD_VERSION=1", "LOCALVERSION="]
kernel_hashes: set[str] = set()


def run_make(run: Run, mount: Path, output_name: str, *targets: str) -> None:
    options = ["-C", mount / "linux", f"O={mount / output_name}", f"-j{run.options.jobs}"]
    run_command("make", *options, *REPRODUCIBLE_SETTINGS, *targets)


def build_kernel(run: Run, mount: Path, output_name: str) -> None:
    run_make(run, mount, output_name, "tinyconfig")
    run_make(run, mount, output_name)


def check_kernel(output_directory: Path) -> None:
    kernel_hashes.add(hashlib.sha256((output_directory / "vmlinux").read_bytes()).hexdigest())
    expect_equal(f"the number of distinct kernels after {output_directory}", len(kernel_hashes), 1)


def copy_source(run: Run, mount: Path) -> None:
    run.source.get_tree().copy_concurrently(mount / "linux")
    run.file_system.flush_mount(mount)


def measure_cold_build(run: Run, builder: Path, reader: Path) -> None:
    with run.measure_step("build, cold client", builder, flushes=True):
        build_kernel(run, builder, "cold-output")
    check_kernel(reader / "cold-output")


def measure_builds(run: Run) -> None:
    writer, cold_builder, reader = run.file_system.mounts
    copy_source(run, writer)
    with run.measure_step("build, warm client", writer, flushes=True):
        build_kernel(run, writer, "output")
    with run.measure_step("no-op build", writer, flushes=True):
        run_make(run, writer, "output")
    with run.measure_step("one-file build", writer, flushes=True):
        (writer / "linux" / "kernel" / "fork.c").touch()
        run_make(run, writer, "output")
    measure_cold_build(run, cold_builder, reader)
    check_kernel(reader / "output")


def measure_aged_build(run: Run) -> None:
    writer, cold_builder, *rewriters = run.file_system.mounts
    copy_source(run, writer)
    age_tree(run, run.source.get_tree(), [mount / "linux" for mount in rewriters])
    measure_cold_build(run, cold_builder, writer)


def measure_idle_checkout(run: Run) -> None:
    (mount,) = run.file_system.mounts
    repository = run.source.get_tree().repository
    with run.measure_step("git clone", mount, flushes=True):
        run_command("git", "clone", "--no-local", repository, mount / "linux")
    build_kernel(run, mount, "output")
    check_kernel(mount / "output")

    def check_status() -> None:
        expect_equal("git status", run_command("git", "-C", mount / "linux", "status", "-s"), "")

    def rebuild_kernel() -> None:
        run_make(run, mount, "output")

    for name, job in (("git status", check_status), ("no-op build", rebuild_kernel)):
        job()
        run.file_system.flush_mount(mount)
        with run.measure_step(name, mount, flushes=True):
            job()
        with run.measure_step("idle", mount):
            time.sleep(IDLE_SECONDS)
        with run.measure_step(f"{name} after idling", mount, flushes=True):
            job()


def measure_shared_checkout(run: Run) -> None:
    """Times each job of the checkout's owner after each kind of access by another mount."""
    owner, visitor = run.file_system.mounts
    run_command("git", "clone", "--no-local", run.source.get_tree().repository, owner / "linux")
    build_kernel(run, owner, "output")
    git = partial(run_command, "git", "-C", owner / "linux")
    edited_name = "kernel/fork.c"

    def edit_source(mount: Path) -> None:
        with (mount / "linux" / edited_name).open("a") as file:
            file.write("\n")

    def edit_and_read_tree() -> None:
        edit_source(owner)
        run_command("sh", "-c", 'find "$0" -type f -exec cat {} + >/dev/null', visitor)

    accesses: dict[str, Callable[[], None]] = {
        "alone": partial(edit_source, owner),
        "after another mount has read the tree": edit_and_read_tree,
        "after another mount has edited a file": partial(edit_source, visitor),
    }
    jobs: dict[str, Callable[[], object]] = {
        "git status": lambda: expect_equal("status", git("status", "-s"), f" M {edited_name}\n"),
        "git checkout": partial(git, "checkout", "--force", "HEAD"),
        "one-file build": partial(run_make, run, owner, "output"),
    }
    git("status")  # Refreshes the index.
    for access_name, access_tree in accesses.items():
        for job_name, job in jobs.items():
            access_tree()
            with run.measure_step(f"{job_name}, {access_name}", owner, flushes=True):
                job()
    check_kernel(visitor / "output")
