"""Shared writable mappings keep the promises, across mounts and on a full file system."""

import errno
import mmap
import os
import signal
import sqlite3
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from uuid import uuid4

import pytest
from conftest import run_cluster
from harness import EPOCHFS, TIMEOUT_SECONDS, run_epochfs
from metrics_support import scrape_node
from posix_support import expect_errno

PAGE_BYTES = mmap.PAGESIZE
MIB = 1 << 20
MAP_LOCKED = 0x2000


@contextmanager
def map_file(path, flags=mmap.MAP_SHARED):
    with open(path, "r+b", buffering=0) as file, mmap.mmap(file.fileno(), 0, flags) as mapping:
        yield mapping


def run_python(script, *arguments):
    """A process of its own does not hold the interpreter lock of the test during a page fault."""
    command = [sys.executable, "-Ic", script, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


def run_on_each_mount(script, paths):
    with ThreadPoolExecutor(len(paths)) as pool:
        for result in pool.map(run_python, [script] * len(paths), paths, range(len(paths))):
            assert (result.returncode, result.stderr) == (0, "")


@pytest.mark.parametrize("writer_index", [0, 1])
@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
@pytest.mark.parametrize("is_cached_before", [False, True])
def test_dirty_page_does_not_undo_a_write(directories, writer_index, access_mode, is_cached_before):
    (directories[1] / "file").write_bytes(b"." * PAGE_BYTES)
    if is_cached_before:
        (directories[0] / "file").read_bytes()
    descriptor = os.open(directories[writer_index] / "file", access_mode)
    with map_file(directories[0] / "file") as mapping:
        mapping[0:1] = b"A"
        os.pwrite(descriptor, b"B", 1)
        assert mapping[:3] == b"AB."
    os.close(descriptor)
    assert [(path / "file").read_bytes()[:3] for path in directories] == [b"AB."] * 2


def test_page_that_a_read_only_descriptor_filled_is_reserved_too(directories):
    (directories[1] / "file").write_bytes(b"." * PAGE_BYTES)
    with map_file(directories[0] / "file") as mapping:
        (directories[0] / "file").read_bytes()
        mapping[0:1] = b"A"
        assert (directories[1] / "file").read_bytes()[:2] == b"A."


def test_dirty_page_does_not_restore_truncated_data(directories):
    (directories[1] / "file").write_bytes(b"0 secret")
    with map_file(directories[0] / "file") as mapping:
        mapping[0:1] = b"1"
        os.truncate(directories[1] / "file", 0)
    assert [(path / "file").read_bytes() for path in directories] == [b"", b""]


READ_INTO_MAPPING = """
import mmap, os, sys
with open(sys.argv[1], "r+b", buffering=0) as source, open(sys.argv[2], "r+b") as target:
    with mmap.mmap(target.fileno(), 0) as mapping, memoryview(mapping) as view:
        for offset in range(0, len(view), 1 << 20):
            assert source.readinto(view[offset : offset + (1 << 20)]) == 1 << 20
"""


def test_read_into_a_mapping_keeps_its_data_during_recalls(directories):
    content = os.urandom(24 * MIB)
    source, target = directories[0] / "source", directories[0] / "target"
    source.write_bytes(content)
    target.touch()
    os.truncate(target, len(content))
    (directories[1] / "target").stat()  # Waits for the upload, so that later recalls are fast.
    with ThreadPoolExecutor(1) as pool:
        copy = pool.submit(run_python, READ_INTO_MAPPING, source, target)
        while not wait([copy], timeout=0.002).done:
            (directories[1] / "target").stat()
    assert (copy.result().returncode, copy.result().stderr) == (0, "")
    assert zlib.crc32((directories[1] / "target").read_bytes()) == zlib.crc32(content)


INCREMENT_UNDER_LOCK = """
import fcntl, mmap, sys
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    counters = memoryview(mapping).cast("Q")
    for _ in range(25):
        fcntl.lockf(file, fcntl.LOCK_EX)
        counters[0] += 1
        counters[-1] += 1
        fcntl.lockf(file, fcntl.LOCK_UN)
    counters.release()
"""


def test_counters_under_a_lock_count_every_increment(directories):
    (directories[0] / "file").write_bytes(bytes(MIB))
    run_on_each_mount(INCREMENT_UNDER_LOCK, [path / "file" for path in directories] * 2)
    counters = memoryview((directories[1] / "file").read_bytes()).cast("Q")
    assert (counters[0], counters[-1]) == (100, 100)


# The writes make the kernel's size outdated and keep requests in flight during each recall.
INCREMENT_OWN_COUNTER = """
import mmap, os, sys, time
index = int(sys.argv[2])
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 4096) as mapping:
    for count in range(1, 41):
        mapping[index] += 1
        os.pwrite(file.fileno(), bytes([count]), 100 + index)
        os.pwrite(file.fileno(), b"x" * 5000, (4 * count + index) * 5000)
        time.sleep(0.005)
"""


def test_stores_and_writes_to_different_bytes_of_one_page_are_all_kept(directories):
    (directories[0] / "file").write_bytes(bytes(4096))
    run_on_each_mount(INCREMENT_OWN_COUNTER, [path / "file" for path in directories] * 2)
    for path in directories:
        content = (path / "file").read_bytes()
        assert list(content[:4] + content[100:104]) == [40] * 8
        assert content[20_000:] == b"x" * 800_000


INSERT_ROWS = """
import sqlite3, sys
database = sqlite3.connect(sys.argv[1], timeout=200, isolation_level=None)
for index in range(15):
    database.execute("INSERT INTO rows VALUES (?, ?)", (int(sys.argv[2]), index))
database.close()
"""


def test_sqlite_in_wal_mode_keeps_the_commits_of_two_mounts(directories):
    with closing(sqlite3.connect(directories[0] / "database")) as database:
        database.executescript("PRAGMA journal_mode=WAL; CREATE TABLE rows (writer, number);")
    run_on_each_mount(INSERT_ROWS, [path / "database" for path in directories])
    with closing(sqlite3.connect(directories[1] / "database")) as database:
        assert database.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        rows = database.execute("SELECT * FROM rows").fetchall()
    assert sorted(rows) == [(writer, index) for writer in range(2) for index in range(15)]


@pytest.fixture(scope="module")
def uncontended_cluster(tmp_path_factory):
    """Only mount 0 is used. After contention, a late recall can drop the pages of a new file."""
    with run_cluster(tmp_path_factory.mktemp("uncontended_cluster"), rtt="10ms") as cluster:
        yield cluster


@pytest.fixture
def directory(uncontended_cluster):
    path = uncontended_cluster.mounts[0] / uuid4().hex
    path.mkdir()
    return path


def test_saving_or_moving_another_file_keeps_the_mapped_pages(uncontended_cluster, directory):
    (directory / "file").write_bytes(bytes(MIB))
    (directory / "target").mkdir()
    # Only the daemon can drop locked pages; the kernel's reclaim cannot.
    with map_file(directory / "file", mmap.MAP_SHARED | MAP_LOCKED) as mapping:
        assert mapping[:] == bytes(MIB)
        read_count = uncontended_cluster.get_status(0)["kernel"]["request_counts"]["read"]
        (directory / "other").write_bytes(b"data")
        (directory / "other").rename(directory / "target/other")
        assert mapping[:] == bytes(MIB)
        assert uncontended_cluster.get_status(0)["kernel"]["request_counts"]["read"] == read_count


def rename_into_directory(directory):
    (directory / "empty").mkdir()
    (directory / "empty").rename(directory / "target/empty")


def seek_data_at_end(directory):
    with open(directory / "file", "rb") as file, expect_errno(errno.ENXIO):
        os.lseek(file.fileno(), MIB, os.SEEK_DATA)


def sync_directory(directory):
    descriptor = os.open(directory / "target", os.O_RDONLY)
    os.fsync(descriptor)
    os.close(descriptor)


LOCAL_CALLS = {
    "chmod": lambda directory: (directory / "file").chmod(0o600),
    "chmod_directory": lambda directory: (directory / "target").chmod(0o700),
    "flush": lambda directory: run_epochfs("flush", directory),
    "fsync_directory": sync_directory,
    "link": lambda directory: os.link(directory / "file", directory / "target/link"),
    "lseek": seek_data_at_end,
    "rename_directory": rename_into_directory,
    "utime": lambda directory: os.utime(directory / "file"),
}


@pytest.mark.parametrize("call_name", LOCAL_CALLS)
def test_local_write_back_keeps_the_mapped_pages(uncontended_cluster, directory, call_name):
    def count_requests(name):
        return uncontended_cluster.get_status(0)["kernel"]["request_counts"].get(name, 0)

    path = directory / "file"
    path.write_bytes(bytes(MIB))
    (directory / "target").mkdir()
    with map_file(path, mmap.MAP_SHARED | MAP_LOCKED) as mapping:
        assert mapping[:] == bytes(MIB)
        read_count, write_count = count_requests("read"), count_requests("write")
        mapping[:3] = b"new"
        LOCAL_CALLS[call_name](directory)
        assert count_requests("write") == write_count + 1
        os.listdir(directory)
        assert path.stat().st_size == MIB
        assert path.read_bytes() == mapping[:] == b"new".ljust(MIB, b"\0")
        assert count_requests("read") == read_count


# Starts before the file is mapped, because closing an inherited descriptor writes the pages back.
REPLACE_DURING_PARTITION = """
read line
"$0" cluster partition "$1" mount-0
printf "public text" > "$2"
"$0" flush "$2"
"$0" cluster heal "$1"
"""


def test_dirty_page_of_an_expired_session_is_discarded_with_an_error(start_cluster):
    cluster = start_cluster(servers=1, edges=0, lease="3s")
    first, second = (mount / "file" for mount in cluster.mounts)
    first.write_bytes(b"0 secret")
    command = ["sh", "-ec", REPLACE_DURING_PARTITION, EPOCHFS, cluster.directory, second]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as other:
        descriptor = os.open(first, os.O_RDWR)
        with mmap.mmap(descriptor, 0) as mapping:
            mapping[0:1] = b"1"
            other.communicate(b"\n")
            with expect_errno(errno.EIO):
                mapping.flush()
        with expect_errno(errno.EIO):
            os.close(descriptor)
    assert first.read_bytes() == second.read_bytes() == b"public text"
    with expect_errno(errno.EIO):
        first.chmod(0o666)
    run_epochfs("recover", cluster.mounts[0])
    first.chmod(0o666)


# The write on the other mount returns once the session of the paused daemon has expired.
STORE_AND_PAUSE = """
import errno, fcntl, mmap, os, signal, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(descriptor, getattr(fcntl, sys.argv[4]))
mapping = mmap.mmap(descriptor, 0)
mapping[0:1] = b"1"
mapping.flush()  # Saves any write-back that overlapped the first page fault.
mapping[0:1] = b"2"
os.kill(int(sys.argv[3]), signal.SIGSTOP)
try:
    with open(sys.argv[2], "wb") as file:
        file.write(b"public text")
finally:
    os.kill(int(sys.argv[3]), signal.SIGCONT)
try:
    mapping.flush()
except OSError as error:
    print(errno.errorcode[error.errno])
"""


@pytest.mark.parametrize("lock_mode", ["LOCK_UN", "LOCK_EX"])
def test_discard_of_only_stores_names_the_expiry_and_is_counted(start_cluster, lock_mode):
    cluster = start_cluster(servers=1, edges=0, lease="3s")
    first, second = (mount / "file" for mount in cluster.mounts)
    first.write_bytes(b"0 secret")
    daemon_pid = cluster.get_pid("mount-0")

    assert run_python(STORE_AND_PAUSE, first, second, daemon_pid, lock_mode).stdout == "EIO\n"

    assert first.read_bytes() == b"public text"
    metrics = scrape_node(cluster, "mount-0")
    assert metrics["epochfs_mount_discards_total"] == metrics["epochfs_mount_discarded_epochs"] == 1
    assert run_epochfs("recover", cluster.mounts[0]).stdout.startswith(
        "Stores to shared mappings were discarded: the session's lease expired\n"
    )


# Like a linker, it ignores the errors of close and munmap.
FILL_MAPPING = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 0)
mapping.write(b"m" * len(mapping))
os._exit(0)
"""


def fill_file_system(path):
    with suppress(OSError), open(path, "wb", buffering=0) as filler:
        while True:
            filler.write(os.urandom(65536))


def test_full_file_system_refuses_a_store_up_front_and_allows_reads(start_cluster):
    cluster = start_cluster(servers=1, edges=0, capacity="12MiB")
    writer, reader = cluster.mounts
    (writer / "dense").write_bytes(b"d" * MIB)
    with open(writer / "allocated", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, MIB)
    for name in ("sparse", "reserved"):
        (writer / name).touch()
        os.truncate(writer / name, MIB)
    with map_file(writer / "reserved") as mapping:
        mapping.write(b"m" * MIB)
        fill_file_system(writer / "filler")

    assert run_python(FILL_MAPPING, writer / "sparse").returncode == -signal.SIGBUS
    with (
        map_file(writer / "sparse") as mapping,
        open("/dev/urandom", "rb", buffering=0) as source,
        memoryview(mapping) as view,
        view[-PAGE_BYTES:] as last_page,
        expect_errno(errno.EFAULT),
    ):
        source.readinto(last_page)
    with open(writer / "sparse", "r+b") as file:
        assert file.read()[-PAGE_BYTES:] == bytes(PAGE_BYTES)
        with open(os.memfd_create("copy"), "r+b") as copy:
            offset = MIB - PAGE_BYTES
            assert os.sendfile(copy.fileno(), file.fileno(), offset, PAGE_BYTES) == PAGE_BYTES
        assert (writer / "sparse").read_bytes()[-PAGE_BYTES:] == bytes(PAGE_BYTES)
    for name in ("dense", "allocated"):
        assert run_python(FILL_MAPPING, writer / name).returncode == 0
    for name in ("dense", "allocated", "reserved"):
        assert (reader / name).read_bytes() == b"m" * MIB
    cluster.check_file_system(0)


def test_store_to_the_last_byte_that_another_mount_appended_is_kept(directories):
    """The daemon raises the kernel's size while the fault holds the lock of the last page."""
    (directories[1] / "file").write_bytes(b"." * PAGE_BYTES)
    with map_file(directories[0] / "file") as mapping:
        os.truncate(directories[0] / "file", 1)
        for offset in range(1, 9):
            with open(directories[1] / "file", "ab") as file:
                file.write(b".")
            mapping[offset : offset + 1] = b"A"
    assert (directories[1] / "file").read_bytes() == b"." + b"A" * 8
