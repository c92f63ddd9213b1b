import os
import shutil
from contextlib import ExitStack, contextmanager
from uuid import uuid4

import pytest
from harness import IS_GUEST, Cluster
from posix_support import add_mount, needs_root


@contextmanager
def run_cluster(directory, **options):
    """Stops the cluster afterwards, keeps only its logs, and fails if a node crashed.

    After a fault that the test has not followed with fsck, it runs fsck first.
    """
    if IS_GUEST:  # Each node takes seconds to start under emulation.
        options = {"servers": 1, "edges": 1} | options
    cluster = Cluster(directory, **options)
    if cluster.mounts and not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("mounts need read and write access to /dev/fuse")
    cluster.up()
    try:
        yield cluster
        if cluster.has_unchecked_fault and cluster.mounts:
            cluster.end_faults()
            cluster.check_file_system(0)
    finally:
        cluster.down()
        shutil.rmtree(directory / "data")
    assert cluster.list_crash_messages() == []


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Returns a function that starts a Cluster, which runs until the end of the test."""
    with ExitStack() as stack:

        def start_new_cluster(directory=None, **options):
            directory = directory or tmp_path_factory.mktemp("cluster")
            return stack.enter_context(run_cluster(directory, **options))

        yield start_new_cluster


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """A cluster for the tests of one module that inject no faults."""
    with run_cluster(tmp_path_factory.mktemp("shared_cluster"), rtt="10ms") as cluster:
        yield cluster


@pytest.fixture
def directories(shared_cluster):
    """One new directory, as its paths on mount 0 and mount 1."""
    name = uuid4().hex
    (shared_cluster.mounts[0] / name).mkdir()
    return shared_cluster.mounts[0] / name, shared_cluster.mounts[1] / name


@pytest.fixture(params=["default", pytest.param("without_open_requests", marks=needs_root)])
def reader_directories(request, shared_cluster, directories, tmp_path):
    """Like `directories`, but the second path is also tested as the root of a read-only mount."""
    if request.param == "default":
        yield directories
        return
    options = f"ro,open_requests=off,allow_other,subdir={directories[0].name}"
    with add_mount(shared_cluster, tmp_path, options) as mount:
        yield directories[0], mount
