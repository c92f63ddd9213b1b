"""Checks the times and the link count of the directory that all mounts change."""

from bisect import bisect_left
from itertools import pairwise

from promises.history import DirectoryChange, DirectoryStatus, Record, select_records
from promises.report import Report
from promises.running_maximum import RunningMaximum

LINK_COUNT_CHECK = "P2 a directory's link count includes each earlier change"
NEW_TIMES_CHECK = "P2 a directory's times include each earlier change"
STABLE_TIMES_CHECK = "P2 a directory's times do not change without a change"
EMPTY_LINK_COUNT = 2


class SubdirectoryCounts:
    """The number of subdirectories that one mount has created and not removed, over time."""

    def __init__(self, changes: list[DirectoryChange]) -> None:
        self._start_times = [change.start_ns for change in changes]
        self._counts = [0] + [change.subdirectory_count for change in changes]
        self._saved_prefix = RunningMaximum(
            (change.end_ns, prefix) for prefix, change in enumerate(changes, 1) if change.is_saved
        )

    def list_possible_counts(self, start_ns: int, end_ns: int) -> list[int]:
        last_prefix = bisect_left(self._start_times, end_ns)
        return self._counts[self._saved_prefix.get_before(start_ns) : last_prefix + 1]


def check_directory(records: list[Record], clock_error_ns: int, report: Report) -> None:
    changes = sorted(select_records(records, DirectoryChange), key=lambda r: r.start_ns)
    statuses = sorted(select_records(records, DirectoryStatus), key=lambda r: r.start_ns)
    check_link_counts(changes, statuses, clock_error_ns, report)
    check_new_times(changes, statuses, clock_error_ns, report)
    check_stable_times(changes, [s for s in statuses if s.is_saved], clock_error_ns, report)


def check_link_counts(
    changes: list[DirectoryChange],
    statuses: list[DirectoryStatus],
    clock_error_ns: int,
    report: Report,
) -> None:
    mounts = [
        SubdirectoryCounts([change for change in changes if change.mount_index == mount_index])
        for mount_index in {change.mount_index for change in changes}
    ]
    for status in statuses:
        interval = (status.start_ns - clock_error_ns, status.end_ns + clock_error_ns)
        counts = [mount.list_possible_counts(*interval) for mount in mounts]
        minimum = EMPTY_LINK_COUNT + sum(min(mount_counts) for mount_counts in counts)
        maximum = EMPTY_LINK_COUNT + sum(max(mount_counts) for mount_counts in counts)
        is_valid = minimum <= status.link_count <= maximum
        report.judge_case(LINK_COUNT_CHECK, is_valid, f"{minimum=} {maximum=} {status}")


def check_new_times(
    changes: list[DirectoryChange],
    statuses: list[DirectoryStatus],
    clock_error_ns: int,
    report: Report,
) -> None:
    """After a change, both times exceed all that were read before the change started."""
    change_start = RunningMaximum((c.end_ns, c.start_ns) for c in changes if c.is_saved)
    mtimes = RunningMaximum((s.end_ns, s.mtime_ns) for s in statuses if s.is_saved)
    ctimes = RunningMaximum((s.end_ns, s.ctime_ns) for s in statuses if s.is_saved)
    for status in statuses:
        before_ns = change_start.get_before(status.start_ns - clock_error_ns) - clock_error_ns
        old_mtime_ns, old_ctime_ns = mtimes.get_before(before_ns), ctimes.get_before(before_ns)
        if old_mtime_ns:
            is_valid = status.mtime_ns > old_mtime_ns and status.ctime_ns > old_ctime_ns
            subject = f"{old_mtime_ns=} {old_ctime_ns=} {status}"
            report.judge_case(NEW_TIMES_CHECK, is_valid, subject)


def check_stable_times(
    changes: list[DirectoryChange],
    statuses: list[DirectoryStatus],
    clock_error_ns: int,
    report: Report,
) -> None:
    """This is what tar requires."""
    change_end = RunningMaximum((change.start_ns, change.end_ns) for change in changes)
    for first, second in pairwise(statuses):
        end_ns = max(first.end_ns, second.end_ns) + clock_error_ns
        if change_end.get_before(end_ns) < first.start_ns - clock_error_ns:
            is_equal = (first.mtime_ns, first.ctime_ns) == (second.mtime_ns, second.ctime_ns)
            report.judge_case(STABLE_TIMES_CHECK, is_equal, f"{first} {second}")
