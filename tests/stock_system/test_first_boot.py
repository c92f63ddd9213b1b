"""Follows docs/deployment.md on one machine. The tests run in order."""

import json
import mmap
import os
import re
from pathlib import Path

import pytest
from guest_support import ADMIN_OPTIONS, MOUNT_PATH, OTHER_MOUNT_PATH, run_shell

CLUSTER_FILE = """
name = "example"
servers = ["127.0.0.1:7400"]

[[site]]
name = "berlin"
edges = ["127.0.0.1:7401"]
"""


def test_units_start_a_cluster():
    Path("/root/cluster.toml").write_text(CLUSTER_FILE)
    states = run_shell(
        f"""
        {{
          epochfs init cluster.toml setup
          cp -rp setup/server-0 /etc/epochfs/server
          cp -rp setup/edge-berlin-0 /etc/epochfs/edge
          systemctl enable --now epochfs-server epochfs-edge
          epochfs admin status --wait 1min {ADMIN_OPTIONS}
          epochfs credential issue setup/authority --name builder --role client --root \\
              --output /etc/epochfs/client.pem
        }} >&2
        systemctl is-active epochfs-server epochfs-edge epochfs-mounts
        """
    )
    assert states.split() == ["active"] * 3


def test_documented_fstab_entry_mounts_at_the_first_access():
    manual = Path("/opt/docs/deployment.md").read_text()
    options = re.search(r"/mnt/shared +epochfs +(\S+)", manual)[1]
    with open("/etc/fstab", "a") as file:
        for path in (MOUNT_PATH, OTHER_MOUNT_PATH):
            path.mkdir()
            print(f"127.0.0.1:7400 {path} epochfs {options} 0 0", file=file)
    run_shell("systemctl daemon-reload && systemctl restart remote-fs.target")

    assert run_shell(f"echo text >{MOUNT_PATH}/file && cat {OTHER_MOUNT_PATH}/file") == "text"
    assert run_shell(f"findmnt -no FSTYPE {MOUNT_PATH}").split() == ["autofs", "fuseblk.epochfs"]


def test_program_built_on_one_mount_runs_on_another():
    (MOUNT_PATH / "main.c").write_text('#include <stdio.h>\nint main() { puts("built"); }\n')
    assert run_shell(f"make -sC {MOUNT_PATH} main && {OTHER_MOUNT_PATH}/main") == "built"


@pytest.mark.parametrize("command", ["sync", f"sync --file-system {MOUNT_PATH}"])
def test_sync_saves_a_mapped_store(command):
    status = json.loads(run_shell(f"ls {MOUNT_PATH} >&2; epochfs status --json {MOUNT_PATH}"))
    data = command.encode()
    descriptor = os.open(MOUNT_PATH / "mapped", os.O_RDWR | os.O_CREAT | os.O_TRUNC)
    os.ftruncate(descriptor, len(data))
    with mmap.mmap(descriptor, 0) as mapping:
        os.close(descriptor)
        mapping[:] = data
        run_shell(f"{command} && kill -KILL {status['daemon_pid']}")
    assert (OTHER_MOUNT_PATH / "mapped").read_bytes() == data

    run_shell("systemctl stop mnt-shared.mount")
    assert (MOUNT_PATH / "mapped").read_bytes() == data


def test_service_keeps_the_mount_busy_until_the_reboot():
    options = f"--working-directory={MOUNT_PATH} -p 'ExecStop=mkdir made-at-shutdown'"
    run_shell(f"systemd-run --unit=busy --service-type=exec {options} sleep 1d")
    assert run_shell("systemctl is-active busy") == "active"
    run_shell("systemctl disable epochfs-server")  # The next boot reaches no server.
