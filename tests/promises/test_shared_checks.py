"""The checks of mappings, locks, directories, credentials and hard links accept and reject."""

from dataclasses import replace

import pytest

from promises import check_access, check_directory, check_locks, check_mappings, check_times
from promises.checker import check_history
from promises.history import (
    LOCK_PHASE,
    SECRET_MAPPING_ACTIVITY,
    ActivityFailure,
    MIN_LEASE_NS,
    STORE_SAVE_METHODS,
    DirectoryChange,
    DirectoryStatus,
    Fault,
    FileTimes,
    LockedIncrement,
    MappedSecret,
    Mutation,
    ProtectedAudit,
    RegisterRead,
    RegisterWrite,
    RestrictedCall,
    Save,
    SecretClose,
    SecretOpen,
    SecretRead,
    SecretRemoval,
    SharingPhase,
)
from promises.layout import COUNTER_NAMES, PROTECTED_OBJECTS, RANGE_COUNTERS
from promises.test_checker import (
    COMPLETED,
    DISCARDED,
    MUTATIONS,
    STATES,
    STREAM,
    list_violations,
    make_audit,
)


def assert_check_decides(check, valid_records, invalid_records):
    """`check` judges and accepts `valid_records`, and alone rejects `invalid_records`."""
    report = check_history([*MUTATIONS, COMPLETED, make_audit(STATES[3]), *valid_records])
    assert report.violations == {}
    assert report.evidence[check] > 0
    assert list_violations(*invalid_records) == [check]


@pytest.mark.parametrize(
    "name, check",
    [
        ("written-0", check_mappings.SAVED_WRITE_CHECK),
        ("stored-0", check_mappings.SAVED_STORE_CHECK),
    ],
)
def test_saved_register_must_not_be_undone(name, check):
    write = RegisterWrite(10, 11, name=name, value=10, saved_ns=20)
    read, old_read = (RegisterRead(21, 22, 1, values={name: value}) for value in (10, 0))
    assert_check_decides(check, [write, read], [write, old_read])
    assert list_violations(write, old_read, clock_error_ns=11) == []


def test_read_must_recall_a_store_before_its_save():
    write = RegisterWrite(10, 11, name="stored-0", value=10, saved_ns=20)
    read, old_read = (RegisterRead(12, 13, 1, values={"stored-0": value}) for value in (10, 0))
    assert_check_decides(check_mappings.RECALL_CHECK, [write, read], [write, old_read])


def test_register_must_not_have_a_future_value():
    write = RegisterWrite(10, 11, name="stored-0", value=10, saved_ns=20)
    read, future_read = (RegisterRead(5, 6, 1, values={"stored-0": value}) for value in (0, 10))
    assert_check_decides("P2 a register has no future value", [write, read], [write, future_read])


def test_mapping_must_not_restore_a_secret():
    secret = MappedSecret(1, 2, mapped_content="erased", mode=0o644, content="public")
    restored_secret = replace(secret, content="erased")
    assert_check_decides(check_mappings.SECRET_CHECK, [secret], [restored_secret])
    assert list_violations(replace(restored_secret, mode=0o600)) == []


@pytest.mark.parametrize("method", STORE_SAVE_METHODS)
def test_store_without_space_must_be_refused_before_its_save(method):
    store = Mutation(40, 41, 0, STREAM, "ENOSPC", "store")
    report = check_history([*MUTATIONS, store, COMPLETED, make_audit(STATES[3])])
    assert (report.violations, report.evidence[check_mappings.SPACE_CHECK]) == ({}, 1)
    save = Save(40, 41, 0, STREAM, "ENOSPC", method, 4)
    assert check_mappings.SPACE_CHECK in list_violations(store, save)


def make_increment(start_ns, change_ns, mount_index, old_value, name=COUNTER_NAMES[0]):
    return LockedIncrement(start_ns, change_ns + 1, mount_index, "", "", name, old_value, change_ns)


