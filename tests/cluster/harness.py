"""Drives real local clusters through the command line.

EPOCHFS_BINARY selects the program under test. The default is build/epochfs.
"""

import json
import os
import re
import select
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
EPOCHFS = Path(os.environ.get("EPOCHFS_BINARY", REPOSITORY / "build" / "epochfs")).resolve()
TIMEOUT_SECONDS = 300
IS_GUEST = "EPOCHFS_GUEST_KERNEL" in os.environ  # See scripts/run_on_kernel.sh.
CRASH_PATTERN = re.compile(r".*(check failed|Sanitizer|runtime error:|terminate called).*", re.I)


def run_epochfs(
    *arguments: object, check: bool = True, cwd: Path | None = None
) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [EPOCHFS, *map(str, arguments)],
        capture_output=True,
        text=True,
        timeout=TIMEOUT_SECONDS,
        cwd=cwd,
    )
    if check and result.returncode != 0:
        raise AssertionError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    return result


def read_thread_states(pid: int) -> set[str]:
    states = set()
    for task in os.listdir(f"/proc/{pid}/task"):
        with suppress(OSError), open(f"/proc/{pid}/task/{task}/stat") as file:
            states.add(file.read().rpartition(")")[2].split()[0])
    return states


def is_process_stopped(pid: int) -> bool:
    return read_thread_states(pid) <= {"T", "Z"}


def is_daemon_stopped(pid: int) -> bool:
    """A thread that waits in the kernel for its own mount stays in state D until SIGCONT.

    Once one thread has stopped, no other can return to user mode.
    """
    return read_thread_states(pid) - {"D", "Z"} == {"T"}


def wait_until(predicate: Callable[[], object], timeout_seconds: float = 120) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate} is still false after {timeout_seconds} s")
        time.sleep(0.02)


def list_mount_points(directory: Path) -> list[Path]:
    """Returns the mount points under `directory`, without accessing them."""
    lines = Path("/proc/self/mounts").read_text().splitlines()
    paths = [Path(line.split()[1].replace("\\040", " ")) for line in lines]
    return sorted(path for path in paths if path.is_relative_to(directory))


def reserve_dirty_pages(directory: Path) -> None:
    """In a guest, gives each mount under `directory` its whole share of the dirty pages.

    A new mount has none on those kernels, so a store can start a write-back and wait for it.
    """
    for line in Path("/proc/self/mountinfo").read_text().splitlines() if IS_GUEST else []:
        _, _, number, _, mount_path, *_ = line.split()
        for name in (number, f"{number}-fuseblk"):
            path = Path("/sys/class/bdi", name, "min_ratio")
            if Path(mount_path).is_relative_to(directory) and path.exists():
                path.write_text("1")


def find_block_device(mount_path: Path | str) -> str:
    """Returns the path of the device of a fuseblk mount, without accessing the mount."""
    number = subprocess.check_output(["findmnt", "-no", "MAJ:MIN", mount_path], text=True).strip()
    return f"/dev/{Path('/sys/dev/block', number).resolve().name}"


class Cluster:
    """A local cluster. Each keyword is an option of `cluster up`; `mount_options` is -o."""

    def __init__(self, directory: Path, **options: object) -> None:
        self.directory = directory
        self.mounts = [
            directory / "mnt" / str(i) for i in range(int(str(options.get("mounts", 2))))
        ]
        self.has_unchecked_fault = False
        self._arguments = [
            argument
            for name, value in options.items()
            for argument in ("-o" if name == "mount_options" else f"--{name}", value)
        ]

    def up(self) -> None:
        arguments = [] if (self.directory / "local.toml").exists() else self._arguments
        run_epochfs("cluster", "up", self.directory, *arguments)
        reserve_dirty_pages(self.directory)

    def down(self) -> None:
        run_epochfs("cluster", "down", self.directory)

    def partition(self, *names: str) -> None:
        self.has_unchecked_fault = True
        run_epochfs("cluster", "partition", self.directory, *names)

    def heal(self) -> None:
        run_epochfs("cluster", "heal", self.directory)

    def flush(self, mount_index: int) -> None:
        run_epochfs("flush", self.mounts[mount_index])

    def check_file_system(self, mount_index: int) -> None:
        run_epochfs("fsck", self.mounts[mount_index])
        self.has_unchecked_fault = False

    def end_faults(self) -> None:
        self.heal()
        for name in self.list_running_nodes():
            self.signal_node(name, signal.SIGCONT)
        self.up()

    def run_admin(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        config = f"--config={self.directory / 'cluster.toml'}"
        credential = f"--credential={self.directory / 'credentials' / 'admin.pem'}"
        return run_epochfs("admin", *arguments, config, credential, check=check)

    def restore_servers(self, plan_path: Path) -> None:
        """Makes the data directories of the stopped servers replace their original."""
        run_epochfs(
            *("restore", plan_path, *self.directory.glob("data/server-*"), "--replace"),
            f"--config={self.directory}/cluster.toml",
            f"--authority={self.directory}/authority",
        )

    def get_address(self, name: str) -> str:
        return str(self._get_cluster_status()["nodes"][name]["address"])

    def get_status(self, mount_index: int) -> Any:
        return json.loads(run_epochfs("status", self.mounts[mount_index], "--json").stdout)

    def get_uploaded_bytes(self, site_name: str = "site-0") -> int:
        return int(self._get_cluster_status()["sites"][site_name]["uploaded_bytes"])

    def list_running_nodes(self) -> list[str]:
        nodes = self._get_cluster_status()["nodes"]
        return [name for name, node in nodes.items() if node["running"]]

    def get_pid(self, name: str) -> int:
        return int((self.directory / "run" / f"{name}.pid").read_text())

    def signal_node(self, name: str, signal_number: int) -> None:
        self.has_unchecked_fault = True
        os.kill(self.get_pid(name), signal_number)

    def kill_node(self, name: str, signal_number: int = signal.SIGKILL) -> None:
        """Returns once the process has exited."""
        self.has_unchecked_fault = True
        with open(os.pidfd_open(self.get_pid(name))) as process:
            signal.pidfd_send_signal(process.fileno(), signal_number)
            if not select.select([process], [], [], TIMEOUT_SECONDS)[0]:
                raise TimeoutError(f"{name} is still running after signal {signal_number}")

    def delete_node_state(self, name: str) -> None:
        shutil.rmtree(self.directory / "data" / name)

    def list_crash_messages(self) -> list[str]:
        return [
            f"{log.name}: {match.group()}"
            for log in sorted(self.directory.glob("log/*.log"))
            for match in map(CRASH_PATTERN.match, log.read_text(errors="replace").splitlines())
            if match
        ]

    def _get_cluster_status(self) -> Any:
        return json.loads(run_epochfs("cluster", "status", self.directory, "--json").stdout)
