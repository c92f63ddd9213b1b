"""Random system calls on alternating mounts have the same results as on ext4.

EPOCHFS_DIFFERENTIAL_SEEDS selects other seeds, such as "7" or "100-199".
"""

import errno
import os
import random
import subprocess
from collections import Counter, deque
from contextlib import ExitStack, chdir, contextmanager

import differential_calls as calls
import pytest
from conftest import run_cluster
from differential_workload import Caller, Workload
from posix_support import needs_root

STEP_COUNT = 1500
TREE_COMPARISON_INTERVAL = 100


def list_seeds():
    bounds = os.environ.get("EPOCHFS_DIFFERENTIAL_SEEDS", "1-4").split("-")
    return range(int(bounds[0]), int(bounds[-1]) + 1)


@contextmanager
def act_as_caller(caller):
    with ExitStack() as stack:
        stack.callback(os.umask, os.umask(caller.umask))
        stack.callback(os.setgroups, os.getgroups())
        stack.callback(os.setegid, os.getegid())
        stack.callback(os.seteuid, 0)
        os.setgroups(caller.supplementary_group_ids)
        os.setegid(caller.group_id)
        os.seteuid(caller.user_id)
        yield


class Tree:
    """A directory and the files that are open through it."""

    def __init__(self, root):
        self.root = root
        self.files = {}

    def run_call(self, caller, function, *arguments):
        """Returns the result, or the name of the errno value."""
        with chdir(self.root), act_as_caller(caller):
            try:
                return function(self.files, *arguments)
            except OSError as error:
                return errno.errorcode[error.errno]

    def close_files(self):
        while self.files:
            os.close(self.files.popitem()[1])


class Comparison:
    """Runs each call on the reference and on one mount."""

    def __init__(self, reference, mounts, seed):
        self.reference = reference
        self.mounts = mounts
        self.error_counts = Counter()
        self._history = deque(maxlen=TREE_COMPARISON_INTERVAL)
        self._random = random.Random(seed)
        self._mount_index = 0

    def compare_call(self, caller, function, *arguments):
        # Runs of calls on one mount let its epochs fold.
        if self._random.random() < 0.2:
            self._mount_index = 1 - self._mount_index
        index = self._mount_index
        if arguments and isinstance(arguments[0], int) and arguments[0] in self.reference.files:
            index = 0 if arguments[0] in self.mounts[0].files else 1
        expected = self.reference.run_call(caller, function, *arguments)
        actual = self.mounts[index].run_call(caller, function, *arguments)
        self._history.append(f"mount {index}, {caller}: {function.__name__}{arguments}: {actual}")
        assert actual == expected, "\n".join(self._history)
        self.error_counts[expected if expected in errno.errorcode.values() else None] += 1

    def compare_trees(self):
        expected = self.reference.run_call(Caller(), calls.describe_tree)
        for mount in self._random.sample(self.mounts, 2):
            actual = mount.run_call(Caller(), calls.describe_tree)
            assert actual == expected, "\n".join(self._history)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """Most calls cause a recall, so any delay would dominate the time of the test."""
    with run_cluster(tmp_path_factory.mktemp("cluster"), servers=3, rtt="0ms") as cluster:
        yield cluster


@pytest.fixture
def ext4_directory(tmp_path):
    """Other local file systems lack some of the calls, so this may mount an image."""
    command = ["findmnt", "--noheadings", "--output=FSTYPE", "--target", tmp_path]
    if subprocess.check_output(command, text=True).split()[-1] == "ext4":
        yield tmp_path
        return
    subprocess.run(["mkfs.ext4", "-q", "-b", "4096", tmp_path / "image", "128M"], check=True)
    subprocess.run(["mount", "-o", "loop", tmp_path / "image", tmp_path], check=True)
    (tmp_path / "lost+found").rmdir()
    yield tmp_path
    subprocess.run(["umount", tmp_path], check=True)


@needs_root
@pytest.mark.parametrize("seed", list_seeds())
def test_calls_have_the_results_of_ext4(shared_cluster, directories, ext4_directory, seed):
    reference, *mounts = trees = [Tree(root) for root in [ext4_directory, *directories]]
    comparison = Comparison(reference, mounts, seed)
    workload = Workload(seed)
    with ExitStack() as stack:
        for tree in trees:
            stack.callback(tree.close_files)
        comparison.compare_call(Caller(), calls.change_mode, ".", 0o777)
        for step in range(1, STEP_COUNT + 1):
            with chdir(reference.root):
                call = workload.draw_call(calls.list_paths(), list(reference.files))
            comparison.compare_call(workload.draw_caller(), *call)
            if step % TREE_COMPARISON_INTERVAL == 0:
                comparison.compare_trees()
    assert comparison.error_counts[None] > STEP_COUNT / 3
    assert {"EACCES", "EEXIST", "ENOENT", "ENOTDIR", "EPERM"} <= set(comparison.error_counts)
    shared_cluster.check_file_system(0)