def test_lock_must_exclude_other_mounts():
    first, overlapping = make_increment(10, 20, 0, 0), make_increment(15, 30, 1, 1)
    valid_records = [first, make_increment(21, 30, 1, 1)]
    assert_check_decides(check_locks.EXCLUSION_CHECK, valid_records, [first, overlapping])
    assert list_violations(first, overlapping, clock_error_ns=5) == []


def make_range_access(start_ns, change_ns, mount_index, old_value, **fields):
    increment = make_increment(start_ns, change_ns, mount_index, old_value, RANGE_COUNTERS)
    return replace(increment, **fields)


def test_shared_lock_must_exclude_only_exclusive_locks():
    reader, writer = make_range_access(10, 20, 0, 0, is_shared=True), make_range_access(
        15, 30, 1, 0
    )
    valid_records = [reader, replace(writer, is_shared=True)]
    assert_check_decides(check_locks.SHARED_EXCLUSION_CHECK, valid_records, [reader, writer])


@pytest.mark.parametrize("is_shared", [False, True])
def test_exclusive_range_must_exclude_only_overlapping_ranges(is_shared):
    first = make_range_access(10, 20, 0, 0, counter_index=1)
    overlapping = make_range_access(15, 30, 1, 1, counter_index=1, is_shared=is_shared)
    disjoint = replace(overlapping, counter_index=2)
    assert_check_decides(check_locks.EXCLUSION_CHECK, [first, disjoint], [first, overlapping])


def test_shared_holder_must_read_saved_increments():
    first, second = make_range_access(10, 20, 0, 5), make_range_access(50, 60, 0, 6)
    current, stale = (make_range_access(30, 40, 1, value, is_shared=True) for value in (6, 5))
    check = check_locks.format_counter_check(RANGE_COUNTERS)
    assert_check_decides(check, [first, current, second], [first, stale, second])


def test_process_that_lost_its_lock_must_get_an_error():
    expired = replace(make_increment(10, 2 * MIN_LEASE_NS, 0, 0), error="EIO")
    successor = make_increment(MIN_LEASE_NS, MIN_LEASE_NS + 10, 1, 0)
    refused = replace(expired, change_ns=0)
    assert_check_decides(check_locks.LOST_LOCK_CHECK, [refused, successor], [expired, successor])


@pytest.mark.parametrize("name", COUNTER_NAMES)
def test_counter_must_lose_no_saved_increment(name):
    check = check_locks.format_counter_check(name)
    first = make_increment(10, 20, 0, 5, name)
    second, repeated, older = (make_increment(30, 40, 1, value, name) for value in (6, 5, 4))
    assert_check_decides(check, [first, second], [first, repeated])
    assert list_violations(first, older) == [check]
    assert list_violations(first, repeated, clock_error_ns=50) == [check]
    assert list_violations(replace(first, error="EIO"), repeated) == []
    audit, old_audit = (RegisterRead(90, 91, values={name: value}) for value in (6, 5))
    assert_check_decides(check, [first, audit], [first, old_audit])


OLD_STATUS = DirectoryStatus(1, 2, 1, link_count=2, mtime_ns=7, ctime_ns=7, is_saved=True)
MKDIR = DirectoryChange(10, 11, 0, subdirectory_count=1, is_saved=True)
NEW_STATUS = DirectoryStatus(20, 21, 1, link_count=3, mtime_ns=9, ctime_ns=9, is_saved=True)


@pytest.mark.parametrize(
    "check, fields",
    [
        (check_directory.LINK_COUNT_CHECK, {"link_count": 2}),
        (check_directory.LINK_COUNT_CHECK, {"link_count": 4}),
        (check_directory.NEW_TIMES_CHECK, {"mtime_ns": 7}),
        (check_directory.NEW_TIMES_CHECK, {"ctime_ns": 6}),
    ],
)
def test_directory_status_must_include_an_earlier_change(check, fields):
    records = [OLD_STATUS, MKDIR]
    assert_check_decides(check, [*records, NEW_STATUS], [*records, replace(NEW_STATUS, **fields)])


