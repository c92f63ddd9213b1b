"""Unmodified developer tools work on one mount and across two."""

import json
import os
import random
import select
import subprocess
import sys
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import TIMEOUT_SECONDS

SOURCE_COUNT = 8
GIT_ENVIRONMENT = {
    "GIT_CONFIG_GLOBAL": os.devnull,
    "GIT_CONFIG_NOSYSTEM": "1",
    **{f"GIT_{role}_NAME": "Test" for role in ["AUTHOR", "COMMITTER"]},
    **{f"GIT_{role}_EMAIL": "test@example.com" for role in ["AUTHOR", "COMMITTER"]},
}
NINJA_FILE = f"""
rule compile
  command = g++ -MD -MF $out.d -c $in -o $out
  depfile = $out.d
  deps = gcc
rule link
  command = g++ $in -o $out
build program: link {" ".join(f"{index}.o" for index in range(SOURCE_COUNT))}
""" + "".join(
    f"build {index}.o: compile {index}.cpp\n" for index in range(SOURCE_COUNT)
)
MAKEFILE = """
program: $(patsubst %.cpp,%.o,$(wildcard *.cpp))
\tg++ $^ -o $@
%.o: %.cpp
\tg++ -MD -c $< -o $@
-include *.d
"""


def run_program(directory, *command, **environment):
    """Returns the standard output. Fails unless the exit status is 0."""
    result = subprocess.run(
        command,
        cwd=directory,
        env={**os.environ, "LC_ALL": "C", **environment},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
    assert result.returncode == 0, f"{command}: {result.stdout}{result.stderr}"
    return result.stdout


def run_git(directory, *arguments):
    return run_program(directory, "git", *arguments, **GIT_ENVIRONMENT)


def write_files(directory, contents):
    for name, content in contents.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(content)


def write_cpp_project(directory):
    """Only 0.cpp includes value.h. The program prints its VALUE."""
    main = '#include <stdio.h>\n#include "value.h"\nint main() { printf("%d", VALUE); }\n'
    sources = {f"{index}.cpp": f"int value_{index};\n" for index in range(1, SOURCE_COUNT)}
    write_files(directory, {**sources, "0.cpp": main, "value.h": "#define VALUE 1\n"})


def describe_files(directory):
    """Returns what `cp -a` preserves."""
    return {
        path.relative_to(directory): (
            path.lstat().st_mode,
            path.lstat().st_mtime_ns,
            path.read_bytes() if path.is_file() else None,
        )
        for path in directory.rglob("*")
    }


def read_line(process):
    """The standard output of `process` must be unbuffered."""
    assert select.select([process.stdout], [], [], TIMEOUT_SECONDS)[0], f"{process.args} is silent"
    return process.stdout.readline().decode()


@pytest.mark.parametrize(
    "tool, idle_output",
    [("ninja", "ninja: no work to do.\n"), ("make", "make: 'program' is up to date.\n")],
)
def test_second_build_does_nothing_until_a_header_changes(
    shared_cluster, directories, tool, idle_output
):
    def run_build(directory):
        return run_program(directory, tool, "-j4", MAKEFLAGS="", MAKELEVEL="")

    write_cpp_project(directories[0])
    write_files(directories[0], {"build.ninja": NINJA_FILE, "Makefile": MAKEFILE})
    run_build(directories[0])
    assert [run_build(path) for path in 2 * directories] == 4 * [idle_output]

    (directories[0] / "value.h").write_text("#define VALUE 2\n")
    assert run_build(directories[1]).count(" -c ") == 1
    shared_cluster.flush(1)
    assert [run_build(path) for path in directories] == 2 * [idle_output]
    assert run_program(directories[0], "./program") == "2"


@pytest.mark.parametrize("command", [["cp", "-pR"], ["rsync", "-a"]], ids=["cp", "rsync"])
def test_copy_keeps_times_and_modes(directories, tmp_path, command):
    write_files(tmp_path, {"empty": "", "small": "text", "child/large": "0123456789" * 30_000})
    (tmp_path / "symlink").symlink_to("small")
    (tmp_path / "small").chmod(0o440)
    for index, path in enumerate(tmp_path.rglob("*")):
        os.utime(path, ns=(0, 10**18 + 123_456_789 * index), follow_symlinks=False)

    run_program(directories[0], *command, f"{tmp_path}/.", "first")
    run_program(directories[1], *command, f"{directories[0]}/first/.", "second")
    for directory in directories:
        for name in ["first", "second"]:
            assert describe_files(directory / name) == describe_files(tmp_path)
            assert run_program(directory, "rsync", "-ai", f"{tmp_path}/", name) == ""


def test_git_repository_is_cloned_packed_and_checked_across_mounts(directories):
    first, second = directories
    generator = random.Random(1)
    run_git(first, "init", "--initial-branch=main", "origin")
    for index in range(6):
        directory = directories[index % 2] / "origin"
        names = [f"{generator.randrange(5)}/{generator.randrange(9)}.txt" for _ in range(10)]
        write_files(directory, {name: generator.randbytes(2000).hex() for name in names})
        run_git(directory, "add", ".")
        run_git(directory, "commit", "--message", f"Commit {index}")

    run_git(second, "clone", "origin", "linked")
    run_git(first, "clone", "--no-local", "origin", "copied")
    expected_log = run_git(first / "origin", "log", "--stat")
    for name in ["origin", "linked", "copied"]:
        run_git(second / name, "gc", "--aggressive", "--prune=now")
        for directory in directories:
            assert run_git(directory / name, "fsck", "--full", "--strict") == ""
            assert run_git(directory / name, "status", "--porcelain") == ""
            assert run_git(directory / name, "log", "--stat") == expected_log


def test_npm_installs_local_tarballs(directories, tmp_path):
    for name, value in [("six", 6), ("seven", 7)]:
        manifest = {"name": name, "version": "1.0.0", "bin": {name: "bin.js"}}
        contents = {
            "package.json": json.dumps(manifest),
            "index.js": f"module.exports = {value};",
            "bin.js": "#!/usr/bin/env node\nconsole.log(require('.'));",
        }
        write_files(tmp_path / name, contents)
        with tarfile.open(directories[0] / f"{name}.tgz", "w:gz") as archive:
            archive.add(tmp_path / name, "package")
    write_files(directories[0], {"package.json": "{}"})

    options = ["--offline", "--no-audit", "--no-fund", "--no-update-notifier", "--cache=cache"]
    script = "require('six') * require('seven')"
    run_program(directories[0], "npm", "install", *options, "./six.tgz", "./seven.tgz")
    assert run_program(directories[1], "node", "--print", script) == "42\n"
    run_program(directories[1], "npm", "ci", *options)
    assert run_program(directories[0], "node_modules/.bin/seven") == "7\n"


def test_cargo_builds_offline_and_rebuilds_only_after_a_change(directories):
    def list_compiled_crates(directory):
        output = run_program(directory, "cargo", "build", "--offline", "--message-format=json")
        messages = map(json.loads, output.splitlines())
        return [message["target"]["name"] for message in messages if message.get("fresh") is False]

    manifest = '[package]\nname = "{}"\nversion = "1.0.0"\nedition = "2021"\n'
    contents = {
        "Cargo.toml": manifest.format("program") + '[dependencies]\nvalue = { path = "value" }\n',
        "src/main.rs": 'fn main() { print!("{}", value::VALUE); }',
        "value/Cargo.toml": manifest.format("value"),
        "value/src/lib.rs": "pub const VALUE: u32 = 1;",
    }
    write_files(directories[0], contents)
    assert list_compiled_crates(directories[0]) == ["value", "program"]
    assert list_compiled_crates(directories[0]) == []
    assert run_program(directories[1], "target/debug/program") == "1"

    write_files(directories[1], {"value/src/lib.rs": "pub const VALUE: u32 = 2;"})
    assert list_compiled_crates(directories[0]) == ["value", "program"]
    assert run_program(directories[1], "target/debug/program") == "2"


def test_two_mounts_share_one_ccache_directory(directories, tmp_path):
    def run_ccache(mount_index, *arguments):
        cache_directory = str(directories[mount_index] / "cache")
        return run_program(tmp_path, "ccache", *arguments, CCACHE_DIR=cache_directory)

    def compile_sources(mount_index):
        for index in range(SOURCE_COUNT):
            run_ccache(mount_index, "g++", "-c", f"{index}.cpp", "-o", f"{index}-{mount_index}.o")

    def count_results(mount_index):
        lines = run_ccache(mount_index, "--print-stats").splitlines()
        counts = {name: int(count) for name, count in map(str.split, lines)}
        hit_count = counts["direct_cache_hit"] + counts["preprocessed_cache_hit"]
        return hit_count, counts["cache_miss"], counts["internal_error"]

    write_cpp_project(tmp_path)
    with ThreadPoolExecutor() as pool:
        list(pool.map(compile_sources, [0, 1]))
        hit_count, miss_count, error_count = count_results(0)
        assert (hit_count + miss_count, error_count) == (2 * SOURCE_COUNT, 0)
        list(pool.map(compile_sources, [0, 1]))
    assert count_results(1) == (hit_count + 2 * SOURCE_COUNT, miss_count, 0)
    run_program(tmp_path, "g++", *(f"{index}-{index % 2}.o" for index in range(SOURCE_COUNT)))
    assert run_program(tmp_path, "./a.out") == "1"


def test_running_python_imports_modules_that_another_mount_just_added(directories):
    """The interpreter lists the directory again only if its mtime has changed."""
    script = """
import importlib.util, sys
for name in map(str.strip, sys.stdin):
    print(importlib.util.find_spec(name) and importlib.import_module(name).VALUE, flush=True)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with subprocess.Popen([sys.executable, "-c", script], cwd=directories[1], **pipes) as python:

        def import_module(name):
            python.stdin.write(f"{name}\n".encode())
            return read_line(python)

        for index in range(30):
            assert import_module(f"module_{index}") == "None\n"
            (directories[0] / f"module_{index}.py").write_text(f"VALUE = {index}")
            assert import_module(f"module_{index}") == f"{index}\n"


def test_tail_follows_the_appends_of_another_mount(directories):
    with open(directories[0] / "log", "a", buffering=1) as log:
        command = ["tail", "-f", "--sleep-interval=0.05", directories[1] / "log"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, bufsize=0) as tail:
            try:
                for index in range(10):
                    log.write(f"line {index}\n")
                    assert read_line(tail) == f"line {index}\n"
            finally:
                tail.kill()


def test_tree_is_removed_while_another_mount_has_a_file_open(shared_cluster, directories):
    content = "0123456789" * 30_000
    write_files(directories[0], {"tree/child/open": content, "tree/other": "text"})
    with open(directories[1] / "tree/child/open", "r+") as file:
        run_program(directories[0], "rm", "-rf", "tree")
        shared_cluster.flush(0)
        assert [os.listdir(path) for path in directories] == [[], []]
        assert os.fstat(file.fileno()).st_nlink == 0
        file.write("new")
        file.seek(0)
        assert file.read() == "new" + content[3:]
    shared_cluster.check_file_system(0)
