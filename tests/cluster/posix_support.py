"""Assertions and callers that the tests of the kernel interface share."""

import json
import os
import re
import struct
import subprocess
from contextlib import contextmanager

import pytest
from harness import EPOCHFS, TIMEOUT_SECONDS, run_epochfs, wait_until

KERNEL_RELEASE = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
USER_ID = 4321
FILE_CAPABILITY = struct.pack("<5I", 0x02000001, 1 << 13, 0, 0, 0)  # cap_net_raw=ep

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@contextmanager
def expect_errno(error_number):
    with pytest.raises(OSError) as caught:
        yield
    assert caught.value.errno == error_number


def make_mount_command(cluster, path):
    """Returns the command for one more mount of `cluster`, whose state is beside `path`."""
    return [
        *(EPOCHFS, "mount", path, "--server", cluster.get_address("server-0")),
        *("--credential", cluster.directory / "credentials" / "admin.pem", "--metrics", "none"),
        *("--state-directory", path.with_name("state")),
    ]


def is_mount_ready(state_directory):
    """The daemon writes this file last in its start. The mount table lists the mount earlier."""
    path = state_directory / "mount-path"
    return path.exists() and path.stat().st_size > 0


@contextmanager
def add_mount(cluster, directory, options, prefix=()):
    """Yields one more mount of `cluster`. Its mount point and state are in `directory`."""
    path = directory / "mount"
    path.mkdir(parents=True)
    command = [*prefix, *make_mount_command(cluster, path), "--foreground", "-o", options]
    with subprocess.Popen(command) as daemon:
        try:
            wait_until(lambda: daemon.poll() is not None or is_mount_ready(directory / "state"))
            assert daemon.returncode is None
            yield path
        finally:
            daemon.terminate()
    assert daemon.returncode == 0


def get_mount_status(path):
    return json.loads(run_epochfs("status", path, "--json").stdout)


def make_user_command(*arguments):
    return ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups", *arguments]


def run_as_user(directory, command):
    """Runs a shell command as USER_ID, who need not have access to the ancestors of `directory`."""
    return subprocess.run(
        make_user_command("sh", "-c", command),
        cwd=directory,
        env={"PATH": os.defpath, "LC_ALL": "C"},
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
    )
