"""A repeated import permanently locks a group out of a directory that it could always read.

Trigger: between two imports, a 0770 source directory gets an ACL entry for one more user, and one
file beneath it is deleted. With --control no file is deleted.
Expected: a member of the group, whom the source and the first copy both admit, still reads the
copy.
"""

import os

from support.cluster import start_cluster
from support.files import create_object, read_file, write_file
from support.processes import run_command, run_epochfs
from support.runner import IS_CONTROL, run_reproducer
from support.user_process import OTHER_USER_ID, USER_ID


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        source_path = f"{cluster.work_directory}/source"
        create_object(source_path, USER_ID, 0o770, group_id=OTHER_USER_ID)
        for name in ("file", "temporary"):
            write_file(f"{source_path}/{name}", b"data")
        arguments = ["import", source_path, "/project", *cluster.get_admin_options()]
        run_epochfs(*arguments)
        run_command("setfacl", "-m", "u:61009:rx", source_path)
        if not IS_CONTROL:
            os.unlink(f"{source_path}/temporary")
        print(run_epochfs(*arguments, check=False).stderr)
        member = cluster.start_user_process(OTHER_USER_ID)
        return b"data", member.run_call(read_file, cluster.get_path(0, "project/file"))


run_reproducer(run_case)
