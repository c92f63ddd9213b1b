"""Operations on whole trees. Each cold step has a mount of its own."""

import os
from pathlib import Path
from random import Random

from comparison import expect_equal, run_command
from source_tree import SourceTree
from workload_run import Run

SMALL_SUBTREE = "include/uapi"
REWRITTEN_FRACTION = 0.1
COLD_MOUNT_COUNT = 4


def count_paths(root: Path, *tests: str) -> int:
    return run_command("find", root, *tests, "-ls").count("\n")


def age_tree(run: Run, source: SourceTree, trees: list[Path]) -> None:
    """Rewrites random files through each of `trees`, which are one tree on different mounts."""
    names = Random(1).sample(source.file_names, int(len(source.file_names) * REWRITTEN_FRACTION))
    for index, tree in enumerate(trees):
        source.copy_files(names[index :: len(trees)], tree)
        run.file_system.flush_mount(tree)


def measure_cold_steps(run: Run, source: SourceTree, copy_count: int = 1) -> None:
    """Works on trees/0, trees/1 and so on, which are copies of `source`, and removes them."""
    lister, reader, changer, remover = run.file_system.mounts[-COLD_MOUNT_COUNT:]
    with run.measure_step("find -ls, cold", lister):
        path_count = count_paths(lister / "trees")
    expect_equal("path_count", path_count, copy_count * count_paths(source.path) + 1)
    with run.measure_step("find -ls, warm", lister):
        count_paths(lister / "trees")
    with run.measure_step("read all files, cold", reader) as metrics:
        run_command("sh", "-c", 'find "$0" -type f -exec cat {} + >/dev/null', reader / "trees")
        metrics["operations"] = copy_count * len(source.file_names)
    for index in range(copy_count):
        run_command("diff", "-r", "--no-dereference", source.path, reader / "trees" / str(index))
    with run.measure_step("chmod -R, cold", changer, flushes=True):
        run_command("chmod", "-R", "go-rwx", changer / "trees")
    unchanged_count = count_paths(lister / "trees", "!", "-type", "l", "-perm", "/077")
    expect_equal("unchanged_count", unchanged_count, 0)
    with run.measure_step("rm -rf, cold", remover, flushes=True):
        run_command("rm", "-rf", remover / "trees")
    expect_equal("the presence of trees/", "trees" in os.listdir(lister), False)


def measure_tree(run: Run, subtree: str = "") -> None:
    source, writer = run.source.get_tree(subtree), run.file_system.mounts[0]
    archive = source.archive
    (writer / "trees" / "0").mkdir(parents=True)
    with run.measure_step("tar xf", writer, flushes=True):
        run_command("tar", "-xf", archive, "-C", writer / "trees" / "0")
    measure_cold_steps(run, source)


def measure_small_tree(run: Run) -> None:
    measure_tree(run, SMALL_SUBTREE)
    source, (writer, reader) = run.source.get_tree(SMALL_SUBTREE), run.file_system.mounts[:2]
    commands: dict[str, list[object]] = {
        "cp -a": ["cp", "-a", source.path],
        "git clone": ["git", "clone", "--no-local", source.repository],
    }
    for name, command in commands.items():
        with run.measure_step(name, writer, flushes=True):
            run_command(*command, writer / name)
    for name in commands:
        run_command("diff", "-r", "--no-dereference", "--exclude=.git", source.path, reader / name)


def copy_trees(run: Run, source: SourceTree, copy_count: int) -> None:
    writer = run.file_system.mounts[0]
    for index in range(copy_count):
        source.copy_concurrently(writer / "trees" / str(index))
    run.file_system.flush_mount(writer)


def measure_aged_tree(run: Run) -> None:
    source = run.source.get_tree()
    copy_trees(run, source, 1)
    rewriters = run.file_system.mounts[1:-COLD_MOUNT_COUNT]
    age_tree(run, source, [mount / "trees" / "0" for mount in rewriters])
    measure_cold_steps(run, source)


def measure_copied_trees(run: Run, copy_count: int) -> None:
    source = run.source.get_tree(run.options.copied_subtree)
    copy_trees(run, source, copy_count)
    measure_cold_steps(run, source, copy_count)
