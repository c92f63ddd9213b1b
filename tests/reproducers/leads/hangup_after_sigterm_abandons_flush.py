"""SIGHUP directly after SIGTERM, as systemd stops a login session, abandons the flush.

Trigger: write 1 MiB to an open file, create 10 directories and replace a file by rename. Then send
SIGTERM and SIGHUP to the mount daemon.
Expected: another mount sees all of these changes. `--control` sends only SIGTERM.
"""
import os
import signal

from support.cluster import start_cluster
from support.processes import is_process_running, run_epochfs, wait_until
from support.runner import IS_CONTROL, make_outcome, run_reproducer

DIRECTORY_COUNT = 10


def check_shutdown():
    with start_cluster("--servers=1", "--shards=1", "--lease=4s", "-o", "busy_poll=0") as cluster:
        writer, reader = list(map(cluster.get_mount_path, range(2)))
        (writer / "file").write_text("old")
        (writer / "tree").mkdir()
        run_epochfs("flush", writer)
        pid = cluster.pids["mount-0"]
        (writer / "file.tmp").write_text("new")
        os.write(os.open(writer / "log", os.O_WRONLY | os.O_CREAT), os.urandom(1 << 20))
        for index in range(DIRECTORY_COUNT):
            (writer / f"tree/{index}").mkdir()
        (writer / "file.tmp").rename(writer / "file")
        os.kill(pid, signal.SIGTERM)
        if not IS_CONTROL:
            os.kill(pid, signal.SIGHUP)
        assert wait_until(lambda: not is_process_running(pid))
        print(cluster.read_log("mount-0").splitlines()[-1])
        expected = f"content='new' directory_count={DIRECTORY_COUNT}"
        actual = (
            f"content={(reader / 'file').read_text()!r} "
            f"directory_count={len(os.listdir(reader / 'tree'))}"
        )
        return make_outcome(actual == expected, expected, actual)


run_reproducer(check_shutdown, needs_disk=True)
