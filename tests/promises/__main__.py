"""Records histories on real mounts and checks them against the promises."""

import argparse
import sys
import time
from dataclasses import replace
from pathlib import Path

from harness import EPOCHFS

from promises.checker import REQUIRED_EVIDENCE, check_history
from promises.history import HistoryFile, read_history
from promises.layout import Workload
from promises.local_run import STOP_TIMEOUT_SECONDS, run_local_check
from promises.recorder import Recorder, audit_tree
from promises.topology import Topology


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="promises", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    local = commands.add_parser("local", help="record and check on a new local cluster")
    record = commands.add_parser("record", help="run the load on one existing mount")
    audit = commands.add_parser("audit", help="read all remaining trees, after the load")
    check = commands.add_parser("check", help="check the history files under a directory")
    for command in (local, record, audit, check):
        command.add_argument("directory", type=Path, help="holds the history")
    for command in (local, record):
        command.add_argument("--seconds", type=float, default=60)
        command.add_argument(
            "--omit",
            action="append",
            default=[],
            metavar="KIND",
            help="a save method, such as sync, or a kind of fault episode",
        )
    for command in (local, record, audit):
        command.add_argument("--seed", type=int, default=1)
    for command in (record, audit):
        command.add_argument("--root", type=Path, required=True, help="MOUNT_POINT/NEW_NAME")
        command.add_argument(
            "--mount-index", type=int, required=True, help="MOUNT_COUNT for the restricted mount"
        )
        command.add_argument("--mount-count", type=int, required=True)
    record.add_argument("--fills-space", action="store_true", help="for a small capacity")
    local.add_argument("--edges", type=int, default=3, help="edges per site")
    local.add_argument("--spares", type=int, default=0, help="nodes for membership changes")
    local.add_argument("--capacity", help="a small size, such as 48MiB, which the load fills")
    check.add_argument(
        "--clock-error-ms", type=float, default=0, help="bound on the offset between two hosts"
    )
    return parser.parse_args()


def record_mount(arguments: argparse.Namespace) -> list[str]:
    """Returns the failures."""
    workload = Workload(
        arguments.root, arguments.mount_index, arguments.mount_count, EPOCHFS, arguments.seed
    )
    if arguments.command == "audit":
        arguments.directory.mkdir(parents=True, exist_ok=True)
        path = arguments.directory / f"audit-{workload.mount_index}.jsonl"
        audit_tree(workload, HistoryFile(path))
        return []
    workload = replace(
        workload, fills_space=arguments.fills_space, omitted_kinds=tuple(arguments.omit)
    )
    recorder = Recorder(workload, arguments.directory)
    time.sleep(arguments.seconds)
    recorder.request_stop()
    return recorder.join_processes(STOP_TIMEOUT_SECONDS)


def run_command(arguments: argparse.Namespace) -> int:
    directory = arguments.directory.resolve()
    if arguments.command in ("record", "audit"):
        failures = record_mount(arguments)
        print("\n".join(failures), file=sys.stderr)
        return int(bool(failures))
    if arguments.command == "local":
        settings = (arguments.seed, arguments.seconds, arguments.capacity, tuple(arguments.omit))
        report = run_local_check(directory, Topology(arguments.edges, arguments.spares), *settings)
    else:
        report = check_history(read_history(directory), int(arguments.clock_error_ms * 1e6))
        report.require_evidence(REQUIRED_EVIDENCE)
    print(report.format_text())
    return int(bool(report.violations))


if __name__ == "__main__":
    sys.exit(run_command(parse_arguments()))
