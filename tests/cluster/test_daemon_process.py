"""The daemon as a process: its death, and its start by an automounter."""

import fcntl
import os
import resource
import select
import signal
import struct
import subprocess
import sys
from contextlib import ExitStack
from multiprocessing import Process
from pathlib import Path

import pytest
from harness import TIMEOUT_SECONDS, list_mount_points, run_epochfs, wait_until
from posix_support import add_mount, get_mount_status, make_mount_command, needs_root
from system_calls import call_libc

AUTOFS_IOC_READY = 0x9360
AUTOFS_IOC_CATATONIC = 0x9362
MNT_DETACH = 2
SYS_PIDFD_GETFD = 438
KILLED_WATCHDOG_FAILS = pytest.mark.xfail(
    raises=subprocess.TimeoutExpired, strict=True, reason="bug 117: nothing aborts the connection"
)


def list_child_ids(process_id):
    """Omits the holder of a sync relay, which stays until the unmount."""
    child_ids = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
    return [i for i in child_ids if Path(f"/proc/{i}/comm").read_text() != "sync-relay\n"]


def is_running(process_id):
    try:
        return "State:\tZ" not in Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


@needs_root
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGABRT])
def test_the_daemon_dies_while_an_invalidation_waits_behind_its_callers(
    start_cluster, signal_number
):
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease="3s")
    (cluster.mounts[0] / "directory").mkdir()
    (cluster.mounts[0] / "directory" / "file").touch()
    (cluster.mounts[1] / "directory" / "file").stat()
    daemon_id = cluster.get_pid("mount-1")
    child_ids = list_child_ids(daemon_id)
    resource.prlimit(daemon_id, resource.RLIMIT_CORE, (0, 0))
    cluster.partition("mount-1")
    callers = [subprocess.Popen(["mkdir", cluster.mounts[1] / f"directory/{i}"]) for i in range(3)]
    (cluster.mounts[0] / "directory" / "file").unlink()  # Waits for the expiry of mount 1.
    cluster.kill_node("mount-1", signal_number)
    assert [caller.wait(TIMEOUT_SECONDS) for caller in callers] == [1, 1, 1]
    wait_until(lambda: not any(map(is_running, child_ids)))


@needs_root
def test_the_watchdog_resets_the_idle_policy_of_a_killed_daemon(shared_cluster, tmp_path):
    """The main thread stands in for a reply writer: as a zombie, its policy stays readable."""
    target = tmp_path / "mount"
    target.mkdir()
    with subprocess.Popen([*make_mount_command(shared_cluster, target), "--foreground"]) as daemon:
        try:
            wait_until(lambda: run_epochfs("status", target, check=False).returncode == 0)
            child_ids = list_child_ids(daemon.pid)
            os.sched_setscheduler(daemon.pid, os.SCHED_IDLE, os.sched_param(0))
        finally:
            daemon.kill()
        wait_until(lambda: not any(map(is_running, child_ids)))
        call_libc("umount2", bytes(target), MNT_DETACH)
        assert os.sched_getscheduler(daemon.pid) == os.SCHED_OTHER


@needs_root
@pytest.mark.parametrize("kills_watchdog", [False, pytest.param(True, marks=KILLED_WATCHDOG_FAILS)])
def test_the_watchdog_aborts_a_connection_that_outlives_the_daemon(start_cluster, kills_watchdog):
    """Another holder of the FUSE device stands in for a thread that cannot exit."""
    cluster = start_cluster(servers=1, edges=0, mounts=1)
    daemon_id = cluster.get_pid("mount-0")
    links = Path(f"/proc/{daemon_id}/fd").iterdir()
    numbers = [int(link.name) for link in links if link.resolve() == Path("/dev/fuse")]
    with open(os.pidfd_open(daemon_id)) as daemon:
        devices = [call_libc("syscall", SYS_PIDFD_GETFD, daemon.fileno(), n, 0) for n in numbers]
    try:
        for child_id in list_child_ids(daemon_id) if kills_watchdog else []:
            os.kill(int(child_id), signal.SIGKILL)
        cluster.kill_node("mount-0")
        command = ["stat", cluster.mounts[0] / "absent"]
        timeout_seconds = 2 if kills_watchdog else TIMEOUT_SECONDS
        result = subprocess.run(command, capture_output=True, timeout=timeout_seconds)
        assert b"connect" in result.stderr
    finally:
        for device in devices:
            os.close(device)


