"""After a killed link in a shared directory, the link count is 2 and the new name is then absent.


Trigger: three mounts change one directory, so a link in it waits for its commit. The caller is
killed during that wait. Its parent reaps it, reads the link count, and then looks up the new name
on the same mount.

Expected: whenever the link count is 2, the new name exists. With --control nobody is killed.
"""

import os
import random
import signal
import time

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer


def link_in_child(source_path, target_path, should_kill):
    pipe_reader, pipe_writer = os.pipe()
    process_id = os.fork()
    if process_id == 0:
        try:
            os.write(pipe_writer, b"x")
            os.link(source_path, target_path)
        finally:
            os._exit(0)
    os.read(pipe_reader, 1)
    if should_kill:
        time.sleep(random.uniform(0.004, 0.014))
        os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
    os.close(pipe_reader)
    os.close(pipe_writer)


def run_case():
    with start_cluster("--servers=1", "--mounts=3", "--rtt=10ms", "-o", "busy_poll=0") as cluster:
        directories = [cluster.get_mount_path(index) / "directory" for index in range(3)]
        directories[0].mkdir()
        link_count = partial_count = 0
        deadline = time.monotonic() + 45
        while time.monotonic() < deadline and partial_count < 3:
            for directory in directories[1:] if link_count % 5 == 0 else []:
                (directory / "temporary").mkdir()
                (directory / "temporary").rmdir()
            link_count += 1
            source_path = directories[0] / f"source-{link_count}"
            target_path = directories[0] / f"target-{link_count}"
            source_path.write_bytes(bytes(3000))
            source_path.read_bytes()
            assert not target_path.exists()
            descriptor = os.open(source_path, os.O_PATH)
            link_in_child(source_path, target_path, should_kill=not IS_CONTROL)
            partial_count += os.fstat(descriptor).st_nlink == 2 and not target_path.exists()
            os.close(descriptor)
        print(f"made {link_count} calls of link")
        return "0 partly visible links", f"{partial_count} partly visible links"


run_reproducer(run_case)
