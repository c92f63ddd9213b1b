"""A repeated import gives a user's directory to root with mode 0700, and leaves it so.

Trigger: no fault. A 0755 directory with an ACL is imported. In the source, its owner removes one
ACL entry, which grants nothing to anybody, and deletes a file. The import is repeated.
Expected: it succeeds, the copy has the source's owner and mode, and the owner can read its files.
Control: no file is deleted from the source.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "-o", "busy_poll=0") as cluster:
        source_path = f"{cluster.directory}/source"
        create_object(source_path, USER_ID, 0o755)
        create_object(f"{source_path}/build", USER_ID, 0o755)
        create_object(f"{source_path}/main.c", USER_ID, 0o644, b"code")
        create_object(f"{source_path}/build/main.o", USER_ID, 0o644, b"object")
        run_command("setfacl", "-m", f"u:{OTHER_USER_ID}:rwx", source_path)
        import_arguments = ["import", source_path, "/project", *cluster.get_admin_options()]
        run_epochfs(*import_arguments)

        run_command("setfacl", "-b", source_path)
        if not IS_CONTROL:
            os.unlink(f"{source_path}/build/main.o")
        result = run_epochfs(*import_arguments, check=False)
        print(result.stderr)
        status = os.stat(cluster.get_path(0, "project"))
        owner = cluster.start_user_process(USER_ID)
        content = owner.run_call(read_file, cluster.get_path(0, "project/main.c"))
        return (
            (0, USER_ID, "0o40755", b"code"),
            (result.returncode, status.st_uid, oct(status.st_mode), content),
        )


run_reproducer(run_case)
