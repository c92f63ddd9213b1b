#!/usr/bin/env python3
"""Times and verifies whole-tree and large-file operations. Each cold step has its own mount."""

import random
import sys
from pathlib import Path

from comparison import SOURCE_NAME, Comparison, Run, run_command

MIB = 1 << 20


def count_paths(root: Path) -> int:
    return run_command("find", root, "-ls").count("\n")


def count_content_bytes(root: Path) -> int:
    return int(run_command("sh", "-c", 'find "$0" -type f -exec cat {} + | wc -c', root))


def expect_equal(name: str, actual: int, expected: int) -> None:
    if actual != expected:
        sys.exit(f"{name} is {actual}; expected {expected}")


def time_tree_operations(run: Run) -> None:
    writer, lister, reader, changer, remover = run.mounts
    tree = Path(SOURCE_NAME, run.options.subtree)
    reference_tree = run.reference_tree / run.options.subtree
    with run.time_step("tar xf"):
        run_command("tar", "-xf", run.archive, "-C", writer, tree)
        run.flush_mount(writer)
    with run.time_step("find -ls, cold"):
        path_count = count_paths(lister / tree)
    expect_equal("path_count", path_count, count_paths(reference_tree))
    with run.time_step("find -ls, warm"):
        count_paths(lister / tree)
    with run.time_step("read all files, cold"):
        content_bytes = count_content_bytes(reader / tree)
    expect_equal("content_bytes", content_bytes, count_content_bytes(reference_tree))
    print(f"  {path_count} paths, {content_bytes} bytes", file=sys.stderr)
    with run.time_step("chmod -R, cold"):
        run_command("chmod", "-R", "go-rwx", changer / tree)
        run.flush_mount(changer)
    with run.time_step("rm -r, cold"):
        run_command("rm", "-r", remover / SOURCE_NAME)
        run.flush_mount(remover)
    expect_equal("path_count", count_paths(lister), 1)


def time_large_file(run: Run) -> None:
    writer, reader = run.mounts[:2]
    # Longer than the compression window, so that the link carries every byte.
    pieces = [random.randbytes(MIB) for _ in range(64)]
    piece_count = run.options.file_mib
    with run.time_step(f"write {piece_count} MiB"):
        with (writer / "large").open("wb", buffering=0) as file:
            for index in range(piece_count):
                file.write(pieces[index % len(pieces)])
        run.flush_mount(writer)
    with run.time_step(f"read {piece_count} MiB, cold"):
        with (reader / "large").open("rb") as source:
            for index in range(piece_count):
                if source.read(MIB) != pieces[index % len(pieces)]:
                    sys.exit(f"MiB {index} of {reader / 'large'} differs")


def run_job(run: Run) -> None:
    time_tree_operations(run)
    time_large_file(run)


if __name__ == "__main__":
    comparison = Comparison(run_job, mount_count=5, description=__doc__)
    comparison.parser.add_argument("--subtree", default="", help="of the Linux source, such as fs")
    comparison.parser.add_argument("--file-mib", type=int, default=4096)
    comparison.run_comparison()
