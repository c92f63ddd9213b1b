"""Continues test_first_boot.py after a reboot, at which no server runs. The tests run in order."""

import pytest
from guest_support import ADMIN_OPTIONS, MOUNT_PATH, run_shell


def test_access_without_a_server_fails_instead_of_using_the_local_directory():
    with pytest.raises(OSError):
        (MOUNT_PATH / "local").mkdir()


def test_mounts_have_closed_their_sessions_at_the_shutdown():
    run_shell("systemctl start epochfs-server")
    assert "berlin" not in run_shell(f"epochfs admin sessions {ADMIN_OPTIONS}")


def test_next_access_mounts_and_finds_the_last_change_before_the_shutdown():
    print(run_shell("journalctl --no-pager --unit=busy --unit='mnt-*' --unit=epochfs-mounts"))
    assert "made-at-shutdown" in run_shell(f"ls {MOUNT_PATH}")
    run_shell(f"epochfs fsck {MOUNT_PATH}")
