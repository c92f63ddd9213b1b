"""Runs each script of bugs.txt. Those of open bugs are expected to fail."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from posix_support import needs_root
from support.processes import RELEASED_BINARY
from support.runner import BUG_EXIT_STATUS

DIRECTORY = Path(__file__).resolve().parent
GUEST_KERNEL = os.environ.get("EPOCHFS_GUEST_KERNEL")  # See scripts/run_on_kernel.sh.


class BugReproduced(Exception):
    """The script ran its case, and the system misbehaved."""


def get_local_state(state):
    """Returns the state of a script on this kernel, or None if it does not run here."""
    is_for_guest = state.startswith(("guest", "linux-"))
    if GUEST_KERNEL is None:
        return None if is_for_guest else state
    return {"guest": "fixed", "linux-all": "open", f"linux-{GUEST_KERNEL}": "open"}.get(state)


def list_cases():
    cases = []
    for line in (DIRECTORY / "bugs.txt").read_text().splitlines():
        number, listed_state, *arguments = line.split()
        if number != "#" and (state := get_local_state(listed_state)):
            assert state in ("fixed", "open", "race"), line
            xfail = pytest.mark.xfail(
                raises=BugReproduced, strict=state == "open", reason=f"bug {number}"
            )
            marks = [] if state == "fixed" else [xfail]
            name = "".join([Path(arguments[0]).stem, *arguments[1:]])
            cases.append(pytest.param(arguments, marks=marks, id=f"bug{number:0>3}-{name}"))
    return cases


@needs_root
@pytest.mark.parametrize("arguments", list_cases())
def test_reproducer(arguments):
    source = (DIRECTORY / arguments[0]).read_text()
    if "RELEASED_BINARY" in source and not os.path.exists(RELEASED_BINARY):
        pytest.skip("needs scripts/build_releases.sh")
    module_paths = f"{DIRECTORY}:{DIRECTORY.parent / 'cluster'}"
    exit_status = subprocess.call(
        [sys.executable, DIRECTORY / arguments[0], *arguments[1:]],
        env={**os.environ, "PYTHONPATH": module_paths},
    )
    if exit_status == BUG_EXIT_STATUS:
        raise BugReproduced(arguments)
    assert exit_status == 0, "the script could not run its case"
