"""A call whose request waits is checked against the state in which it takes effect."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack
from dataclasses import dataclass, replace
from pathlib import Path

import pytest
from conftest import run_cluster
from harness import TIMEOUT_SECONDS, is_daemon_stopped, wait_until
from posix_support import (
    USER_ID,
    make_user_command,
    needs_root,
)

pytestmark = needs_root

LEASE_SECONDS = 4
NO_CAPABILITIES_PREFIX = ("setpriv", "--bounding-set=-all", "--inh-caps=-all")
PROTECTED_LINKS_PATH = Path("/proc/sys/fs/protected_hardlinks")
HAS_PROTECTED_LINKS = os.geteuid() == 0 and int(PROTECTED_LINKS_PATH.read_text()) != 0


@dataclass
class Case:
    """`setup` and `change` are shell commands of root. The others are Python code of the user."""

    setup: str
    cached_paths: list[str]
    call: str
    change: str
    expected: str
    working_directory: str = "."
    # If set, the daemon answers the earlier requests, so that the call waits in this function.
    kernel_function: str = ""
    caller_prefix: tuple[str, ...] = tuple(make_user_command())
    opener_prefix: tuple[str, ...] | None = None  # Of a process that keeps the cached path open.


def make_ancestor_case(call, change, expected="EACCES", working_directory="."):
    cached_path = os.path.relpath("a/b/c", working_directory)
    change += "; mkdir a/b/c/new || mkdir closed/b/c/new; echo secret >$(echo */b/c)/key"
    setup = "mkdir -p a/b/c; mkdir -m 700 closed; chmod 777 a/b/c"
    return Case(setup, [cached_path], call, change, expected, working_directory)


def make_known_name_case(call="request_size('a/b/c/file')", expected="EACCES", **options):
    setup = f"mkdir -p a/b/c; chown {USER_ID + 1} a; install -m 666 /dev/null a/b/c/file"
    change = "chmod 700 a; echo secret >a/b/c/file"
    return Case(setup, ["a/b/c/file"], call, change, expected, **options)


def make_bind_case(path, *arguments):
    case = make_ancestor_case(f"bind_socket({path!r})", "chmod 700 a", *arguments)
    return replace(case, kernel_function="create_new_")


CASES = {
    "exchange_with_replaced_target": Case(
        setup="mkdir -m 777 a b; touch a/source b/target",
        cached_paths=["a/source", "b/target"],
        call="exchange_entries('a/source', 'b/target')",
        change="rm b/target; mkdir -m 700 b/target",
        expected="EACCES",
    ),
    "link_to_file_with_new_owner": Case(
        setup=f"mkdir -m 777 a; touch a/file; chown {USER_ID} a/file",
        cached_paths=["a/file"],
        call="os.link('a/file', 'a/link')",
        change="chown 0 a/file",
        expected="EPERM" if HAS_PROTECTED_LINKS else "None",
        kernel_function="fuse_link",
    ),
    "rmdir_of_moved_working_directory": Case(
        setup="mkdir -m 777 a; mkdir a/old; touch a/old/file",
        cached_paths=["../old"],
        call="(os.rmdir('../old'), os.listdir())",
        change="mv a/old a/moved; mkdir a/old",
        expected="(None, ['file'])",
        working_directory="a/old",
    ),
    "mknod_in_new_set_group_id_directory": Case(
        setup="mkdir -m 777 a",
        cached_paths=["a"],
        call="(os.mknod('a/file', 0o2755), oct(os.stat('a/file').st_mode))",
        change="chmod 2777 a",
        expected="(None, '0o100755')",
        kernel_function="create_new_",
    ),
    "open_beneath_closed_ancestor": make_ancestor_case("open('a/b/c/key').read()", "chmod 700 a"),
    "stat_beneath_closed_ancestor": make_ancestor_case("os.stat('a/b/c/key')", "chmod 700 a"),
    "listing_beneath_closed_ancestor": make_ancestor_case("os.listdir('a/b/c/new')", "chmod 700 a"),
    "mkdir_beneath_closed_ancestor": make_ancestor_case("os.mkdir('a/b/c/own')", "chmod 700 a"),
    "open_beneath_moved_ancestor": make_ancestor_case(
        "open('a/b/c/key').read()", "mv a/b closed", "ENOENT"
    ),
    "stat_of_known_name": make_known_name_case(),
    "stat_beneath_large_acl": replace(
        make_known_name_case(),
        setup=f"{make_known_name_case().setup}; setfacl -m $(seq -s, -f u:%g:x 100) a",
    ),
    "known_name_stat_of_open_file": make_known_name_case(opener_prefix=()),
    "known_name_fstat": make_known_name_case(
        "request_size(descriptor_path)", "7", opener_prefix=tuple(make_user_command())
    ),
    "known_name_stat_of_user_0": make_known_name_case(caller_prefix=NO_CAPABILITIES_PREFIX),
    "known_name_stat_of_root": make_known_name_case(expected="7", caller_prefix=()),
    "known_name_truncation": make_known_name_case("os.truncate('a/b/c/file', 0)"),
    "known_name_listxattr": make_known_name_case("os.listxattr('a/b/c/file')"),
    "bind_beneath_closed_ancestor": make_bind_case("a/b/c/socket"),
    "bind_from_beneath_closed_ancestor": make_bind_case("c/socket", "None", "a/b"),
    "mkdir_of_later_name": make_ancestor_case("os.mkdir('a/b/c/new')", "chmod 700 a"),
    "open_from_beneath_closed_ancestor": make_ancestor_case(
        "open('c/key').read()", "chmod 700 a", "secret", working_directory="a/b"
    ),
    "mkdir_from_beneath_closed_ancestor": make_ancestor_case(
        "os.mkdir('c/new')", "chmod 700 a", "EEXIST", working_directory="a/b"
    ),
}

CALLER = """
import ctypes, errno, os, socket, sys

