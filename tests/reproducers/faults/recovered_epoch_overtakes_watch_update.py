"""A healthy mount sees a dead mount's later epoch before its earlier rename and chown.

Trigger: during a short cut, a mount moves a directory and gives a file to another user. Both calls
wait for a second mount, which uses those objects. A further process saves a marker, and the daemon
is killed. The recovery commits all three changes. The second mount is never cut off or blocked.
Expected: right after it reads the marker, `getcwd` gives the new path and `fchmod` succeeds.
Control: the daemon survives the cut.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--rtt=40ms", "--lease=6s") as cluster:
        top, remote_top = cluster.get_path(0, "top"), cluster.get_path(1, "top")
        for name in ("tree/first", "files", "markers"):
            os.makedirs(f"{top}/{name}")
        create_object(f"{top}/files/file", 0, 0o644, b"data")
        process = cluster.start_user_process(USER_ID)
        descriptor = process.run_call(os.open, f"{remote_top}/files/file", os.O_RDONLY)
        process.run_call(os.chdir, f"{remote_top}/tree/first")
        # These calls acquire the leases that the changes in the cut need.
        os.mkdir(f"{top}/tree/second")
        os.rmdir(f"{top}/tree/second")
        os.chmod(f"{top}/tree/first", 0o775)
        os.chmod(f"{top}/files/file", 0o664)
        write_file(f"{top}/markers/marker", b"before")
        cluster.partition_nodes("site-0")
        caller_ids = [
            cluster.start_caller(os.rename, f"{top}/tree/first", f"{top}/tree/second"),
            cluster.start_caller(os.chown, f"{top}/files/file", USER_ID, -1),
        ]
        time.sleep(0.7)
        write_file(f"{top}/markers/marker", b"after")
        if not IS_CONTROL:
            cluster.stop_node("mount-0", 9)
        cluster.heal_partitions()
        for caller_id in caller_ids:
            cluster.wait_for_caller(caller_id, 20)
        assert read_file(f"{remote_top}/markers/marker") == b"after"
        assert cluster.count_sessions(1) == 1
        return ("second", "OK"), (
            os.path.basename(process.run_call(os.getcwd)),
            process.run_call(os.fchmod, descriptor, 0o600),
        )


run_reproducer(run_case)
