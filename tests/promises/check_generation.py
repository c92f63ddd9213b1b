"""Checks what survived of a generation, and the errors that its writer got."""

from collections import Counter
from itertools import permutations

from promises.check_prefixes import StreamOutcome
from promises.fault_scope import may_have_exited, may_have_expired
from promises.history import (
    DISCONNECTION_ERRORS,
    LOCK_PHASE,
    ActivityFailure,
    Fault,
    Generation,
    MaintenanceFailure,
    Mutation,
    Save,
    SharingPhase,
)
from promises.report import Report

DISCARD_MESSAGE = "were discarded"
NO_DISCARD_MESSAGE = "No epoch was discarded"
EXPIRY_MESSAGE = "expired"
FAULT_CHECK = "only a fault of a mount or its link ends its daemon or discards its work"
DELETIONS = ("unlink", "rmdir")


def check_saves(outcomes: dict[str, StreamOutcome], saves: list[Save], report: Report) -> None:
    for save in saves:
        is_intact = all(o.count_saved(s, save) <= o.final_prefixes[-1] for s, o in outcomes.items())
        report.judge_case(f"P1 saved by {save.method}", is_intact, save)
    if saves and any(outcome.has_certain_loss() for outcome in outcomes.values()):
        report.evidence[f"P1 last save before a loss: {saves[-1].method}"] += 1


def check_order_of_streams(outcomes: dict[str, StreamOutcome], report: Report) -> None:
    for (stream, first), (_, second) in permutations(outcomes.items(), 2):
        if first.has_certain_loss() and second.final_prefixes[0] > 0:
            survivor = second.timeline.mutations[second.final_prefixes[0] - 1]
            report.judge_case(
                "P2 a loss is a suffix across the threads of a mount",
                first.timeline.count_accepted(survivor.start_ns) <= first.final_prefixes[-1],
                f"stream={stream} ends at {first.final_prefixes[-1]}, but {survivor} survived",
            )


def check_space_errors(calls: list[Mutation | Save], report: Report) -> None:
    is_full = False
    for call in calls:
        is_deletion = isinstance(call, Mutation) and call.name in DELETIONS
        if call.error == "ENOSPC":
            is_full = True
            is_valid = isinstance(call, Mutation) and not is_deletion
            report.judge_case("P5 ENOSPC comes from no save and no deletion", is_valid, call)
        elif is_full and not call.error:
            report.evidence["P5 deletions after ENOSPC"] += is_deletion
            report.evidence["P5 saves after ENOSPC"] += isinstance(call, Save)


def is_disconnected(generation: Generation) -> bool:
    return bool({generation.error, *generation.probe_errors.values()} & set(DISCONNECTION_ERRORS))


def check_errors(
    generation: Generation,
    outcomes: dict[str, StreamOutcome],
    calls: list[Mutation | Save],
    report: Report,
) -> None:
    has_loss = any(outcome.has_certain_loss() for outcome in outcomes.values())
    if has_loss:
        report.judge_case("P4 a loss gives an error", bool(generation.error), generation)
    if not generation.error:
        return
    if is_disconnected(generation):
        report.evidence["generations ended by the death of their mount"] += 1
        return
    is_discarded = DISCARD_MESSAGE in generation.recovery_report
    report.judge_case("P4 recover reports a discard after an error", is_discarded, generation)
    if not is_discarded:
        return
    check_discard_reason(generation, report)
    is_refusing = set(generation.probe_errors.values()) == {"EIO"}
    failure_ns = min((c.end_ns for c in calls if c.error == "EIO"), default=generation.end_ns)
    is_refusing &= all(call.error for call in calls if call.start_ns > failure_ns)
    report.judge_case("P4 mutations and saves fail with EIO until recover", is_refusing, generation)
    errors = {call.error for call in calls} - {"", "ENOSPC"} | {generation.error}
    report.judge_case("P4 every error after a discard is EIO", errors == {"EIO"}, generation)
    may_have_loss = any(
        outcome.final_prefixes[0] < outcome.timeline.accepted_count
        or any(
            m.error == "EIO" and m.name in ("O_SYNC", "store") for m in outcome.timeline.mutations
        )
        for outcome in outcomes.values()
    )
    report.judge_case("P4 no error if nothing was lost", may_have_loss, generation)


