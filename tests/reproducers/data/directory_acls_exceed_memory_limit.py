"""Directories with large ACLs take the daemon far above memory_limit.

Trigger: one process creates directories that inherit a default ACL with 500 named users.
Expected: the daemon's peak resident size stays within memory_limit.
Control: it creates regular files, which inherit the same ACL.
"""

import os
import subprocess

from support.cluster import start_cluster
from support.processes import read_status_field
from support.runner import IS_CONTROL, make_outcome, run_reproducer

LIMIT_MIB = 96
USER_COUNT = 500
OBJECT_COUNT = 16_000


def run_case():
    options = ("--servers=1", "--mounts=1", "--rtt=2ms", "-o", f"memory_limit={LIMIT_MIB}MiB")
    with start_cluster(*options) as cluster:
        entries = ",".join(f"u:{1000 + index}:rx" for index in range(USER_COUNT))
        subprocess.run(["setfacl", "-dm", entries, cluster.get_path(0)], check=True)
        create_object = os.mknod if IS_CONTROL else os.mkdir
        for index in range(OBJECT_COUNT):
            create_object(cluster.get_path(0, str(index)))
        peak_mib = read_status_field(cluster.pids["mount-0"], "VmHWM") // 1024
        return make_outcome(peak_mib <= LIMIT_MIB, f"at most {LIMIT_MIB} MiB", f"{peak_mib} MiB")


run_reproducer(run_case)
