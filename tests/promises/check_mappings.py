"""Checks that shared writable mappings undo no change and lose no store."""

from promises.history import (
    STORE_SAVE_METHODS,
    MappedSecret,
    Mutation,
    Record,
    RegisterRead,
    RegisterWrite,
    Save,
    select_records,
)
from promises.report import Report
from promises.running_maximum import RunningMaximum

SAVED_WRITE_CHECK = "P1 a mapping does not undo another mount's saved write"
SAVED_STORE_CHECK = "P1 a read includes a saved store to a page that several mounts change"
RECALL_CHECK = "P4 a read includes an earlier store or write to a mapped page"
SECRET_CHECK = "P3 a mapping does not restore an erased secret"
SPACE_CHECK = "P5 a store without space is refused, and its save is not"


def check_registers(records: list[Record], clock_error_ns: int, report: Report) -> None:
    """Only saved writes are recorded, so none of them may have been discarded."""
    writes = select_records(records, RegisterWrite)
    reads = select_records(records, RegisterRead)
    for name in {write.name for write in writes}:
        saved = RunningMaximum((w.saved_ns, w.value) for w in writes if w.name == name)
        accepted = RunningMaximum((w.end_ns, w.value) for w in writes if w.name == name)
        saved_check = SAVED_WRITE_CHECK if name.startswith("written") else SAVED_STORE_CHECK
        for read in reads:
            start_ns, value = read.start_ns - clock_error_ns, read.values[name]
            saved_value, accepted_value = saved.get_before(start_ns), accepted.get_before(start_ns)
            subject = f"{name} has {saved_value=} {accepted_value=} before {read}"
            if saved_value:
                report.judge_case(saved_check, value >= saved_value, subject)
            if accepted_value > saved_value and value >= saved_value:
                report.judge_case(RECALL_CHECK, value >= accepted_value, subject)
            # A value is the start time of its write.
            is_possible = value <= read.end_ns + clock_error_ns
            report.judge_case("P2 a register has no future value", is_possible, subject)


def check_mapped_secrets(records: list[Record], report: Report) -> None:
    for secret in select_records(records, MappedSecret):
        if secret.mapped_content == "erased" and secret.mode == 0o644:
            report.judge_case(SECRET_CHECK, secret.content == "public", secret)


def check_store_space(records: list[Record], report: Report) -> None:
    """The prefix checks show that a refused store has no effect, and that a saved one survives."""
    full_saves = [
        save
        for save in select_records(records, Save)
        if save.error == "ENOSPC" and save.method in STORE_SAVE_METHODS
    ]
    late_failures = {(save.stream, save.mutation_count): save for save in full_saves}
    mutation_counts: dict[str, int] = {}
    for mutation in select_records(records, Mutation):
        count = mutation_counts[mutation.stream] = mutation_counts.get(mutation.stream, 0) + 1
        if mutation.name == "store" and mutation.error == "ENOSPC":
            save = late_failures.get((mutation.stream, count))
            report.judge_case(SPACE_CHECK, save is None, save)
