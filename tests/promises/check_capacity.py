"""Checks that ENOSPC comes only once most of the capacity is used."""

import sys

from promises.check_generation import DELETIONS
from promises.history import (
    Fault,
    Generation,
    Mutation,
    Record,
    Retirement,
    SharingPhase,
    SpaceUsage,
    select_records,
)
from promises.report import Report

USABLE_FRACTION = 0.8


def can_lower_usage(record: Record) -> bool:
    """A fault can discard data, or leave a grant with a mount that cannot return it."""
    is_deletion = isinstance(record, Mutation) and record.name in DELETIONS
    is_large = record.stream.startswith("fill")
    return isinstance(record, Fault) or is_large and (is_deletion or isinstance(record, Retirement))


def list_fill_intervals(records: list[Record], clock_error_ns: int) -> list[Record]:
    """A mount deletes the files of a generation that fills the space before it starts more load."""
    loads = [r for r in records if isinstance(r, Generation | SharingPhase)]
    intervals = []
    for fill in select_records(records, Generation):
        if any(stream.startswith("fill") for stream in fill.streams):
            start_times = (r.start_ns for r in loads if r.mount_index == fill.mount_index)
            end_ns = min((t for t in start_times if t > fill.start_ns), default=sys.maxsize)
            intervals.append(Record(fill.start_ns - clock_error_ns, end_ns + clock_error_ns))
    return intervals


def check_usable_capacity(records: list[Record], clock_error_ns: int, report: Report) -> None:
    """The usage is read after the failed call. It is judged only if it cannot have fallen since."""
    mutations = select_records(records, Mutation)
    first_failures = {m.stream: m for m in reversed(mutations) if m.error == "ENOSPC"}
    reductions = [record for record in records if can_lower_usage(record)]
    for usage in select_records(records, SpaceUsage):
        start_ns = first_failures[usage.stream].start_ns - clock_error_ns
        end_ns = usage.end_ns + clock_error_ns
        if any(r.start_ns < end_ns and start_ns < r.end_ns for r in reductions):
            percent = int(usage.used_fraction * 10) * 10
            report.evidence[f"P5 ENOSPC at {percent}% or more, beside deletions or faults"] += 1
        else:
            is_full = usage.used_fraction >= USABLE_FRACTION
            report.judge_case("P5 ENOSPC comes only above 80% of the capacity", is_full, usage)
