"""The helper of umount(8) fails with EBUSY although the mount is busy only at its first attempt.

A process emulates the reference of the daemon's lookup. It ends during the helper's second flush.
--control starts that process outside the mount.
"""

import shutil
import subprocess

from harness import REPOSITORY
from support.cluster import start_cluster
from support.files import list_mount_points
from support.processes import EPOCHFS
from support.runner import IS_CONTROL, run_reproducer

WRAPPER_SCRIPT = """#!/bin/bash
if [[ $1 == flush ]] && ! mkdir "$0.flushed" 2>/dev/null; then
  kill {process_id}
  until grep -q zombie /proc/{process_id}/status; do sleep 0.01; done
fi
exec {binary_path} "$@"
"""


def run_case():
    with start_cluster("--servers=1", "--mounts=1", "--rtt=2ms") as cluster:
        mount_path = cluster.get_path(0)
        holder = subprocess.Popen(["sleep", "infinity"], cwd="/" if IS_CONTROL else mount_path)
        wrapper_path = cluster.work_directory / "package/bin/epochfs"
        wrapper_path.parent.mkdir(parents=True)
        wrapper_path.write_text(WRAPPER_SCRIPT.format(process_id=holder.pid, binary_path=EPOCHFS))
        wrapper_path.chmod(0o755)
        helper_path = shutil.copy(REPOSITORY / "packaging/umount.epochfs", wrapper_path.parent)
        exit_status = subprocess.call([helper_path, mount_path])
        holder.kill()
        holder.wait()
        return (0, []), (exit_status, list_mount_points(mount_path))


run_reproducer(run_case)
