"""Runs one case in its own PID, mount and network namespaces, and reports its result."""

import os
import signal
import subprocess
import sys
import tempfile
import traceback
from dataclasses import dataclass
from pathlib import Path

from support.cluster import detach_mount, start_cluster

IS_CONTROL = "--control" in sys.argv
# Differs from the status of an uncaught exception.
BUG_EXIT_STATUS = 10
TIMEOUT_SECONDS = 400
NAMESPACE_VARIABLE = "EPOCHFS_REPRODUCER_IS_ISOLATED"
# On a shared disk, the duration of each commit would depend on the writes of other programs.
TMPFS_SCRIPT = 'mount -t tmpfs -o size=32g,mode=755 tmpfs "$TMPDIR" || exit'
INIT_SCRIPT = """
ip link set lo up && "$@"
exit_status=$?
for directory in ${EPOCHFS_LOG_COPY:+"$TMPDIR"/*/cluster/log}; do
  cp -rT "$directory" "$EPOCHFS_LOG_COPY"
done
exit $exit_status
"""


@dataclass
class Outcome:
    is_correct: bool
    summary: str


def make_outcome(is_correct, expected, actual):
    return Outcome(is_correct, f"expected: {expected}; got: {actual}")


def run_in_namespaces(needs_disk):
    """Runs the script again, below a shell that reaps orphans, and returns its exit status."""
    namespaces = ["--pid", "--kill-child", "--mount-proc", "--net"]
    init_script = INIT_SCRIPT if needs_disk else TMPFS_SCRIPT + INIT_SCRIPT
    with tempfile.TemporaryDirectory(prefix="") as directory:
        os.chmod(directory, 0o755)
        return subprocess.call(
            ["unshare", *namespaces, "bash", "-c", init_script, "init", sys.executable, *sys.argv],
            env={**os.environ, "TMPDIR": directory, NAMESPACE_VARIABLE: "1"},
            stdin=subprocess.DEVNULL,
            timeout=TIMEOUT_SECONDS + 60,
        )


def detach_inherited_mounts():
    """Copies of other clusters' mounts would delay the exit of their daemons."""
    for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
        if line.split()[2].endswith(".epochfs"):
            detach_mount(line.split()[1])


def raise_timeout(_signal_number, _frame):
    raise RuntimeError(f"the case exceeded timeout_seconds={TIMEOUT_SECONDS}")


def run_reproducer(run_case, needs_disk=False):
    """`run_case()` returns an Outcome, or the pair (expected, actual).

    `needs_disk` is for a bug that shows more rarely on a tmpfs, or not at all.
    """
    if NAMESPACE_VARIABLE not in os.environ:
        sys.exit(run_in_namespaces(needs_disk))
    detach_inherited_mounts()
    os.umask(0o022)
    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TIMEOUT_SECONDS)
    # os._exit does not wait for the threads that a hang has blocked.
    try:
        outcome = run_case()
    except Exception:
        traceback.print_exc()
        os._exit(1)
    if not isinstance(outcome, Outcome):
        expected, actual = outcome
        outcome = make_outcome(expected == actual, expected, actual)
    print(outcome.summary)
    os._exit(0 if outcome.is_correct else BUG_EXIT_STATUS)


def run_on_mounts(run_case, cluster_options=()):
    """Like run_reproducer. `run_case` receives the paths of two mounts with default options."""

    def run_with_cluster():
        with start_cluster("--servers=1", *cluster_options) as cluster:
            return run_case([cluster.get_path(0), cluster.get_path(1)])

    run_reproducer(run_with_cluster)
