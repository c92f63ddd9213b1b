"""While a lost lock is open, an unrelated process gets EIO if its session leader exits.

Trigger: the leader exits while its child creates and removes a directory. Both have started before
the holder of the lock.
Expected: other processes continue (docs/processes.md#lost-locks).
Control: no lock is lost.
"""

import os
import signal
import time

from support.files import get_outcome
from support.lost_locks import lose_lock, start_lock_cluster
from support.processes import require_within
from support.runner import run_reproducer

SESSION_COUNT = 40
# The kernel records the start of a process in ticks of 10 ms.
START_INTERVAL_SECONDS = 0.03


def repeat_changes(path, signal_path):
    signal.sigwait([signal.SIGUSR1])
    outcomes = set()
    while not signal_path.with_suffix(".stop").exists():
        outcomes.add(get_outcome(os.rmdir if os.path.exists(path) else os.mkdir, path))
        signal_path.with_suffix(".running").touch()
    signal_path.with_suffix(".outcome").symlink_to(",".join(sorted(outcomes)))


def lead_session(cluster, signal_path):
    os.setsid()
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
    if os.fork() == 0:
        return repeat_changes(cluster.get_path(0, signal_path.name), signal_path)
    signal_path.with_suffix(".started").touch()
    time.sleep(600)


def get_child_outcome(cluster, leader_id, signal_path):
    os.killpg(leader_id, signal.SIGUSR1)
    require_within(signal_path.with_suffix(".running").exists, interval_seconds=0.003)
    os.kill(leader_id, signal.SIGKILL)
    os.waitpid(leader_id, 0)  # The leader must vanish from /proc at once.
    cluster.caller_ids.remove(leader_id)
    signal_path.with_suffix(".stop").touch()
    require_within(signal_path.with_suffix(".outcome").is_symlink, interval_seconds=0.003)
    return os.readlink(signal_path.with_suffix(".outcome"))


def run_case():
    with start_lock_cluster() as cluster:
        paths = [cluster.work_directory / f"session-{index}" for index in range(SESSION_COUNT)]
        leader_ids = [cluster.start_caller(lead_session, cluster, path) for path in paths]
        require_within(lambda: all(path.with_suffix(".started").exists() for path in paths))
        time.sleep(START_INTERVAL_SECONDS)
        lose_lock(cluster)
        return {"ok"}, {get_child_outcome(cluster, *pair) for pair in zip(leader_ids, paths)}


run_reproducer(run_case)
