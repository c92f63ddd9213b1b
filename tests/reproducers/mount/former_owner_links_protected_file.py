"""A former owner creates a hard link to root's set-user-ID file, despite fs.protected_hardlinks=1.

Trigger: sequential, no fault. User 1000 has an O_PATH descriptor of its 04700 file on mount 1.
Mount 0 gives the file to root and sets mode 04700. The user then links /proc/self/fd/N.
Expected: EPERM.
Control: mount 1 changes the owner and the mode.
"""

import errno
import os

from support.cluster import start_cluster
from support.files import read_file, write_file
from support.runner import IS_CONTROL, run_reproducer


def run_case():
    if int(read_file("/proc/sys/fs/protected_hardlinks")) != 1:
        raise RuntimeError("the case needs fs.protected_hardlinks=1")
    with start_cluster("--servers=1", "--edges=0", "--rtt=2ms") as cluster:
        os.mkdir(cluster.get_path(1, "home"))
        write_file(cluster.get_path(1, "file"), b"content")
        for name in ("home", "file"):
            os.chown(cluster.get_path(1, name), 1000, -1)
        os.chmod(cluster.get_path(1, "file"), 0o4700)
        directory = os.open(cluster.get_path(1, "home"), os.O_PATH)
        descriptor = os.open(cluster.get_path(1, "file"), os.O_PATH)
        changed_path = cluster.get_path(1 if IS_CONTROL else 0, "file")
        os.chown(changed_path, 0, -1)
        os.chmod(changed_path, 0o4700)
        os.seteuid(1000)
        try:
            os.link(f"/proc/self/fd/{descriptor}", "link", dst_dir_fd=directory)
            return "EPERM", "success"
        except OSError as error:
            return "EPERM", errno.errorcode[error.errno]
        finally:
            os.seteuid(0)
            os.close(descriptor)
            os.close(directory)


run_reproducer(run_case)
