"""Starts the file system of a variant. Each function yields it empty, and stops it afterwards."""

import json
import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from comparison import run_command

Metrics = dict[str, float]


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class FileSystem:
    """The local disk. All of its mounts are one directory."""

    def __init__(self, mounts: list[Path]) -> None:
        self.mounts = mounts

    def flush_mount(self, mount: Path) -> None:
        run_command("sync", "--file-system", mount)

    def read_counters(self, mount: Path) -> Metrics:
        """Returns values that never decrease."""
        return {}

    def check_consistency(self) -> None:
        pass


class Cluster(FileSystem):
    """Has the layout of `epochfs cluster up`."""

    def __init__(self, directory: Path, mount_count: int, epochfs: Path) -> None:
        super().__init__([directory / "mnt" / str(index) for index in range(mount_count)])
        self.directory = directory
        self.epochfs = epochfs

    def run_epochfs(self, *arguments: object) -> str:
        return run_command(self.epochfs, *arguments)

    def flush_mount(self, mount: Path) -> None:
        self.run_epochfs("flush", mount)

    def read_counters(self, mount: Path) -> Metrics:
        pids = {path.stem: int(path.read_text()) for path in self.directory.glob("run/*.pid")}
        node_pids = [pid for name, pid in pids.items() if name.startswith(("server", "edge"))]
        mount_pid = pids[f"mount-{mount.name}"]
        peak_kib = Path(f"/proc/{mount_pid}/status").read_text().split("VmHWM:")[1].split()[0]
        uploaded_bytes, downloaded_bytes = self.read_link_bytes()
        status = json.loads(self.run_epochfs("status", mount, "--json"))
        counters = {
            "mount CPU, s": read_cpu_seconds(mount_pid),
            "server and edge CPU, s": sum(map(read_cpu_seconds, node_pids)),
            "growth of peak RSS, MiB": int(peak_kib) / 1024,
            "uploaded, MB": uploaded_bytes / 1e6,
            "downloaded, MB": downloaded_bytes / 1e6,
            "lease requests": status["leases"]["request_count"],
        }
        if "prefetch" in status:
            counters["waiting, s"] = status["prefetch"]["wait_duration_ms"] / 1000
        return counters

    def read_link_bytes(self) -> tuple[int, int]:
        status = self.run_epochfs("cluster", "status", self.directory, "--json")
        site = json.loads(status)["sites"]["site-0"]
        return site["uploaded_bytes"], site["downloaded_bytes"]

    def check_consistency(self) -> None:
        self.run_epochfs("fsck", self.mounts[0])


@contextmanager
def start_disk(directory: Path, mount_count: int) -> Iterator[FileSystem]:
    yield FileSystem([directory] * mount_count)


@contextmanager
def start_floor(directory: Path, mount_count: int, program: Path) -> Iterator[FileSystem]:
    # Like a mount's daemon it gets its own session, by which the scheduler groups processes.
    floor = subprocess.Popen([program, directory], stdout=subprocess.PIPE, start_new_session=True)
    with floor:
        try:
            if floor.stdout is None or floor.stdout.readline() != b"mounted\n":
                sys.exit(f"{program} did not mount {directory}")
            yield FileSystem([directory] * mount_count)
        finally:
            floor.terminate()
            floor.communicate()


@contextmanager
def start_cluster(
    directory: Path, mount_count: int, epochfs: Path, options: list[str]
) -> Iterator[FileSystem]:
    # A local cluster would divide the free space among its mounts. This is a real mount's default.
    options = ["-o", "disk_cache=8GiB", *options]
    run_command(epochfs, "cluster", "up", directory, "--mounts", mount_count, *options)
    try:
        yield Cluster(directory, mount_count, epochfs)
    finally:
        run_command(epochfs, "cluster", "down", directory)