# Loads the mapped file for each input line. With "r+b" its page is dirty.
MAPPED_READER = """
import mmap, sys
file = open(sys.argv[1], sys.argv[2])
mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ | mmap.PROT_WRITE * file.writable())
if file.writable():
    mapping[:] = b"old"
for line in sys.stdin:
    print(mapping[:].decode(), flush=True)
"""


@needs_root
def test_a_load_waits_while_the_daemon_is_stopped_for_longer_than_its_lease(start_cluster):
    """The invalidation of the first file blocks at its dirty page."""
    cluster = start_cluster(servers=1, edges=0, rtt="10ms", lease="3s")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with ExitStack() as stack:
        for name in ("dirty", "clean"):
            (cluster.mounts[1] / name).write_text("old")
        for name, mode in [("dirty", "r+b"), ("clean", "rb")]:
            command = [sys.executable, "-c", MAPPED_READER, cluster.mounts[0] / name, mode]
            reader = stack.enter_context(subprocess.Popen(command, **pipes))
            reader.stdin.write(b"\n")
            assert reader.stdout.readline() == b"old\n"
        cluster.signal_node("mount-0", signal.SIGSTOP)
        try:
            (cluster.mounts[1] / "clean").write_text("new")  # Waits for the expiry of mount 0.
            reader.stdin.write(b"\n")
            assert not select.select([reader.stdout], [], [], 0.5)[0]
        finally:
            cluster.signal_node("mount-0", signal.SIGCONT)
        assert reader.stdout.readline() == b"new\n"
    run_epochfs("recover", cluster.mounts[0])


# Keeps a dirty page in each file until the end of its input.
MAPPED_WRITER = """
import mmap, os, sys
mappings = [mmap.mmap(os.open(path, os.O_RDWR), 0) for path in sys.argv[1:]]
for mapping in mappings:
    mapping[0] = 1
print(flush=True)
sys.stdin.read()
"""


@needs_root
def test_blocked_invalidations_delay_neither_a_clean_file_nor_the_abort(start_cluster):
    cluster = start_cluster(servers=1, edges=0, rtt="1ms", lease="3s")
    dirty_paths = [cluster.mounts[0] / str(index) for index in range(400)]
    for path in dirty_paths:
        os.mknod(path)
        os.truncate(path, 1)
    (cluster.mounts[1] / "clean").write_text("old")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    with ExitStack() as stack:
        command = [sys.executable, "-c", MAPPED_WRITER, *dirty_paths]
        assert stack.enter_context(subprocess.Popen(command, **pipes)).stdout.readline() == b"\n"
        command = [sys.executable, "-c", MAPPED_READER, cluster.mounts[0] / "clean", "rb"]
        reader = stack.enter_context(subprocess.Popen(command, **pipes))
        resource.prlimit(reader.pid, resource.RLIMIT_CORE, (0, 0))
        reader.stdin.write(b"\n")
        assert reader.stdout.readline() == b"old\n"
        cluster.signal_node("mount-0", signal.SIGSTOP)
        try:
            (cluster.mounts[1] / "clean").write_text("new")  # Waits for the expiry of mount 0.
            reader.stdin.write(b"\n")
            assert not select.select([reader.stdout], [], [], 0.5)[0]
        finally:
            cluster.kill_node("mount-0")
        assert reader.wait(TIMEOUT_SECONDS) == -signal.SIGBUS


def run_automounter(target, mount_command):
    """Serves one request, as automount(8) does: the helper runs in its process group."""
    os.setpgid(0, 0)
    read_end, write_end = os.pipe()
    options = f"fd={write_end},pgrp={os.getpgrp()},minproto=5,maxproto=5,direct"
    call_libc("mount", b"test", bytes(target), b"autofs", 0, options.encode())
    control = os.open(target, os.O_RDONLY)
    try:
        reader = subprocess.Popen(["grep", "text", target / "file"], start_new_session=True)
        _, _, token = struct.unpack_from("iiI", os.read(read_end, 4096))
        subprocess.run(mount_command, check=True, timeout=TIMEOUT_SECONDS)
        fcntl.ioctl(control, AUTOFS_IOC_READY, token)
        assert reader.wait(TIMEOUT_SECONDS) == 0
    finally:
        fcntl.ioctl(control, AUTOFS_IOC_CATATONIC, 0)


