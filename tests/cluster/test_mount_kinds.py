"""Mounts of a subdirectory, and read-only mounts without OPEN.

The tests with the fixture `reader_directories` check the coherence of both.
"""

import errno
import fcntl
import mmap
import os
import re
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import list_mount_points, run_epochfs, wait_until
from posix_support import (
    add_mount,
    expect_errno,
    get_mount_status,
    make_mount_command,
    needs_root,
    run_as_user,
)

pytestmark = needs_root


@pytest.fixture
def subdirectory_mount(shared_cluster, directories, tmp_path):
    (directories[0] / "root").mkdir()
    with add_mount(shared_cluster, tmp_path, f"subdir=/{directories[0].name}/root/") as mount:
        yield mount


@pytest.fixture
def read_only_mount(shared_cluster, directories, tmp_path):
    (directories[0] / "file").write_text("data")
    with add_mount(shared_cluster, tmp_path, "ro,open_requests=off") as mount:
        yield mount / directories[0].name


def test_mutations_of_the_mount_root_reach_the_subdirectory(directories, subdirectory_mount):
    (subdirectory_mount / "child").mkdir()
    (subdirectory_mount / "child/file").write_text("data")
    (subdirectory_mount / "child/file").rename(subdirectory_mount / "file")
    os.link(subdirectory_mount / "file", subdirectory_mount / "link")
    subdirectory_mount.chmod(0o751)
    root = directories[0] / "root"
    assert sorted(os.listdir(root)) == ["child", "file", "link"]
    assert (root / "link").read_text() == "data"
    assert (root.stat().st_mode, root.stat().st_ino) == (0o40751, subdirectory_mount.stat().st_ino)


def test_mount_follows_its_directory_until_its_removal(directories, subdirectory_mount):
    assert os.listdir(subdirectory_mount) == []
    root = (directories[0] / "root").rename(directories[0] / "renamed")
    (root / "first/moved").mkdir(parents=True)
    assert os.listdir(subdirectory_mount) == ["first"]
    inode_id = (subdirectory_mount / "first/moved").stat().st_ino
    (root / "first/moved").rename(root / "moved")
    assert (subdirectory_mount / "moved").stat().st_ino == inode_id
    shutil.rmtree(root)
    with expect_errno(errno.ENOENT):
        (subdirectory_mount / "file").touch()


def test_mount_root_is_not_found_below_itself(directories, subdirectory_mount, monkeypatch):
    (subdirectory_mount / "child").mkdir()
    monkeypatch.chdir(subdirectory_mount / "child")
    (directories[0] / "root/child").rename(directories[0] / "child")
    (directories[0] / "root").rename(directories[0] / "child/root")
    with expect_errno(errno.ESTALE):
        os.stat("root")
    assert os.listdir(subdirectory_mount) == []


@pytest.mark.parametrize("working_path", ["job", "job/child"])
def test_directory_outside_the_mount_is_stale(
    directories, subdirectory_mount, monkeypatch, working_path
):
    root = directories[0] / "root"
    (root / "job/child").mkdir(parents=True)
    (root / "output").mkdir()
    monkeypatch.chdir(subdirectory_mount / working_path)
    Path("file").write_text("data")
    job = (root / "job").rename(directories[0] / "job")

    def check_working_directory_is_stale():
        with expect_errno(errno.ENOENT):
            os.getcwd()
        for path in (".", "file", "..", "../output", "../../output"):
            for call in (os.stat, os.listdir, os.chdir, os.listxattr, os.utime, os.mkdir):
                with expect_errno(errno.ESTALE):
                    call(path)

    check_working_directory_is_stale()
    assert not (subdirectory_mount / "job").exists()
    assert os.listdir(subdirectory_mount) == ["output"]
    job.rename(root / "output/job")
    check_working_directory_is_stale()
    os.chdir(subdirectory_mount / "output" / working_path)
    assert Path.cwd() == subdirectory_mount / "output" / working_path
    assert os.stat("..").st_ino == (root / "output" / working_path).parent.stat().st_ino
    assert Path("file").read_text() == "data"


def test_open_file_outside_the_mount_stays_usable(directories, subdirectory_mount):
    (subdirectory_mount / "job").mkdir()
    with open(subdirectory_mount / "job/file", "w+b", buffering=0) as file:
        file.write(b"old")
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[:] = b"new"
            job = (directories[0] / "root/job").rename(directories[0] / "job")
            file.write(b"er")
            assert (job / "file").read_bytes() == b"newer"
            with open(job / "file", "r+b") as remote_file:
                remote_file.write(b"low")
            assert mapping[:] == b"low"


def test_only_successful_calls_change_a_directory_that_leaves_the_mount(
    directories, subdirectory_mount
):
    def create_until_stale(descriptor):
        names = set()
        with expect_errno(errno.ESTALE):
            while True:
                os.mkdir(str(len(names)), dir_fd=descriptor)
                names.add(str(len(names)))
                os.fchmod(descriptor, 0o755)
        return names

    for name in map(str, range(5)):
        (subdirectory_mount / name).mkdir()
        descriptor = os.open(subdirectory_mount / name, os.O_DIRECTORY)
        with ThreadPoolExecutor() as pool:
            created_names = pool.submit(create_until_stale, descriptor)
            job = (directories[0] / "root" / name).rename(directories[0] / name)
            assert created_names.result() == set(os.listdir(job))
        os.close(descriptor)


