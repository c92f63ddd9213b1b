"""SIGKILL to the process group of a finished `epochfs mount` silently removes the sync relay.

Trigger: `epochfs mount -o sync=relay` returns. Its former process group then gets SIGKILL, as at
the end of a CI step. The daemon has left that group and keeps serving.
Expected: a write-back of the relay's device, which is the last step of sync(2), still saves.
Control: no signal.
"""

import contextlib
import json
import os
import signal
import subprocess
import time

from harness import find_block_device
from support.cluster import start_cluster
from support.files import read_file
from support.processes import EPOCHFS, run_epochfs
from support.runner import IS_CONTROL, run_reproducer


def sync_relay_device(mount_path):
    device_path = find_block_device(mount_path)
    with open(device_path, "rb") as device:
        os.fsync(device)


def run_case():
    with start_cluster("--servers=1", "--edges=0", "--mounts=1", "--rtt=2ms") as cluster:
        command_line = read_file(f"/proc/{cluster.pids['mount-0']}/cmdline").decode()
        arguments = command_line.rstrip("\0").split("\0")[1:]
        arguments.remove("--foreground")
        mount_path = f"{cluster.directory}/extra"
        os.mkdir(mount_path)
        arguments[arguments.index(f"{cluster.directory}/mnt/0")] = mount_path
        arguments[arguments.index("--state-directory") + 1] = f"{cluster.directory}/data/extra"
        command = subprocess.Popen(
            [EPOCHFS, *arguments, "-o", "sync=relay,fold_time=1h"],
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        if command.wait(60) != 0:
            raise RuntimeError(f"the mount command failed with status={command.returncode}")
        daemon_pid = json.loads(run_epochfs("status", mount_path, "--json").stdout)["daemon_pid"]
        try:
            if not IS_CONTROL:
                with contextlib.suppress(ProcessLookupError):
                    os.killpg(command.pid, signal.SIGKILL)
            time.sleep(2)
            os.mkdir(mount_path + "/directory")
            sync_relay_device(mount_path)
            backlog = json.loads(run_epochfs("status", mount_path, "--json").stdout)["backlog"]
            return {"saved_sequence": backlog["accepted_sequence"]}, {
                "saved_sequence": backlog["saved_sequence"]
            }
        finally:
            os.kill(daemon_pid, signal.SIGTERM)
            time.sleep(2)


run_reproducer(run_case)
