"""An import makes a user's bytes set-user-ID root, although the write cleared that bit.

Trigger: root's 04775 source file is writable by a group. While it is being copied, a member writes
near its end, which clears the bit. SIGSTOP only makes the timing deterministic.
Expected: the copy lacks the user's bytes or the set-user-ID bit.
Control: the write precedes the import.
"""

import os
import signal
import stat

from support.cluster import start_cluster
from support.files import MIB, create_object, read_file
from support.processes import EPOCHFS, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

FILE_BYTES = 128 * MIB
USER_DATA = b"user data"


def overwrite_tail(path):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), USER_DATA, FILE_BYTES - len(USER_DATA))


def modify_source(cluster, path):
    result = cluster.start_user_process(USER_ID).run_call(overwrite_tail, path)
    if result != "OK" or os.stat(path).st_mode & stat.S_ISUID:
        raise RuntimeError(f"the write with result={result} did not clear the set-user-ID bit")


def count_read_bytes(pid):
    return int(read_file(f"/proc/{pid}/io").split()[1])


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=20s", "-o", "busy_poll=0") as cluster:
        source_path = f"{cluster.work_directory}/source"
        create_object(source_path, 0, 0o755)
        create_object(f"{source_path}/program", 0, 0o4775, os.urandom(FILE_BYTES), USER_ID)
        if IS_CONTROL:
            modify_source(cluster, f"{source_path}/program")
        process = cluster.start_process(
            EPOCHFS, "import", source_path, "/project", *cluster.get_admin_options()
        )
        require_within(lambda: count_read_bytes(process.pid) > 4 * MIB, 30, "the copy", 0.001)
        process.send_signal(signal.SIGSTOP)
        if count_read_bytes(process.pid) > FILE_BYTES - 8 * MIB:
            raise RuntimeError("the import has already read the file")
        if not IS_CONTROL:
            modify_source(cluster, f"{source_path}/program")
        process.send_signal(signal.SIGCONT)
        print(f"import exited with status={process.wait(120)}")
        copy_path = cluster.get_path(0, "project/program")
        is_privileged = (
            os.path.exists(copy_path)
            and bool(os.stat(copy_path).st_mode & stat.S_ISUID)
            and read_file(copy_path).endswith(USER_DATA)
        )
        return {"has_set_id_user_data": False}, {"has_set_id_user_data": is_privileged}


run_reproducer(run_case)