def bind_socket(path):
    socket.socket(socket.AF_UNIX).bind(path)

def exchange_entries(source_path, target_path):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(-100, source_path.encode(), -100, target_path.encode(), 2) != 0:
        raise OSError(ctypes.get_errno(), source_path)

def request_size(path):
    libc, status = ctypes.CDLL(None, use_errno=True), (ctypes.c_uint64 * 32)()
    if libc.statx(-100, path.encode(), 0x2000, 0x200, status) != 0:  # With AT_STATX_FORCE_SYNC.
        raise OSError(ctypes.get_errno(), path)
    return status[5]

print(flush=True)
input()
for path in sys.argv[2:]:
    os.access(path, os.R_OK)
print(flush=True)
input()
try:
    print(eval(sys.argv[1]))
except OSError as error:
    print(errno.errorcode[error.errno])
"""


def start_caller(stack, directory, case):
    call = case.call
    if case.opener_prefix is not None:
        # Another process holds it, because each child of this one would close a copy.
        command = [*case.opener_prefix, "sh", "-c", f"exec 3<{case.cached_paths[0]}; echo; read _"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        opener = stack.enter_context(subprocess.Popen(command, cwd=directory, **pipes))
        assert opener.stdout.readline()
        call = call.replace("descriptor_path", f"'/proc/{opener.pid}/fd/3'")
    return subprocess.Popen(
        [*case.caller_prefix, "/usr/bin/python3", "-Ic", CALLER, call, *case.cached_paths],
        cwd=directory / case.working_directory,
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        umask=0o022,
    )


def start_waiting_calls(callers, names):
    """On an overloaded machine, the lease can lapse and a call then waits in an earlier request."""
    deadline = time.monotonic() + LEASE_SECONDS

    def is_waiting(name):
        stack = Path(f"/proc/{callers[name].pid}/stack").read_text()
        has_arrived = CASES[name].kernel_function in stack or time.monotonic() > deadline
        return "fuse_" in stack and has_arrived

    for name in names:
        print(file=callers[name].stdin, flush=True)
    wait_until(lambda: all(map(is_waiting, names)))


def run_shell_command(directory, command):
    directory.mkdir(exist_ok=True)
    subprocess.run(command, shell=True, cwd=directory, check=True, timeout=TIMEOUT_SECONDS)


@pytest.fixture(scope="module")
def outputs(tmp_path_factory):
    """Runs all cases together. Their daemon is paused until after the changes."""
    options = {"servers": 1, "edges": 0, "rtt": "2ms", "lease": f"{LEASE_SECONDS}s"}
    with (
        run_cluster(tmp_path_factory.mktemp("cluster"), **options) as cluster,
        ExitStack() as stack,
    ):
        for name, case in CASES.items():
            run_shell_command(cluster.mounts[0] / name, case.setup)
        callers = {
            name: start_caller(stack, cluster.mounts[1] / name, case)
            for name, case in CASES.items()
        }
        assert all(caller.stdout.readline() for caller in callers.values())
        for caller in callers.values():
            print(file=caller.stdin, flush=True)
        assert all(caller.stdout.readline() for caller in callers.values())
        cluster.partition("mount-1")
        start_waiting_calls(callers, [name for name in CASES if CASES[name].kernel_function])
        cluster.signal_node("mount-1", signal.SIGSTOP)
        try:
            wait_until(lambda: is_daemon_stopped(cluster.get_pid("mount-1")))
            start_waiting_calls(
                callers, [name for name in CASES if not CASES[name].kernel_function]
            )
            for name, case in CASES.items():
                run_shell_command(cluster.mounts[0] / name, case.change)
            cluster.flush(0)
        finally:
            cluster.signal_node("mount-1", signal.SIGCONT)
            cluster.heal()
        return {name: callers[name].communicate(timeout=TIMEOUT_SECONDS)[0] for name in CASES}


@pytest.mark.parametrize("name", CASES)
def test_a_waiting_call_follows_the_change(outputs, name):
    assert outputs[name].strip() == CASES[name].expected
