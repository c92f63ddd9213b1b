"""Checks a merged history against all promises."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from promises import (
    check_access,
    check_directory,
    check_generation,
    check_locks,
    check_mappings,
    check_times,
)
from promises.check_orphans import list_orphan_failures
from promises.check_prefixes import StreamOutcome, check_observations, find_final_prefixes
from promises.check_capacity import check_usable_capacity, list_fill_intervals
from promises.fault_scope import MAX_NOTICE_DELAY_NS, is_fault_error, may_have_expired
from promises.history import (
    MIN_LEASE_NS,
    AccessRevocation,
    Audit,
    Fault,
    Generation,
    MaintenanceFailure,
    Mutation,
    Observation,
    ReadFailure,
    Record,
    Retirement,
    Save,
    SecretRead,
    SharingPhase,
    select_records,
)
from promises.layout import COUNTER_NAMES, parse_stream_name
from promises.report import Report
from promises.timeline import Timeline

REQUIRED_EVIDENCE = [
    "P1 a read includes what was saved before it",
    "P2 a read includes what earlier reads saw",
    "P2 an ended stream is one prefix, on every mount",
    "P3 no unprivileged open reads a secret",
    "P4 a read includes what was accepted before it and not discarded",
    "mutations across shards",
    "reads of a running stream",
    check_mappings.SAVED_WRITE_CHECK,
    check_mappings.SAVED_STORE_CHECK,
    check_mappings.SECRET_CHECK,
    check_locks.EXCLUSION_CHECK,
    check_locks.SHARED_EXCLUSION_CHECK,
    *map(check_locks.format_counter_check, COUNTER_NAMES),
    check_directory.LINK_COUNT_CHECK,
    check_directory.NEW_TIMES_CHECK,
    check_directory.STABLE_TIMES_CHECK,
    check_times.WHOLE_TIMES_CHECK,
    check_times.LATEST_TIMES_CHECK,
    check_access.FORBIDDEN_CHECK,
    check_access.PERMITTED_CHECK,
    check_access.UNCHANGED_CHECK,
    check_access.LOCAL_SECRET_CHECK,
    check_access.RESTRICTED_SECRET_CHECK,
    check_access.LINK_CHECK,
    check_access.LINKED_SECRET_CHECK,
]
FULL_FILE_SYSTEM_EVIDENCE = ["P5 deletions after ENOSPC", check_mappings.SPACE_CHECK]


def check_history(records: Iterable[Record], clock_error_ns: int = 0) -> Report:
    """`clock_error_ns` bounds the difference between the clocks of any two mounts."""
    report = Report()
    records = list(records)
    check_usable_capacity(records, clock_error_ns, report)
    check_mappings.check_store_space(records, report)
    records_by_stream: dict[str, list[Record]] = defaultdict(list)
    for record in records:
        records_by_stream[record.stream].append(record)
    common_records = records_by_stream.pop("", [])
    faults = select_records(common_records, Fault)
    for fault in faults:
        report.evidence.update(f"fault: {action.rstrip('-0123456789')}" for action in fault.actions)
    generations = select_records(common_records, Generation)
    end_ns = max((generation.end_ns for generation in generations), default=0) - clock_error_ns
    for generation in generations:
        streams = {stream: records_by_stream.pop(stream, []) for stream in generation.streams}
        check_streams(generation, streams, faults, clock_error_ns, report)
        for stream, stream_records in streams.items():
            if not select_records(stream_records, Retirement):
                is_found = any(a.start_ns > end_ns for a in select_records(stream_records, Audit))
                report.judge_case(
                    "P1 a tree that is not deleted stays to the end", is_found, stream
                )
    check_error_causes(common_records, faults, clock_error_ns, report)
    check_shared_objects(common_records, faults, clock_error_ns, report)
    writer_failures = [
        r
        for r in common_records
        if r.error and isinstance(r, Generation | MaintenanceFailure | SharingPhase)
    ]
    for read in select_records(common_records, ReadFailure):
        check_read_failure(read, writer_failures, faults, report)
    for stream in records_by_stream:
        report.add_violation("every stream ends and is audited", f"stream={stream} did not end")
    return report


def check_shared_objects(
    records: list[Record], faults: list[Fault], clock_error_ns: int, report: Report
) -> None:
    check_mappings.check_registers(records, clock_error_ns, report)
    check_mappings.check_mapped_secrets(records, report)
    check_locks.check_locks(records, clock_error_ns, report)
    check_directory.check_directory(records, clock_error_ns, report)
    check_times.check_file_times(records, clock_error_ns, report)
    check_access.check_restricted_calls(records, faults, report)


def check_error_causes(
    records: list[Record], faults: list[Fault], clock_error_ns: int, report: Report
) -> None:
    fills = list_fill_intervals(records, clock_error_ns)

    def may_be_full(record: Record) -> bool:
        return any(f.start_ns < record.end_ns and record.start_ns < f.end_ns for f in fills)

    for failure in select_records(records, MaintenanceFailure):
        check_generation.check_maintenance_failure(failure, faults, may_be_full(failure), report)
    orphan_failures = list_orphan_failures(records, clock_error_ns)
    for phase in select_records(records, SharingPhase):
        check_generation.check_sharing_phase(
            phase, faults, orphan_failures, may_be_full(phase), report
        )
        report.evidence["phases of a mount that has sent deltas"] += phase.has_sent_deltas


def check_streams(
    generation: Generation,
    streams: dict[str, list[Record]],
    faults: list[Fault],
    clock_error_ns: int,
    report: Report,
) -> None:
    records = [record for stream_records in streams.values() for record in stream_records]
    records.sort(key=lambda record: record.end_ns)
    calls = [record for record in records if isinstance(record, Mutation | Save)]
    saves = [save for save in select_records(records, Save) if not save.error]
    outcomes = {}
    for stream, stream_records in streams.items():
        if outcome := check_stream(stream, stream_records, saves, clock_error_ns, report):
            outcomes[stream] = outcome
    check_generation.check_space_errors(calls, report)
    if len(outcomes) == len(streams):
        check_generation.check_saves(outcomes, saves, report)
        check_generation.check_order_of_streams(outcomes, report)
        check_generation.check_errors(generation, outcomes, calls, report)
        check_generation.check_harmless_faults(generation, outcomes, faults, report)
    revocations = {r.content: r for r in select_records(records, AccessRevocation)}
    for read in select_records(records, SecretRead):
        revocation = revocations.get(read.content)
        is_revoked = revocation is not None and revocation.end_ns + clock_error_ns < read.start_ns
        check_secret_read(read, is_revoked, faults, report)


def check_stream(
    stream: str, records: list[Record], saves: list[Save], clock_error_ns: int, report: Report
) -> StreamOutcome | None:
    """Returns nothing if the final state is unknown, which is a violation."""
    timeline = Timeline(select_records(records, Mutation))
    report.evidence["mutations"] += len(timeline.mutations)
    report.evidence["mutations across shards"] += sum(m.crosses_shards for m in timeline.mutations)
    for retirement in select_records(records, Retirement):
        records = [
            record
            for record in records
            if record.end_ns + clock_error_ns * (record.mount_index != retirement.mount_index)
            <= retirement.start_ns
        ]
    audits = select_records(records, Audit)
    if not audits:
        report.add_violation("every stream ends and is audited", f"stream={stream} has no audit")
        return None
    for audit in audits:
        check_access.check_hard_links(audit, report)
    outcome = StreamOutcome(timeline, find_final_prefixes(timeline, audits, report))
    if not outcome.final_prefixes:
        return None
    observations = select_records(records, Observation)
    check_observations(outcome, observations, saves, clock_error_ns, report)
    return outcome


def is_orphan_expired(read: Record, faults: list[Fault]) -> bool:
    """An open file without a name is destroyed when the session that holds it expires."""
    is_slow = read.end_ns - read.start_ns >= MIN_LEASE_NS
    return read.error == "ESTALE" and is_slow and may_have_expired(read, faults)


def check_read_failure(
    read: ReadFailure, writer_failures: Sequence[Record], faults: list[Fault], report: Report
) -> None:
    """Open descriptors may fail after a discard, which the mount's writer must notice as well."""
    has_writer_failed = any(
        record.mount_index == read.mount_index
        and read.start_ns < record.end_ns < read.end_ns + MAX_NOTICE_DELAY_NS
        for record in writer_failures
    )
    is_allowed = is_fault_error(read, faults) and (read.error != "EIO" or has_writer_failed)
    report.judge_case(
        f"read error {read.error}", is_allowed or is_orphan_expired(read, faults), read
    )


