"""Checks that the times of the file that all mounts change form a linearizable register."""

import math
from bisect import bisect_right

from promises.history import FileTimes, Record, select_records
from promises.report import Report

WHOLE_TIMES_CHECK = "P2 a file's times are those of one utimensat"
LATEST_TIMES_CHECK = "P4 a file's times include each change that had returned or was read"


def check_file_times(records: list[Record], clock_error_ns: int, report: Report) -> None:
    calls = sorted(select_records(records, FileTimes), key=lambda call: call.start_ns)
    # The file is created with both times 0.
    change_start_times = {0: 0} | {c.mtime_ns: c.start_ns for c in calls if c.is_change}
    visible_times = {0: 0}
    for call in sorted(calls, key=lambda call: call.end_ns):
        if call.has_returned:
            visible_times.setdefault(call.mtime_ns, call.end_ns)
    saved_calls = [call for call in calls if call.is_saved]
    start_times = [call.start_ns for call in saved_calls]
    for read in (call for call in calls if not call.is_change):
        was_set = change_start_times.get(read.mtime_ns, math.inf) < read.end_ns + clock_error_ns
        report.judge_case(WHOLE_TIMES_CHECK, was_set and read.atime_ns == read.mtime_ns, str(read))
        first_index = bisect_right(start_times, visible_times[read.mtime_ns] + clock_error_ns)
        newer_calls = [
            call
            for call in saved_calls[first_index : bisect_right(start_times, read.start_ns)]
            if call.mtime_ns != read.mtime_ns and call.end_ns < read.start_ns - clock_error_ns
        ]
        report.judge_case(LATEST_TIMES_CHECK, not newer_calls, f"{read} after {newer_calls[:1]}")