def test_directory_status_may_omit_a_concurrent_or_unsaved_change():
    status = replace(OLD_STATUS, start_ns=20, end_ns=21)
    assert list_violations(OLD_STATUS, replace(MKDIR, end_ns=25), status) == []
    assert list_violations(OLD_STATUS, replace(MKDIR, is_saved=False), status) == []


def test_directory_times_must_not_change_after_the_last_change():
    records, status = [MKDIR, NEW_STATUS], replace(NEW_STATUS, start_ns=30, end_ns=31)
    invalid_records = [*records, replace(status, mtime_ns=10)]
    assert_check_decides(check_directory.STABLE_TIMES_CHECK, [*records, status], invalid_records)


FIRST_UTIME = FileTimes(1, 2, atime_ns=5, mtime_ns=5, is_change=True, is_saved=True)
SECOND_UTIME = FileTimes(3, 4, atime_ns=6, mtime_ns=6, is_change=True, is_saved=True)
OLD_TIMES = FileTimes(10, 11, atime_ns=5, mtime_ns=5)
NEW_TIMES = FileTimes(7, 8, atime_ns=6, mtime_ns=6, is_saved=True)


def test_file_times_must_come_from_one_change():
    records, mixed_times = [FIRST_UTIME, SECOND_UTIME], replace(NEW_TIMES, atime_ns=5)
    check = check_times.WHOLE_TIMES_CHECK
    assert_check_decides(check, [*records, NEW_TIMES], [*records, mixed_times])


def test_file_times_must_include_a_change_that_has_returned_or_was_read():
    check = check_times.LATEST_TIMES_CHECK
    records = [FIRST_UTIME, replace(SECOND_UTIME, end_ns=20), OLD_TIMES]
    assert_check_decides(check, records, [FIRST_UTIME, SECOND_UTIME, OLD_TIMES])
    assert_check_decides(check, records, [*records, NEW_TIMES])


def test_restricted_mount_must_follow_its_credential():
    refused = RestrictedCall(1, 2, 3, "", "EACCES", "write")
    allowed = replace(refused, error="")
    assert_check_decides(check_access.FORBIDDEN_CHECK, [refused], [allowed])
    permitted_calls = ([replace(call, is_permitted=True)] for call in (allowed, refused))
    assert_check_decides(check_access.PERMITTED_CHECK, *permitted_calls)
    failed, pause = replace(refused, error="EIO"), Fault(0, 2, isolated_mount_indexes=[3])
    assert_check_decides(check_access.ERROR_CHECK, [failed, pause], [failed, Fault(0, 2)])


def test_protected_objects_must_be_unchanged():
    objects = {name: [mode, 0, 0, 0, text] for name, (mode, text) in PROTECTED_OBJECTS.items()}
    changed_objects = objects | {"readable": [*objects["readable"][:-1], "changed"]}
    audits = ([ProtectedAudit(1, 2, objects=o)] for o in (objects, changed_objects))
    assert_check_decides(check_access.UNCHANGED_CHECK, *audits)


def test_restricted_mount_must_not_read_a_secret():
    read = SecretRead(1, 2, 3, STREAM, "", "after chmod #7", is_restricted=True)
    leak = replace(read, content="erased chmod #7")
    assert_check_decides(check_access.RESTRICTED_SECRET_CHECK, [read], [leak])


def test_second_name_must_not_reveal_a_secret():
    read = SecretRead(1, 2, 1, STREAM, "", "after link #7")
    assert list_violations(read) == []
    violations = list_violations(replace(read, content="erased link #7"))
    assert check_access.LINKED_SECRET_CHECK in violations


@pytest.mark.parametrize(
    "file_names",
    [
        [("#7", 2, "new"), ("#7", 2, "old")],
        [("#7", 2, "new"), ("#7", 1, "new")],
        [("#7", 1, "new"), ("#7", 1, "new")],
        [("#7", 2, "new")],
    ],
)
def test_all_names_of_a_file_must_agree(file_names):
    audit = replace(make_audit(STATES[3]), file_names=[("#7", 2, "new")] * 2)
    assert_check_decides(check_access.LINK_CHECK, [audit], [replace(audit, file_names=file_names)])