@pytest.mark.parametrize(
    ("name", "error_number"),
    [("absent", errno.ENOENT), ("file", errno.ENOTDIR), ("symlink", errno.ENOTDIR)],
)
def test_subdir_must_be_a_directory(shared_cluster, directories, tmp_path, name, error_number):
    (directories[0] / "file").touch()
    (directories[0] / "symlink").symlink_to(".")
    (tmp_path / "mount").mkdir()
    path = f"{directories[0].name}/{name}"
    command = make_mount_command(shared_cluster, tmp_path / "mount")[1:]
    result = run_epochfs(*command, "-o", f"subdir={path}", check=False)
    assert result.returncode == 1
    assert f'subdir="{path}": {os.strerror(error_number)}' in result.stderr
    assert list_mount_points(tmp_path) == []


def test_only_the_first_open_and_close_send_a_request(read_only_mount):
    for _ in range(100):
        assert (read_only_mount / "file").read_text() == "data"
    counts = get_mount_status(read_only_mount)["kernel"]["request_counts"]
    assert [counts.get(name, 0) for name in ("open", "flush", "release")] == [1, 1, 0]


def test_absent_name_of_the_mount_root_is_recalled(directories, subdirectory_mount):
    assert not (subdirectory_mount / "file").exists()
    (directories[0] / "root/file").touch()
    assert (subdirectory_mount / "file").exists()


def test_sendfile_finds_an_extension_without_open_requests(directories, read_only_mount):
    with open(read_only_mount / "file") as source, open(os.devnull, "w") as output:
        assert source.read() == "data"
        with open(directories[0] / "file", "a") as writer:
            writer.write("new")
        wait_until(lambda: os.sendfile(output.fileno(), source.fileno(), 4, 100) == 3)


def test_open_follows_a_chmod_beneath_a_covered_mount_point(shared_cluster, directories, tmp_path):
    (directories[0] / "file").write_text("data")
    options = f"ro,open_requests=off,allow_other,subdir={directories[0].name}"
    with add_mount(shared_cluster, tmp_path, options) as mount:
        descriptor = os.open(mount, os.O_PATH)
        inode_reference = os.open(mount / "file", os.O_PATH)
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", mount], check=True)
        try:
            for mode, expected in [(0o644, "data"), (0o600, "cat: file: Permission denied\n")] * 3:
                (directories[0] / "file").chmod(mode)
                result = run_as_user(f"/proc/{os.getpid()}/fd/{descriptor}", "cat file")
                assert result.stdout + result.stderr == expected
            (directories[0] / "file").chmod(0o640)
            assert os.fstat(inode_reference).st_mode == 0o100640
        finally:
            subprocess.run(["umount", mount], check=True)
            os.close(descriptor)
            os.close(inode_reference)


def test_kernel_forgets_recalled_files_without_open_requests(directories, read_only_mount):
    """The mount would otherwise poll their sizes for ever."""
    assert (read_only_mount / "file").read_text() == "data"
    inode_count = get_mount_status(read_only_mount)["kernel"]["inode_count"]
    (directories[0] / "file").write_text("other data")
    wait_until(lambda: get_mount_status(read_only_mount)["kernel"]["inode_count"] < inode_count)
    assert (read_only_mount / "file").read_text() == "other data"


@pytest.mark.parametrize("lock_file", [fcntl.flock, fcntl.lockf])
def test_locks_fail_without_open_requests(read_only_mount, lock_file):
    with open(read_only_mount / "file") as file, expect_errno(errno.ENOLCK):
        lock_file(file, fcntl.LOCK_SH)


def test_running_program_blocks_no_writer_without_open_requests(directories, read_only_mount):
    shutil.copy("/bin/cat", directories[0])
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([read_only_mount / "cat"], **pipes) as program:
        open(directories[0] / "cat", "ab").close()
        assert program.communicate(b"data")[0] == b"data"


def test_mutations_fail_even_after_a_writable_remount(directories, read_only_mount):
    path = read_only_mount / "file"
    for mode in ("ro", "rw"):
        subprocess.run(["mount", "-i", "-o", f"remount,{mode}", path.parents[1]], check=True)
        for mutate in (path.unlink, path.with_name("new").touch, lambda: path.chmod(0)):
            with expect_errno(errno.EROFS):
                mutate()
        with expect_errno(errno.EROFS), open(path, "ab", buffering=0) as file:
            file.write(b"more")
    assert (directories[0] / "file").read_text() == "data"


def test_pages_of_a_stopped_daemon_expire_without_open_requests(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, mounts=1, rtt="10ms", lease="3s")
    (cluster.mounts[0] / "file").write_text("data")
    with (
        add_mount(cluster, tmp_path, "ro,open_requests=off") as mount,
        open(mount / "file") as file,
        mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping,
    ):

        def is_page_mapped():
            pattern = rf"{re.escape(file.name)}\n.*?^Rss: +(\d+)"
            return re.search(pattern, Path("/proc/self/smaps").read_text(), re.S | re.M)[1] != "0"

        daemon_id = get_mount_status(mount)["daemon_pid"]
        assert mapping[:] == b"data" and is_page_mapped()
        os.kill(daemon_id, signal.SIGSTOP)
        try:
            wait_until(lambda: not is_page_mapped())
        finally:
            os.kill(daemon_id, signal.SIGCONT)
