"""A resumed mount hangs while one of three edges is down, because its recovery never asks a
restarted edge again.

Trigger: edge 0 is silent. While mount 0 is paused past its lease, edge 1 restarts with its disk.
The mount resumes.
Expected: both mounts can `stat` the file that mount 0 saved, within 10 s each.
Control: edge 1 does not restart. `--restart-server` restarts the coordinator after the resumption,
which repeats the question and passes.
"""
import os
import signal
import sys
import time

from support.cluster import start_cluster
from support.processes import run_epochfs
from support.runner import IS_CONTROL, Outcome, run_reproducer

TIMEOUT_SECONDS = 10


def restart_node(cluster, node):
    process_id = cluster.pids[node]
    with open(f"/proc/{process_id}/cmdline") as command_file:
        command = command_file.read().split("\0")[:-1]
    os.kill(process_id, signal.SIGKILL)
    time.sleep(0.5)
    cluster.start_caller(execute_node, command, f"{cluster.directory}/log/{node}.log")


def execute_node(command, log_path):
    os.dup2(os.open(log_path, os.O_WRONLY | os.O_APPEND), 2)
    os.execv(command[0], command)


def check_size(path):
    return int(os.stat(path).st_size != 5)


def run_case():
    with start_cluster("--servers=1", "--sites=2", "--lease=2s") as cluster:
        with open(cluster.get_path(0, "file"), "wb") as output_file:
            output_file.write(b"saved")
        run_epochfs("cluster", "partition", cluster.directory, "edge-0")
        os.kill(cluster.pids["mount-0"], signal.SIGSTOP)
        if not IS_CONTROL:
            restart_node(cluster, "edge-1")
        time.sleep(5)
        os.kill(cluster.pids["mount-0"], signal.SIGCONT)
        if "--restart-server" in sys.argv:
            time.sleep(3)
            restart_node(cluster, "server-0")
        exit_codes = [
            cluster.wait_for_caller(
                cluster.start_caller(check_size, cluster.get_path(index, "file")), TIMEOUT_SECONDS
            )
            for index in range(2)
        ]
    return Outcome(
        not (exit_codes != [0, 0]),
        f"expected exit_codes=[0, 0]; got {exit_codes=}, where None is a blocked call",
    )


run_reproducer(run_case)
