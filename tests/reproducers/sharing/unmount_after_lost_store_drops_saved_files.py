"""An unmount after a discarded mapped store destroys files that were saved on the edges.


Trigger: a cut of the office outlasts the session, so one process loses its flock. In the next
session an unrelated process writes 20 files, and each fsync and close succeeds. The former lock
holder then stores to its mapping, and the mount discards that store, as documented. The mount is
unmounted, which is one of the two documented ways out of that state, before fold_time (5 s) ends.

Expected: another mount reads all 20 files. With --control the lock holder makes no store.
With --sigterm the daemon gets SIGTERM instead of an unmount.
"""

import fcntl
import os
import signal
import subprocess
import sys
import time

from support.cluster import start_cluster
from support.processes import is_process_running, wait_until
from support.runner import IS_CONTROL, run_reproducer

FILE_COUNT = 20

# A page fault of a process with a lost lock raises SIGBUS, so each attempt runs in a child.
LOCK_HOLDER = """
import fcntl, mmap, os, resource, sys
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
descriptor = os.open(sys.argv[1], os.O_RDWR)
fcntl.flock(os.open(sys.argv[1] + ".lock", os.O_WRONLY | os.O_CREAT), fcntl.LOCK_EX)
mapping = mmap.mmap(descriptor, 4096)
print("locked", flush=True)
if sys.stdin.readline() == "store\\n":
    for attempt_index in range(200):
        if os.fork() == 0:
            os.sendfile(os.pipe()[1], descriptor, 0, 4096)
            mapping[0] = 1
            os._exit(0)
        if os.wait()[1] == 0:
            break
os._exit(0)
"""


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=3s", "-o", "busy_poll=0") as cluster:
        writer_path, reader_path = cluster.get_mount_path(0), cluster.get_mount_path(1)
        (writer_path / "database").write_bytes(bytes(4096))
        (writer_path / "output").mkdir()
        cluster.flush_mount(0)
        holder = cluster.start_process(
            sys.executable,
            "-c",
            LOCK_HOLDER,
            writer_path / "database",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        assert holder.stdout.readline() == "locked\n"
        cluster.flush_mount(0)

        with open(reader_path / "database.lock") as lock_file:
            cluster.partition_nodes("site-0")
            time.sleep(6)
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        cluster.heal_partitions()
        assert wait_until(lambda: cluster.count_sessions(0) > 1, 30), "the session did not expire"
        time.sleep(1)

        for index in range(FILE_COUNT):
            with open(writer_path / "output" / str(index), "wb", buffering=0) as file:
                file.write(b"saved")
                os.fsync(file.fileno())

        holder.communicate("exit\n" if IS_CONTROL else "store\n", timeout=30)
        if not IS_CONTROL:
            assert wait_until(
                lambda: "discarded the stores" in cluster.read_log("mount-0"), 3
            ), "the mount did not discard the store"

        daemon_id = cluster.pids["mount-0"]
        if "--sigterm" in sys.argv:
            os.kill(daemon_id, signal.SIGTERM)
        else:
            subprocess.run(["umount", writer_path], check=True, timeout=30)
        assert wait_until(lambda: not is_process_running(daemon_id), 40), "the daemon did not exit"

        paths = list((reader_path / "output").iterdir())
        intact_count = sum(path.read_bytes() == b"saved" for path in paths)
        return f"{FILE_COUNT} saved files", f"{intact_count} saved files"


run_reproducer(run_case)
