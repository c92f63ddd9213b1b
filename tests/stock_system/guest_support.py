"""Helpers for tests that change the whole machine. Only run_tests.sh runs them."""

import subprocess
from pathlib import Path

MOUNT_PATH = Path("/mnt/shared")
OTHER_MOUNT_PATH = Path("/mnt/other")
ADMIN_OPTIONS = "--config /root/cluster.toml --credential /root/setup/admin.pem"

assert Path("/opt/epochfs.deb").exists(), "run scripts/test_stock_system.sh instead"


def run_shell(script):
    command = ["bash", "-euo", "pipefail", "-c", script]
    result = subprocess.run(command, cwd="/root", stdout=subprocess.PIPE, text=True, timeout=300)
    if result.returncode != 0:
        subprocess.run(["journalctl", "--no-pager", "--lines=40"])
    assert result.returncode == 0, result.stdout
    return result.stdout.strip()
