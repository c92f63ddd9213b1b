"""Checks that file locks exclude other mounts, and protect a counter."""

from promises.history import MIN_LEASE_NS, LockedIncrement, Record, RegisterRead, select_records
from promises.report import Report
from promises.running_maximum import RunningMaximum

EXCLUSION_CHECK = "locks: two mounts never hold an exclusive lock at once"
LOST_LOCK_CHECK = "locks: a process that lost its lock gets an error on further changes"


def format_counter_check(name: str) -> str:
    return f"locks: the counter {name} loses no saved increment"


def check_locks(records: list[Record], clock_error_ns: int, report: Report) -> None:
    increments = sorted(select_records(records, LockedIncrement), key=lambda i: i.start_ns)
    reads = select_records(records, RegisterRead)
    for name in {increment.name for increment in increments}:
        counter_increments = [increment for increment in increments if increment.name == name]
        check_exclusion(counter_increments, clock_error_ns, report)
        saved_increments = [increment for increment in counter_increments if not increment.error]
        check_counter(name, saved_increments, reads, clock_error_ns, report)


def check_exclusion(increments: list[LockedIncrement], clock_error_ns: int, report: Report) -> None:
    """A successful change proves that its process has held the lock since `start_ns`."""
    holders = [increment for increment in increments if increment.change_ns]
    latest_start = RunningMaximum((h.start_ns, h.start_ns) for h in holders)
    for increment in increments:
        end_ns = increment.change_ns or increment.end_ns
        is_overtaken = latest_start.get_before(end_ns - clock_error_ns) > (
            increment.start_ns + clock_error_ns
        )
        if is_overtaken and end_ns - increment.start_ns >= MIN_LEASE_NS:
            report.judge_case(LOST_LOCK_CHECK, not increment.change_ns, increment)
        elif increment.change_ns:
            report.judge_case(EXCLUSION_CHECK, not is_overtaken, increment)


def check_counter(
    name: str,
    increments: list[LockedIncrement],
    reads: list[RegisterRead],
    clock_error_ns: int,
    report: Report,
) -> None:
    """`increments` are the saved ones. One that failed may have advanced the counter or not."""
    written = RunningMaximum((i.change_ns, i.old_value + 1) for i in increments)
    seen_values = set()
    for increment in increments:
        minimum = written.get_before(increment.start_ns - clock_error_ns)
        is_valid = increment.old_value >= minimum and increment.old_value not in seen_values
        report.judge_case(format_counter_check(name), is_valid, f"{minimum=} {increment}")
        seen_values.add(increment.old_value)
    for audit in (read for read in reads if name in read.values):
        minimum = written.get_before(audit.start_ns - clock_error_ns)
        is_valid = audit.values[name] >= minimum
        report.judge_case(format_counter_check(name), is_valid, f"{minimum=} {audit}")
