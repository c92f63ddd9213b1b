"""On a restricted mount, reading a file of mode 0644 gives EACCES if its download is slow.

Trigger: some process on the restricted mount still has the file open with O_RDWR, from before
another mount changed the mode from 0666 to 0644. A user then opens the file with O_RDONLY and reads
it, over a link of 100 Mbit/s. There is no fault.

Expected: the user reads the whole file. The control first closes the O_RDWR descriptor.
"""

import os
import time

from support.cluster import start_cluster
from support.files import MIB, create_object, get_outcome, read_file, write_random_file
from support.processes import run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import USER_ID

FILE_COUNT = 3


def restrict_mount(cluster, name):
    cluster.stop_node(name)
    credential_path = cluster.directory / "credentials" / f"{name}.pem"
    credential_path.unlink()
    run_epochfs(
        *("credential", "issue", cluster.directory / "authority", f"--name={name}"),
        *("--role=client", f"--users={USER_ID}", f"--groups={USER_ID}"),
        f"--output={credential_path}",
    )
    cluster.start_node(name)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--bandwidth=100Mbit") as cluster:
        restrict_mount(cluster, "mount-1")
        user = cluster.start_user_process(USER_ID)
        outcomes = []
        for index in range(FILE_COUNT):
            writer_path, reader_path = (cluster.get_path(mount, f"{index}") for mount in (0, 1))
            create_object(writer_path, 0, 0o666, b"")
            write_random_file(writer_path, 12 * MIB)
            descriptor = user.run_call(os.open, reader_path, os.O_RDWR)
            if IS_CONTROL:
                user.run_call(os.close, descriptor)
                time.sleep(0.2)
            os.chmod(writer_path, 0o644)
            outcomes.append(user.run_call(get_outcome, read_file, reader_path))
        return ["ok"] * FILE_COUNT, outcomes


if __name__ == "__main__":
    run_reproducer(run_case)