def check_discard_reason(
    record: Generation | MaintenanceFailure | SharingPhase, report: Report
) -> None:
    is_expired = EXPIRY_MESSAGE in record.recovery_report.splitlines()[0]
    report.judge_case("P5 replay never fails: only an expiry discards", is_expired, record)


def check_maintenance_failure(
    failure: MaintenanceFailure, faults: list[Fault], may_be_full: bool, report: Report
) -> None:
    if DISCARD_MESSAGE in failure.recovery_report:
        check_discard_reason(failure, report)
        report.judge_case(FAULT_CHECK, may_have_expired(failure, faults), failure)
        return
    # ENOENT for an absolute path comes from the bare mount point, just before a remount.
    is_unmounted = failure.error == "ENOENT" and ": '/" in failure.message
    is_unmounted |= failure.error in DISCONNECTION_ERRORS
    is_unmounted |= NO_DISCARD_MESSAGE not in failure.recovery_report
    is_valid = is_unmounted and may_have_exited(failure, faults)
    is_valid |= failure.error == "ENOSPC" and may_be_full
    report.judge_case("no error between generations without a cause", is_valid, failure)


def check_sharing_phase(
    phase: SharingPhase,
    faults: list[Fault],
    orphan_failures: list[ActivityFailure],
    may_be_full: bool,
    report: Report,
) -> None:
    """Each of `orphan_failures` explains one error of its own phase."""
    orphan_errors = Counter(
        f.error
        for f in orphan_failures
        if f.mount_index == phase.mount_index and phase.start_ns < f.start_ns < phase.end_ns
    )
    report.evidence["errors of a removed open file after an expiry"] += orphan_errors.total()
    errors = set(Counter(phase.errors) - orphan_errors)
    if errors & set(DISCONNECTION_ERRORS):
        report.evidence["sharing phases ended by the death of their mount"] += 1
        report.judge_case(FAULT_CHECK, may_have_exited(phase, faults), phase)
        return
    is_discarded = DISCARD_MESSAGE in phase.recovery_report
    if is_discarded:
        check_discard_reason(phase, report)
        report.judge_case(FAULT_CHECK, may_have_expired(phase, faults), phase)
    if is_discarded or phase.kind == LOCK_PHASE and may_have_expired(phase, faults):
        errors -= {"EIO", "SIGBUS"}
    if may_be_full:
        errors -= {"ENOSPC", "SIGBUS"}
    report.judge_case("no error in a sharing phase without a cause", not errors, phase)


def check_harmless_faults(
    generation: Generation, outcomes: dict[str, StreamOutcome], faults: list[Fault], report: Report
) -> None:
    if generation.error:
        may_have_ended = may_have_exited if is_disconnected(generation) else may_have_expired
        report.judge_case(FAULT_CHECK, may_have_ended(generation, faults), generation)
    faults = [
        f for f in faults if f.start_ns < generation.end_ns and generation.start_ns < f.end_ns
    ]
    kinds = {fault.kind for fault in faults}
    has_loss = any(outcome.has_certain_loss() for outcome in outcomes.values())
    report.evidence[f"losses during: {', '.join(sorted(kinds)) or 'no recorded fault'}"] += has_loss
    if kinds == {"office_cut"} and faults[0].has_edges and "private" in generation.streams[0]:
        check = "an office cut loses nothing in an uncontended tree"
        report.judge_case(check, not generation.error, generation)
    if kinds == {"mount_termination"} and generation.error:
        report.judge_case("SIGTERM flushes", not has_loss, generation)
