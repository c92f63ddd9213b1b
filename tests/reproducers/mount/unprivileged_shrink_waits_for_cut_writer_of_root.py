"""Without root, the refresh of a smaller size waits for a cut office that has changed the root.

Trigger: the daemons have no root and may not trace their callers. Mounts 0 and 2 of one office have
logs/build open. Mount 1 of another office sets the times of the root directory, and its office is
cut off. Mount 0 shrinks the file, and mount 2 reads it through its O_RDWR descriptor.
Expected: the read returns the remaining data. It gets ESTALE after ten refreshes have timed out.
Control: mount 0 extends the file instead.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support.cluster import start_cluster
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import forbid_tracing


def run_case():
    with start_cluster(
        "--servers=1", "--sites=2", "--mounts=3", "--rtt=2ms", "--lease=120s", "-o", "busy_poll=0"
    ) as cluster:
        forbid_tracing()
        # The user does not own the root of the file system, so mount 2 gets another one.
        os.makedirs(cluster.get_path(0, "root/logs"))
        cluster.command_lines["mount-2"] += ["-o", "subdir=root"]
        cluster.restart_node("mount-2")
        writer = os.open(cluster.get_path(0, "root/logs/build"), os.O_WRONLY | os.O_CREAT)
        os.write(writer, b"old")
        reader = os.open(cluster.get_path(2, "logs/build"), os.O_RDWR)
        assert os.read(reader, 100) == b"old"

        time.sleep(2)  # A mount keeps a snapshot of a directory that has just been changed.
        os.stat(cluster.get_path(2))
        os.utime(cluster.get_path(1, "root"))
        os.pwrite(writer, b"old", 0)  # Recalls the lease that mount 1 has prefetched.
        cluster.partition_nodes("site-1")
        expected = b"old\0" if IS_CONTROL else b"o"
        with ThreadPoolExecutor(1) as executor:
            truncation = executor.submit(os.ftruncate, writer, len(expected))
            read = executor.submit(os.pread, reader, 100, 0)
            is_blocked = bool(wait([read], timeout=30).not_done)
            cluster.heal_partitions()
        # A daemon that is killed during its own lookup cannot exit; see bug 117.
        os.close(reader)
        os.close(writer)
        cluster.stop_nodes()
        truncation.result()
        return expected, "a blocked call" if is_blocked else read.exception() or read.result()


run_reproducer(run_case, is_unprivileged=True)
