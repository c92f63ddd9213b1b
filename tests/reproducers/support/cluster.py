"""A temporary cluster whose nodes can be stopped and started one by one."""

import contextlib
import json
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
import traceback
from pathlib import Path

from harness import reserve_dirty_pages
from support.files import list_mount_points
from support.processes import (
    EPOCHFS,
    is_process_running,
    read_command_line,
    require_within,
    run_command,
    run_with_timeout,
    wait_until,
)
from support.user_process import UserProcess


def detach_mount(path, *options):
    run_with_timeout(
        ["umount", "--internal-only", "--no-canonicalize", "--no-mtab", "--lazy", *options, path],
        30,
    )


class Cluster:
    """The nodes of `epochfs cluster up`, and further processes that are killed with them."""

    def __init__(self, binary=EPOCHFS):
        self.binary = binary
        self.work_directory = Path(tempfile.mkdtemp(prefix="")).resolve()
        self.work_directory.chmod(0o755)
        self.directory = self.work_directory / "cluster"
        self.pids = {}
        self.command_lines = {}
        self.processes = []
        self.caller_ids = []
        self.cleanups = contextlib.ExitStack()

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        self.cleanups.close()
        os.chdir("/")
        for pid in [*self.caller_ids, *self.pids.values()]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        for process in self.processes:
            process.kill()
        wait_until(lambda: not any(map(is_process_running, self.pids.values())), 10)
        for path in reversed(list_mount_points(self.work_directory)):
            detach_mount(path, "--force")  # Ends the calls that a hang has left waiting.

    def get_mount_path(self, index):
        return self.directory / "mnt" / str(index)

    def get_path(self, mount_index, name=""):
        return f"{self.get_mount_path(mount_index)}/{name}".rstrip("/")

    def get_data_path(self, name):
        return self.directory / "data" / name

    def get_command_prefix(self, name):
        """Returns the words that make a command run on the machine of node `name`."""
        return []

    def read_log(self, name):
        return (self.directory / "log" / f"{name}.log").read_text(errors="replace")

    def count_sessions(self, index):
        return self.read_log(f"mount-{index}").count("opened session_id=")

    def count_locks(self, outcome):
        """Counts the locks of ended sessions whose `outcome` was "lost" or "reclaimed"."""
        logs = "".join(map(self.read_log, self.list_nodes("mount")))
        return sum(map(int, re.findall(rf"{outcome} (\d+) file locks", logs)))

    def list_nodes(self, role):
        return sorted(name for name in self.command_lines if name.startswith(role))

    def list_server_addresses(self):
        return tomllib.loads((self.directory / "cluster.toml").read_text())["servers"]

    def run_cluster_command(self, command, *arguments):
        return run_command(self.binary, "cluster", command, self.directory, *arguments)

    def get_address(self, name):
        return json.loads(self.run_cluster_command("status", "--json").stdout)["nodes"][name][
            "address"
        ]

    def partition_nodes(self, *names):
        self.run_cluster_command("partition", *names)

    def heal_partitions(self):
        self.run_cluster_command("heal")

    def start_nodes(self, *options):
        self.run_cluster_command("up", *options)
        reserve_dirty_pages(self.directory)
        for path in self.directory.glob("run/*.pid"):
            pid = int(path.read_text().split()[0])
            if is_process_running(pid):
                self.pids[path.stem] = pid
                self.command_lines[path.stem] = read_command_line(pid)

    def stop_nodes(self):
        self.run_cluster_command("down")
        self.pids.clear()

    def send_signal(self, name, signal_number):
        if is_process_running(self.pids[name]):
            os.kill(self.pids[name], signal_number)

    def kill_node(self, name, signal_number=signal.SIGKILL):
        self.send_signal(name, signal_number)
        require_within(
            lambda: not is_process_running(self.pids[name]), 90, f"the exit of {name}", 0.01
        )

    def stop_node(self, name, signal_number=signal.SIGTERM):
        """Like kill_node, but also detaches a mount."""
        self.kill_node(name, signal_number)
        del self.pids[name]
        if name.startswith("mount-"):
            detach_mount(self.get_mount_path(name.removeprefix("mount-")))

    def start_node(self, name, binary=None):
        command_line = self.command_lines[name]
        command_line[0] = binary or command_line[0]
        process = self.start_logged_process(name, *command_line, start_new_session=True)
        self.pids[name] = process.pid
        (self.directory / "run" / f"{name}.pid").write_text(f"{process.pid}\n")
        if name.startswith("mount-"):
            path = self.get_mount_path(name.removeprefix("mount-"))
            require_within(lambda: list_mount_points(path), 70, f"the mount of {name}")
        return process

    def restart_node(self, name, binary=None):
        self.stop_node(name)
        self.start_node(name, binary)

    def upgrade_servers_and_edges(self):
        """Follows "Upgrade" in docs/operations.md up to the mounts."""
        for name in self.list_nodes("server"):
            self.restart_node(name, EPOCHFS)
            self.wait_until_healthy()
        for name in self.list_nodes("edge"):
            self.restart_node(name, EPOCHFS)
            time.sleep(1)

    def restore_servers(self, *names):
        """Makes the data directories of the stopped servers `names` replace their original."""
        run_command(
            *(EPOCHFS, "restore", self.work_directory / "restore.plan", "--replace"),
            *map(self.get_data_path, names),
            f"--config={self.directory}/cluster.toml",
            f"--authority={self.directory}/authority",
        )

    def run_mount_command(self, command, index, *arguments):
        name = f"mount-{index}"
        program = self.command_lines[name][: len(self.get_command_prefix(name)) + 1]
        return run_command(*program, command, self.get_mount_path(index), *arguments)

    def get_status(self, index):
        return json.loads(self.run_mount_command("status", index, "--json").stdout)

    def flush_mount(self, index):
        self.run_mount_command("flush", index)

    def get_admin_options(self, name="admin"):
        return [
            "--config",
            f"{self.directory}/cluster.toml",
            "--credential",
            f"{self.directory}/credentials/{name}.pem",
        ]

    def run_admin(self, *arguments, **options):
        return run_command(
            *self.get_command_prefix("admin"),
            EPOCHFS,
            "admin",
            *arguments,
            *self.get_admin_options(),
            **options,
        )

    def get_admin_status(self, *options, check=False):
        return json.loads(self.run_admin("status", "--json", *options, check=check).stdout or "{}")

    def is_healthy(self):
        shards = self.get_admin_status().get("shards")
        return bool(shards) and all(
            shard["state"] == "healthy" and set(shard["healthy_servers"]) == set(shard["servers"])
            for shard in shards
        )

    def wait_until_healthy(self, timeout=60):
        time.sleep(2.5)  # The leader of shard 0 probes the servers once a second.
        require_within(self.is_healthy, timeout, "healthy shards", 0.3)

    def start_process(self, *command, **options):
        self.processes.append(subprocess.Popen(list(map(str, command)), **options))
        return self.processes[-1]

    def start_logged_process(self, name, *command, **options):
        with open(self.directory / "log" / f"{name}.log", "a") as log:
            return self.start_process(*command, **{"stdout": log, "stderr": log, **options})

    def start_python(self, name, source, *arguments, **options):
        return self.start_logged_process(name, sys.executable, "-uc", source, *arguments, **options)

    def start_shell(self, script):
        output_file = tempfile.TemporaryFile("w+")
        process = self.start_process("bash", "-c", script, stdout=output_file, stderr=output_file)
        process.output_file = output_file
        return process

    @staticmethod
    def get_output(process, timeout_seconds):
        """Returns the output of a process from start_shell."""
        try:
            process.wait(timeout_seconds)
        except subprocess.TimeoutExpired:
            return f"no result after {timeout_seconds} s"
        process.output_file.seek(0)
        return process.output_file.read().strip()

    def run_shell(self, script, timeout_seconds):
        return self.get_output(self.start_shell(script), timeout_seconds)

    def start_user_process(self, user_id, group_ids=()):
        process = UserProcess(user_id, group_ids)
        self.caller_ids.append(process.pid)
        return process

    def start_caller(self, function, *arguments):
        """Runs `function` in a child process, whose exit code is its result."""
        process_id = os.fork()
        if process_id == 0:
            try:
                os._exit(function(*arguments) or 0)
            except BaseException:
                traceback.print_exc()
                os._exit(255)
        self.caller_ids.append(process_id)
        return process_id

    def wait_for_caller(self, process_id, timeout_seconds):
        """Returns the exit code of the caller, or None if it is still running after the timeout."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            finished_id, status = os.waitpid(process_id, os.WNOHANG)
            if finished_id:
                self.caller_ids.remove(process_id)
                return os.waitstatus_to_exitcode(status)
            if time.monotonic() >= deadline:
                return None
            time.sleep(0.002)


@contextlib.contextmanager
def start_cluster(*options, binary=EPOCHFS):
    """`options` are those of `epochfs cluster up`."""
    with Cluster(binary) as cluster:
        cluster.start_nodes(*options)
        yield cluster
