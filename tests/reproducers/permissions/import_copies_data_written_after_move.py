"""An import publishes data that was written only after its file was moved into a 0700 directory.

Trigger: while a large 0644 file is being copied, its owner moves it into a 0700 directory and then
writes a secret near its end. SIGSTOP only makes the timing deterministic.
Expected: another user cannot read the secret from the copy, as at every time on the source.
Control: the move and the write precede the import.
"""

import os
import signal

from support.cluster import start_cluster
from support.files import MIB, create_object, read_file
from support.processes import EPOCHFS, require_within
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

FILE_BYTES = 128 * MIB
SECRET = b"secret"
SECRET_OFFSET = FILE_BYTES - len(SECRET)


def write_secret(path):
    private_path = f"{os.path.dirname(path)}/private/database"
    os.rename(path, private_path)
    with open(private_path, "r+b") as file:
        os.pwrite(file.fileno(), SECRET, SECRET_OFFSET)


def read_tail(path):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), len(SECRET), SECRET_OFFSET)


def count_read_bytes(pid):
    return int(read_file(f"/proc/{pid}/io").split()[1])


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--lease=20s", "-o", "busy_poll=0") as cluster:
        source_path = f"{cluster.directory}/source"
        create_object(source_path, USER_ID, 0o755)
        create_object(f"{source_path}/private", USER_ID, 0o700)
        create_object(f"{source_path}/database", USER_ID, 0o644, os.urandom(FILE_BYTES))
        if IS_CONTROL:
            write_secret(f"{source_path}/database")
        process = cluster.start_process(
            EPOCHFS, "import", source_path, "/project", *cluster.get_admin_options()
        )
        require_within(lambda: count_read_bytes(process.pid) > 4 * MIB, 30, "the copy", 0.001)
        process.send_signal(signal.SIGSTOP)
        if count_read_bytes(process.pid) > FILE_BYTES - 8 * MIB:
            raise RuntimeError("the import has already read the file")
        if not IS_CONTROL:
            write_secret(f"{source_path}/database")
        process.send_signal(signal.SIGCONT)
        print(f"import exited with status={process.wait(120)}")
        reader = cluster.start_user_process(OTHER_USER_ID)
        content = reader.run_call(read_tail, cluster.get_path(0, "project/database"))
        return {"is_secret_readable": False}, {"is_secret_readable": content == SECRET}


run_reproducer(run_case)
