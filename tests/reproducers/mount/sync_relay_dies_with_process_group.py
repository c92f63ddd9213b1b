"""SIGKILL to the process group of a finished `epochfs mount` silently removes the sync relay.

Trigger: `epochfs mount -o sync=relay` returns. Its former process group then gets SIGKILL, as at
the end of a CI step. The daemon has left that group and keeps serving.
Expected: the relay's ext4 file system still exists, because sync(2) reaches the daemon only through
it. The script does not call sync(2).
Control: no signal.
"""

import contextlib
import glob
import json
import os
import signal
import subprocess
import time

from support.cluster import start_cluster
from support.files import read_file
from support.processes import EPOCHFS, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def find_relay_device(daemon_pid):
    for child_pid in read_file(f"/proc/{daemon_pid}/task/{daemon_pid}/children").decode().split():
        for path in glob.glob(f"/proc/{child_pid}/fd/*"):
            if os.major(device := os.stat(path).st_dev) == 7:
                return os.path.basename(os.readlink(f"/sys/dev/block/7:{os.minor(device)}"))
    raise RuntimeError(f"no child of daemon_pid={daemon_pid} holds a file on a loop device")


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=2ms") as cluster:
        command_line = read_file(f"/proc/{cluster.pids['mount-0']}/cmdline").decode()
        arguments = command_line.rstrip("\0").split("\0")[1:]
        arguments.remove("--foreground")
        mount_path = f"{cluster.directory}/extra"
        os.mkdir(mount_path)
        arguments[arguments.index(cluster.get_path(0))] = mount_path
        arguments[arguments.index("--state-directory") + 1] = f"{cluster.directory}/data/extra"
        command = subprocess.Popen(
            [EPOCHFS, *arguments, "-o", "sync=relay"],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        if command.wait(60) != 0:
            raise RuntimeError(f"the mount command failed with status={command.returncode}")
        daemon_pid = json.loads(run_epochfs("status", mount_path, "--json").stdout)["daemon_pid"]
        try:
            relay_path = "/sys/fs/ext4/" + find_relay_device(daemon_pid)
            if not IS_CONTROL:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(command.pid, signal.SIGKILL)
            time.sleep(2)
            os.mkdir(mount_path + "/directory")
            return {"has_relay": True}, {"has_relay": os.path.exists(relay_path)}
        finally:
            os.kill(daemon_pid, signal.SIGTERM)
            time.sleep(2)


run_reproducer(run_case)