@needs_root
@pytest.mark.skipif("autofs" not in Path("/proc/filesystems").read_text(), reason="needs autofs")
def test_an_automounter_can_run_the_mount_command(shared_cluster, tmp_path):
    (shared_cluster.mounts[0] / "file").write_text("text")
    target = tmp_path / "mount"
    target.mkdir()
    automounter = Process(
        target=run_automounter, args=(target, make_mount_command(shared_cluster, target))
    )
    automounter.start()
    automounter.join()
    for _ in list_mount_points(target):
        call_libc("umount2", bytes(target), MNT_DETACH)
    assert automounter.exitcode == 0


def request_shutdown(cluster, method):
    if method == "umount":
        subprocess.run(["fusermount3", "-u", cluster.mounts[0]], check=True, timeout=60)
    else:
        cluster.signal_node("mount-0", signal.SIGTERM)


@pytest.mark.parametrize("method", ["umount", "SIGTERM"])
@pytest.mark.parametrize("has_orphan", [False, True])
def test_a_flushed_daemon_exits_during_an_outage(start_cluster, method, has_orphan):
    cluster = start_cluster(servers=1, edges=1, mounts=1, rtt="0ms", lease="3s")
    (cluster.mounts[0] / "file").write_text("content")
    daemon_id = cluster.get_pid("mount-0")
    # Closing an orphan adds an epoch that only frees its space.
    with open(cluster.mounts[0] / "open_file", "w"):
        if has_orphan:
            (cluster.mounts[0] / "open_file").unlink()
        cluster.flush(0)
        cluster.kill_node("server-0")

    request_shutdown(cluster, method)

    wait_until(lambda: not is_running(daemon_id), timeout_seconds=30)
    assert list_mount_points(cluster.directory) == []
    cluster.up()
    assert (cluster.mounts[0] / "file").read_text() == "content"


@pytest.mark.parametrize("method", ["umount", "SIGTERM"])
def test_a_daemon_reports_its_uncommitted_epochs_and_waits_for_them(start_cluster, method):
    cluster = start_cluster(servers=1, edges=1, mounts=1, rtt="0ms")
    (cluster.mounts[0] / "file").write_text("old")
    wait_until(lambda: cluster.get_status(0)["edges"]["is_attached"])
    cluster.flush(0)
    daemon_id = cluster.get_pid("mount-0")
    log_path = cluster.directory / "log" / "mount-0.log"
    cluster.kill_node("server-0")
    (cluster.mounts[0] / "file").write_text("new")

    request_shutdown(cluster, method)

    wait_until(lambda: "waiting for the commit" in log_path.read_text(), timeout_seconds=30)
    with pytest.raises(TimeoutError):
        wait_until(lambda: not is_running(daemon_id), timeout_seconds=12)
    cluster.up()
    wait_until(lambda: not is_running(daemon_id))
    cluster.up()
    assert (cluster.mounts[0] / "file").read_text() == "new"


def test_a_daemon_under_nohup_survives_sighup(start_cluster, tmp_path):
    cluster = start_cluster(servers=1, edges=0, mounts=1)
    handler = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    with ExitStack() as stack:
        stack.callback(signal.signal, signal.SIGHUP, handler)
        mount = stack.enter_context(add_mount(cluster, tmp_path / "nohup", "rw"))
        os.kill(get_mount_status(mount)["daemon_pid"], signal.SIGHUP)
        (cluster.mounts[0] / "file").write_text("data")
        assert (mount / "file").read_text() == "data"


def test_a_mount_that_cannot_start_a_thread_names_the_cause(shared_cluster, tmp_path):
    (tmp_path / "mount").mkdir()
    limits = ["prlimit", f"--as={8 << 30}", f"--stack={16 << 30}"]  # No further stack fits.
    command = [*limits, *make_mount_command(shared_cluster, tmp_path / "mount"), "--foreground"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode == 1
    assert "cannot start a thread" in result.stderr
