"""Checks that ENOSPC comes only once most of the capacity is used."""

from promises.check_generation import DELETIONS
from promises.history import Fault, Mutation, Record, Retirement, SpaceUsage, select_records
from promises.report import Report

USABLE_FRACTION = 0.8


def can_lower_usage(record: Record) -> bool:
    """A fault can discard data, or leave a grant with a mount that cannot return it."""
    is_deletion = isinstance(record, Mutation) and record.name in DELETIONS
    is_large = record.stream.startswith("fill")
    return isinstance(record, Fault) or is_large and (is_deletion or isinstance(record, Retirement))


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
