#!/usr/bin/env python3
"""Measures the failover of a shard that holds many lease ranges.

Sessions of the program lease_holders acquire the ranges, and then keep requesting leases while a
mount keeps committing. Each round kills the shard's leader, and reports the longest lease request
and the longest commit.
"""

import argparse
import os
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from comparison import REPOSITORY, run_command

# A round lasts until this long after the kill, or until the first commit after that.
ROUND_SECONDS = 4


def find_leader_pid(cluster: Path) -> int:
    events = [
        (int(line.partition("leading term=")[2].split()[0].strip(",:")), log.stem)
        for log in cluster.glob("log/server-*.log")
        for line in log.read_text().splitlines()
        if "leading term=" in line
    ]
    return int((cluster / "run" / f"{max(events)[1]}.pid").read_text())


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def get_resident_mib(pid: int) -> int:
    page_count = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE") >> 20


def measure_max_commit_seconds(epochfs: Path, mount: Path) -> float:
    end_time = time.monotonic() + ROUND_SECONDS
    max_seconds = 0.0
    while (start_time := time.monotonic()) < end_time:
        tempfile.mkdtemp(dir=mount)
        run_command(epochfs, "flush", mount)
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return max_seconds


def take_max_lease_seconds(holders: subprocess.Popen[str]) -> float:
    assert holders.stdin and holders.stdout
    print(file=holders.stdin, flush=True)
    return float(holders.stdout.readline())


def measure_rounds(arguments: argparse.Namespace, cluster: Path) -> None:
    command = [arguments.holders, cluster, f"--sessions={arguments.sessions}"]
    command += [f"--ranges={arguments.ranges}", *(["--shared"] if arguments.shared else [])]
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as holders:
        assert holders.stdout
        range_count = int(holders.stdout.readline())
        pid = find_leader_pid(cluster)
        print(
            f"range_count={range_count} leader_cpu_s={get_cpu_seconds(pid):.1f} "
            f"leader_memory_mib={get_resident_mib(pid)}",
            flush=True,
        )
        for _ in range(arguments.rounds):
            pid = find_leader_pid(cluster)
            take_max_lease_seconds(holders)
            with ThreadPoolExecutor(1) as pool:
                commit = pool.submit(
                    measure_max_commit_seconds, arguments.epochfs, cluster / "mnt" / "0"
                )
                time.sleep(0.5)
                os.kill(pid, signal.SIGKILL)
            print(
                f"max_lease_s={take_max_lease_seconds(holders):.2f} "
                f"max_commit_s={commit.result():.2f} load_average={os.getloadavg()[0]:.0f}",
                flush=True,
            )
            run_command(arguments.epochfs, "cluster", "up", cluster)
            time.sleep(arguments.pause)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--epochfs", type=Path, default=REPOSITORY / "build" / "epochfs")
    parser.add_argument("--holders", type=Path, default=REPOSITORY / "build" / "lease_holders")
    parser.add_argument("--ranges", type=int, default=20_000_000, help="of all sessions together")
    parser.add_argument("--sessions", type=int, default=600)
    parser.add_argument("--shared", action="store_true", help="all sessions hold the same ranges")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--pause", type=float, default=8, help="seconds between two rounds")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = Path(directory) / "cluster"
        try:
            run_command(arguments.epochfs, "cluster", "up", cluster, "--shards=1", "--mounts=1")
            measure_rounds(arguments, cluster)
        finally:
            run_command(arguments.epochfs, "cluster", "down", cluster, "--timeout=5s")


if __name__ == "__main__":
    main()
