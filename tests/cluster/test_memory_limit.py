"""-o memory_limit bounds the peak resident size of the mount daemon."""

import errno
import filecmp
import mmap
import os
import random
import re
import resource
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from harness import wait_until
from posix_support import KERNEL_RELEASE, expect_errno, get_mount_status

LIMIT_MIB = 64
THREAD_COUNT = 4


@pytest.fixture
def cluster(start_cluster):
    options = f"memory_limit={LIMIT_MIB}MiB,close=async"
    return start_cluster(servers=1, rtt="10ms", bandwidth="200Mbit", mount_options=options)


def check_peak_resident_sizes(cluster):
    for name in ("mount-0", "mount-1"):
        status = Path(f"/proc/{cluster.get_pid(name)}/status").read_text()
        peak_mib = int(re.search(r"VmHWM:\s*(\d+) kB", status)[1]) / 1024
        print(f"{name} peaked at {peak_mib:.1f} MiB")
        assert peak_mib <= LIMIT_MIB


def run_in_threads(function):
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        return list(executor.map(function, map(str, range(THREAD_COUNT))))


def create_tree(root, create_leaf):
    """Returns the number of leaves, whose records together exceed the limit."""
    directory_count, leaves_per_directory = 250, 100

    def create_subtree(name):
        for directory_index in range(directory_count):
            directory = root / name / str(directory_index)
            directory.mkdir(parents=True)
            for index in range(leaves_per_directory):
                create_leaf(directory / f"leaf-with-a-long-name-{index}")

    run_in_threads(create_subtree)
    return THREAD_COUNT * directory_count * leaves_per_directory


def find_leaves(root, *conditions):
    return subprocess.check_output(["find", root, "-name", "leaf-*", *conditions]).splitlines()


def test_many_files_then_large_files_on_a_slow_link(cluster, tmp_path):
    writer, reader = cluster.mounts
    file_count = create_tree(writer, lambda path: path.write_bytes(b"x" * 200))
    assert len(find_leaves(reader, "-size", "200c")) == file_count
    check_peak_resident_sizes(cluster)

    # The metadata caches stay full meanwhile.
    writer, reader = writer / "large", reader / "large"
    writer.mkdir()
    content = random.Random(1).randbytes(LIMIT_MIB * 2**20 * 3 // 4)
    (tmp_path / "expected").write_bytes(content)

    run_in_threads(lambda name: (writer / name).write_bytes(content))
    results = run_in_threads(lambda name: filecmp.cmp(reader / name, tmp_path / "expected", False))

    assert results == [True] * THREAD_COUNT
    check_peak_resident_sizes(cluster)


def test_write_back_of_a_large_mapping_on_a_slow_link(cluster):
    writer, reader = (mount / "mapped" for mount in cluster.mounts)
    content = random.Random(1).randbytes(2 * LIMIT_MIB * 2**20)
    with open(writer, "w+b") as file:
        file.truncate(len(content))
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping.write(content)
    assert reader.read_bytes() == content
    check_peak_resident_sizes(cluster)


@pytest.mark.skipif(KERNEL_RELEASE < (6, 18), reason="the kernel cannot prune directories")
def test_many_directories_and_the_working_directory_survives(cluster):
    writer, reader = cluster.mounts
    (writer / "current").mkdir()

    with subprocess.Popen(
        ["sh", "-c", "read line; /bin/pwd -P"],
        cwd=writer / "current",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    ) as shell:
        directory_count = create_tree(writer, Path.mkdir)
        assert shell.communicate()[0] == f"{writer}/current\n"

    assert len(find_leaves(reader, "-empty")) == directory_count
    check_peak_resident_sizes(cluster)


def test_opens_beyond_the_limit_fail_and_create_nothing(cluster):
    max_file_count = 8192
    mount = cluster.mounts[0]
    (mount / "file").write_text("text")

    def count_open_handles():
        counts = get_mount_status(mount)["kernel"]["request_counts"]
        return counts.get("open", 0) + counts["create"] - counts.get("release", 0)

    wait_until(lambda: count_open_handles() == 0)
    with ExitStack() as stack:
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        for _ in range(max_file_count):
            stack.callback(os.close, os.open(mount / "file", os.O_RDONLY))
        for name in ("file", "new"):
            with expect_errno(errno.ENFILE):
                os.open(mount / name, os.O_RDWR | os.O_CREAT)
    wait_until(lambda: count_open_handles() < max_file_count / 2)

    assert (mount / "file").read_text() == "text"
    assert os.listdir(mount) == ["file"]
