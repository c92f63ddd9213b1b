"""Checks that file locks exclude other mounts, and protect a counter."""

from promises.history import MIN_LEASE_NS, LockedIncrement, Record, RegisterRead, select_records
from promises.report import Report
from promises.running_maximum import RunningMaximum

EXCLUSION_CHECK = "locks: two mounts never hold an exclusive lock at once"
SHARED_EXCLUSION_CHECK = "locks: a shared lock excludes an exclusive lock"
SHARED_OVERLAP_EVIDENCE = "locks: concurrent shared holders of one counter"
DISJOINT_OVERLAP_EVIDENCE = "locks: concurrent exclusive holders in one file"
LOST_LOCK_CHECK = "locks: a process that lost its lock gets an error on further changes"


def format_counter_check(name: str) -> str:
    return f"locks: the counter {name} loses no saved increment"


def check_locks(records: list[Record], clock_error_ns: int, report: Report) -> None:
    increments = sorted(select_records(records, LockedIncrement), key=lambda i: i.start_ns)
    reads = select_records(records, RegisterRead)
    for name in {increment.name for increment in increments}:
        file_increments = [increment for increment in increments if increment.name == name]
        exclusive = [increment for increment in file_increments if not increment.is_shared]
        report.evidence[DISJOINT_OVERLAP_EVIDENCE] += count_overlaps(exclusive, clock_error_ns)
        for index in {increment.counter_index for increment in file_increments}:
            counter_increments = [i for i in file_increments if i.counter_index == index]
            check_exclusion(counter_increments, clock_error_ns, report)
            saved_increments = [i for i in counter_increments if not i.error]
            # An audit reads only the first counter of each file.
            audits = reads if index == 0 else []
            check_counter(name, saved_increments, audits, clock_error_ns, report)


def find_overtaken(
    increments: list[LockedIncrement], successors: list[LockedIncrement], clock_error_ns: int
) -> set[LockedIncrement]:
    """Returns the `increments` during which one of `successors` acquired its lock."""
    latest_start = RunningMaximum((s.start_ns, s.start_ns) for s in successors if s.change_ns)
    return {
        increment
        for increment in increments
        if latest_start.get_before((increment.change_ns or increment.end_ns) - clock_error_ns)
        > increment.start_ns + clock_error_ns
    }


def count_overlaps(increments: list[LockedIncrement], clock_error_ns: int) -> int:
    overtaken = find_overtaken(increments, increments, clock_error_ns)
    return len({(i.mount_index, i.start_ns) for i in overtaken if i.change_ns})


def check_exclusion(increments: list[LockedIncrement], clock_error_ns: int, report: Report) -> None:
    """A successful change proves that its process has held the lock since `start_ns`."""
    shared = [increment for increment in increments if increment.is_shared]
    exclusive = [increment for increment in increments if not increment.is_shared]
    overtaken = find_overtaken(exclusive, increments, clock_error_ns)
    overtaken |= find_overtaken(shared, exclusive, clock_error_ns)
    report.evidence[SHARED_OVERLAP_EVIDENCE] += count_overlaps(shared, clock_error_ns)
    for increment in increments:
        end_ns = increment.change_ns or increment.end_ns
        is_overtaken = increment in overtaken
        if is_overtaken and end_ns - increment.start_ns >= MIN_LEASE_NS:
            report.judge_case(LOST_LOCK_CHECK, not increment.change_ns, increment)
        elif increment.change_ns:
            check = SHARED_EXCLUSION_CHECK if increment.is_shared else EXCLUSION_CHECK
            report.judge_case(check, not is_overtaken, increment)


def check_counter(
    name: str,
    increments: list[LockedIncrement],
    reads: list[RegisterRead],
    clock_error_ns: int,
    report: Report,
) -> None:
    """`increments` are the saved ones. One that failed may have advanced the counter or not."""
    written = RunningMaximum((i.change_ns, i.old_value + 1) for i in increments if not i.is_shared)
    seen_values = set()
    for increment in increments:
        minimum = written.get_before(increment.start_ns - clock_error_ns)
        is_repeated = not increment.is_shared and increment.old_value in seen_values
        is_valid = increment.old_value >= minimum and not is_repeated
        report.judge_case(format_counter_check(name), is_valid, f"{minimum=} {increment}")
        if not increment.is_shared:
            seen_values.add(increment.old_value)
    for audit in (read for read in reads if name in read.values):
        minimum = written.get_before(audit.start_ns - clock_error_ns)
        is_valid = audit.values[name] >= minimum
        report.judge_case(format_counter_check(name), is_valid, f"{minimum=} {audit}")
