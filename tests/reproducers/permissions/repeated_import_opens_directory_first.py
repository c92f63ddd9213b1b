"""A repeated import makes a file readable that no state of its source has let anyone else read.

Trigger: no fault. The source has project/ (0700) with keys/key (0644), and is imported. Its owner
runs chmod 600 keys/key and then chmod 755 project, and adds other files. The import is repeated
while another user polls the copy of the key.
Expected: each read fails with EACCES, as it does on the source at every time.
With --control, the owner tightens the key before the first import.
"""

import os
import time

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID

NEW_FILE_COUNT = 64


def poll_file(path, stop_path):
    while not os.path.exists(stop_path):
        try:
            return f"read {read_file(path)}"
        except OSError:
            time.sleep(0.01)
    return "no read succeeds"


def run_case():
    with start_cluster(
        "--servers=1", "--shards=1", "--mounts=1", "--rtt=40ms", "--lease=20s", "-o", "busy_poll=0"
    ) as cluster:
        source_path = f"{cluster.directory}/source"
        create_object(source_path, USER_ID, 0o700)
        create_object(f"{source_path}/keys", USER_ID, 0o755)
        create_object(f"{source_path}/keys/key", USER_ID, 0o600 if IS_CONTROL else 0o644, b"secret")
        import_arguments = ["import", source_path, "/project", *cluster.get_admin_options()]
        run_epochfs(*import_arguments)
        key_path = f"{cluster.get_path(0)}/project/keys/key"
        reader = cluster.start_user_process(OTHER_USER_ID)
        if reader.run_call(read_file, key_path) != "EACCES":
            raise RuntimeError("the first import did not protect the key")

        os.chmod(f"{source_path}/keys/key", 0o600)
        os.chmod(source_path, 0o755)
        for index in range(NEW_FILE_COUNT):
            write_file(f"{source_path}/artifact-{index}", os.urandom(4 << 20))
        stop_path = f"{cluster.directory}/stop"
        reader.start_call(poll_file, key_path, stop_path)
        print(run_epochfs(*import_arguments).stdout.strip())
        write_file(stop_path, b"")
        return "no read succeeds", reader.get_result()


run_reproducer(run_case)
