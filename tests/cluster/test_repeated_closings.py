"""Several ancestors are closed during one call, although the kernel restarts it only once."""

import subprocess

import pytest
from harness import TIMEOUT_SECONDS
from posix_support import make_user_command, needs_root

pytestmark = needs_root

# Repeats a call until its input ends, and prints the distinct results.
CALLER = """
import errno, os, select, sys

def run_call():
    try:
        eval(sys.argv[1])
    except OSError as error:
        return errno.errorcode[error.errno]
    return "OK"

print(run_call(), flush=True)
results = set()
while not select.select([sys.stdin], [], [], 0.001)[0]:
    results.add(run_call())
print(*results, run_call())
"""


def collect_results(working_directory, call, change_modes):
    command = make_user_command("/usr/bin/python3", "-Ic", CALLER, call)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, cwd=working_directory, **pipes) as caller:
        assert caller.stdout.readline() == "OK\n"
        change_modes()
        return set(caller.communicate(timeout=TIMEOUT_SECONDS)[0].split())


def create_tree(directory):
    """Returns the objects on the path of its file, from the top."""
    file_path = directory / "a/b/c/work/d/e/f/file"
    file_path.parent.mkdir(parents=True)
    file_path.touch()
    file_path.chmod(0o666)
    return [*reversed(file_path.parents[:7]), file_path]


@pytest.mark.parametrize(
    "call", ["open('d/e/f/file').close()", "os.stat('d/e/f/file')", "os.truncate('d/e/f/file', 0)"]
)
def test_a_call_from_beneath_the_closed_ancestors_succeeds(directories, call):
    paths = create_tree(directories[0])

    def change_modes():
        for mode in [0o700, 0o755] * 5:
            for path in paths:
                path.chmod(mode if path in paths[:3] else 0o777)

    assert collect_results(directories[1] / "a/b/c/work", call, change_modes) == {"OK"}


def test_a_call_through_a_reopened_ancestor_succeeds_or_is_denied(directories):
    paths = create_tree(directories[0])

    def change_modes():
        for mode in [0o755, 0o700] * 20:
            paths[0].chmod(mode)
            paths[-1].chmod(0o666)

    call = "open('a/b/c/work/d/e/f/file').close()"
    assert collect_results(directories[1], call, change_modes) - {"OK"} == {"EACCES"}