def test_sharing_phase_must_not_fail_without_a_cause():
    check = "no error in a sharing phase without a cause"
    phase = SharingPhase(60, 70, error="SIGBUS", kind="mappings", errors=["SIGBUS"])
    discarded_phase = replace(phase, recovery_report=DISCARDED.recovery_report)
    assert_check_decides(check, [discarded_phase], [phase])
    assert list_violations(replace(discarded_phase, errors=["ESTALE"])) == [check]
    lock_phase = replace(phase, kind=LOCK_PHASE)
    pause = Fault(65, 75, isolated_mount_indexes=[0])
    assert_check_decides(check, [lock_phase, pause], [lock_phase, replace(pause, start_ns=71)])
    assert list_violations(lock_phase, Fault(65, 75, isolated_mount_indexes=[1])) == [check]


SECOND_NS = 10**9
PHASE_CHECK = "no error in a sharing phase without a cause"


def make_orphan_records(error):
    """Mount 0 opens inode 7, mount 1 removes it, and mount 0 fails in its next session."""
    return {
        "phase": SharingPhase(SECOND_NS, 9 * SECOND_NS, 0, "", error, "mappings", [error]),
        "open": SecretOpen(2 * SECOND_NS, 2 * SECOND_NS + 1, inode_id=7),
        "removal": SecretRemoval(3 * SECOND_NS, 6 * SECOND_NS, 1, inode_id=7),
        "failure": ActivityFailure(
            7 * SECOND_NS, 8 * SECOND_NS, 0, "", error, SECRET_MAPPING_ACTIVITY, 7 * SECOND_NS - 1
        ),
    }


@pytest.mark.parametrize("error", ["ESTALE", "SIGBUS"])
@pytest.mark.parametrize(
    "name, changes",
    [
        ("removal", {"inode_id": 8}),
        ("removal", {"mount_index": 0}),
        ("removal", {"error": "ENOENT"}),
        ("removal", {"start_ns": 7 * SECOND_NS + 1, "end_ns": 8 * SECOND_NS}),
        ("open", {"mount_index": 2}),
        ("open", {"start_ns": 7 * SECOND_NS - 3, "end_ns": 7 * SECOND_NS - 2}),
        ("failure", {"session_start_ns": 2 * SECOND_NS - 1}),
        ("failure", {"session_start_ns": 0}),
        ("failure", {"name": "update_registers"}),
        ("phase", {"mount_index": 2}),
        ("phase", {"start_ns": 8 * SECOND_NS}),
        ("phase", {"errors": ["ESTALE", "ESTALE"]}),
        ("phase", {"errors": ["ESTALE", "SIGBUS"]}),
    ],
)
def test_open_file_may_fail_only_after_its_removal_and_an_expiry(error, name, changes):
    records = make_orphan_records(error)
    invalid_records = records | {name: replace(records[name], **changes)}
    assert_check_decides(PHASE_CHECK, records.values(), invalid_records.values())


def test_removed_file_explains_no_failure_after_its_close():
    records = make_orphan_records("ESTALE")
    close = SecretClose(4 * SECOND_NS, 4 * SECOND_NS)
    earlier_failure = replace(records["failure"], start_ns=4 * SECOND_NS, error="EIO")
    assert list_violations(*records.values(), close) == [PHASE_CHECK]
    assert list_violations(*records.values(), earlier_failure) == [PHASE_CHECK]


def test_removed_file_explains_no_other_errno():
    assert list_violations(*make_orphan_records("EIO").values()) == [PHASE_CHECK]


def test_only_an_expiry_may_discard_stores():
    def make_phase(reason):
        text = f"Stores to shared mappings were discarded: {reason}\n"
        return SharingPhase(60, 70, error="EIO", errors=["EIO"], recovery_report=text)

    assert_check_decides(
        "P5 replay never fails: only an expiry discards",
        [make_phase("the session's lease expired")],
        [make_phase("their write-back failed: the pages of inode_id=7 are not reserved")],
    )