def check_secret_read(
    read: SecretRead, is_revoked: bool, faults: list[Fault], report: Report
) -> None:
    """`is_revoked` means that the access to the content had ended before the open began."""
    is_local = parse_stream_name(read.stream)[1] == read.mount_index
    # Bug 3406: a call that races twice with changes on its own mount gives ESTALE.
    allowed_errors = ("", "EACCES", "ENOENT", *["ESTALE"] * is_local)
    if read.error not in allowed_errors and not is_fault_error(read, faults):
        report.judge_case(f"read error {read.error}", is_orphan_expired(read, faults), read)
    if read.error == "EACCES" or read.content:
        kind = read.content.partition(" ")[0]
        is_leaked = is_revoked or kind in ("erased", "unreachable")
        is_leaked |= kind == "secret" and read.second_content == read.content
        if read.is_restricted:
            report.judge_case(check_access.RESTRICTED_SECRET_CHECK, not is_leaked, read)
        elif is_local:
            report.judge_case(check_access.LOCAL_SECRET_CHECK, not is_leaked, read)
        else:
            report.judge_case("P3 no unprivileged open reads a secret", not is_leaked, read)
        if " link" in read.content:
            report.judge_case(check_access.LINKED_SECRET_CHECK, not is_leaked, read)
        report.evidence[f"P3 result: {read.error or read.content.rpartition(' ')[0]}"] += 1
