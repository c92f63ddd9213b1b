#!/usr/bin/env python3
"""Times and verifies the main job.

The job unpacks Debian's Linux source and builds tinyconfig in one mount, compares the result from a
second, builds again from a third whose cache is cold, and cleans.
"""

import hashlib
import os
import sys
from pathlib import Path

from comparison import SOURCE_NAME, Comparison, Run, run_command


def hash_file(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def run_make(run: Run, mount: Path, output_name: str, *targets: str) -> None:
    arguments = ["-C", mount / SOURCE_NAME, f"O={mount / output_name}", f"-j{run.options.jobs}"]
    run_command("make", *arguments, *targets)


def build_kernel(run: Run, mount: Path, output_name: str) -> None:
    run_make(run, mount, output_name, "tinyconfig")
    run_make(run, mount, output_name)
    run.flush_mount(mount)


def run_job(run: Run) -> None:
    writer, reader, cold_builder = run.mounts
    with run.time_step("unpack"):
        run_command("tar", "-xf", run.archive, "-C", writer)
        run.flush_mount(writer)
    with run.time_step("build, warm client"):
        build_kernel(run, writer, "output")
    with run.time_step("no-op build"):
        run_make(run, writer, "output")
    with run.time_step("one-file build"):
        (writer / SOURCE_NAME / "kernel" / "fork.c").touch()
        run_make(run, writer, "output")
        run.flush_mount(writer)
    with run.time_step("build, cold client"):
        build_kernel(run, cold_builder, "cold-output")

    expected_hash = hash_file(writer / "output" / "vmlinux")
    with run.time_step("diff -r, cold client"):
        run_command("diff", "-r", run.reference_tree, reader / SOURCE_NAME)
    if hash_file(reader / "output" / "vmlinux") != expected_hash:
        sys.exit(f"vmlinux differs between {writer} and {reader}")

    with run.time_step("make clean"):
        run_make(run, writer, "output", "clean")
        run.flush_mount(writer)
    with run.time_step("rm -r"):
        run_command("rm", "-r", *writer.iterdir())
        run.flush_mount(writer)
    if names := os.listdir(reader):
        sys.exit(f"{reader} still lists {names}")


if __name__ == "__main__":
    comparison = Comparison(run_job, mount_count=3, description=__doc__)
    comparison.parser.add_argument("--jobs", type=int, default=16)
    comparison.run_comparison()
