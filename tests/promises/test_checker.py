"""Each check accepts a valid hand-made history and rejects a minimally different one."""

import errno
import stat
from dataclasses import replace
from unittest import mock

import pytest

from promises.check_generation import FAULT_CHECK
from promises.checker import REQUIRED_EVIDENCE, check_history
from promises.history import (
    ABSENT,
    AccessRevocation,
    Audit,
    Fault,
    Generation,
    MaintenanceFailure,
    Mutation,
    Observation,
    ReadFailure,
    Retirement,
    Save,
    SecretRead,
    SharingPhase,
    SpaceUsage,
)
from promises.stream import SAVE_METHODS, Stream, forbid_space_error
from promises.tree_model import Node

STREAM, OTHER_STREAM = "private-0-000000-0", "private-0-000000-1"
# The three mutations run from 10 to 11, from 20 to 21 and from 30 to 31.
MUTATIONS = [
    Mutation(10, 11, 0, STREAM, "", "create", {"source": "#7", "#7/data": "empty"}),
    Mutation(20, 21, 0, STREAM, "", "write", {"#7/data": "written"}),
    Mutation(30, 31, 0, STREAM, "", "rename", {"source": ABSENT, "target": "#7"}),
]
STATES = [
    {"source": ABSENT, "target": ABSENT},
    {"source": "#7", "target": ABSENT, "#7/data": "empty"},
    {"source": "#7", "target": ABSENT, "#7/data": "written"},
    {"source": ABSENT, "target": "#7", "#7/data": "written"},
]
COMPLETED = Generation(0, 50, streams=[STREAM])
CRASHED = replace(COMPLETED, error="ENOTCONN")
DISCARDED = replace(
    COMPLETED,
    error="EIO",
    probe_errors={"mkdir": "EIO"},
    recovery_report="1 epochs were discarded: the session's lease expired\n",
)


def make_audit(values, stream=STREAM):
    return Audit(100, 101, 1, stream, "", values)


def make_read(start_ns, end_ns, values, mount_index=1):
    return Observation(start_ns, end_ns, mount_index, STREAM, "", values)


def list_violations(*records, generation=COMPLETED, prefix=3, clock_error_ns=0):
    history = [*MUTATIONS, generation, make_audit(STATES[prefix]), *records]
    return list(check_history(history, clock_error_ns).violations)


@pytest.mark.parametrize("generation", [CRASHED, DISCARDED])
@pytest.mark.parametrize("prefix", [0, 1, 2])
def test_unsaved_suffix_may_be_lost_with_an_error(generation, prefix):
    assert list_violations(generation=generation, prefix=prefix) == []


@pytest.mark.parametrize("method", SAVE_METHODS)
def test_saved_mutation_must_survive(method):
    save = Save(20, 25, 0, STREAM, "", method, 2)
    assert list_violations(save, generation=CRASHED, prefix=2) == []
    assert list_violations(replace(save, error="ENOTCONN"), generation=CRASHED, prefix=1) == []
    assert list_violations(save, generation=CRASHED, prefix=1) == [f"P1 saved by {method}"]


def test_save_covers_the_other_threads_of_its_mount():
    generation = replace(CRASHED, streams=[STREAM, OTHER_STREAM])
    records = [Save(22, 25, 0, OTHER_STREAM, "", "fsync", 0), make_audit({}, OTHER_STREAM)]
    assert list_violations(*records, generation=generation, prefix=2) == []
    assert list_violations(*records, generation=generation, prefix=1) == ["P1 saved by fsync"]


def test_read_must_include_an_earlier_save():
    records = [Save(20, 25, 0, STREAM, "", "fsync", 2), make_read(26, 27, {"#7/data": "empty"})]
    assert list_violations(*records) == ["P1 a read includes what was saved before it"]


@pytest.mark.parametrize(
    "values",
    [
        {"source": "#7", "target": "#7"},
        {"target": "#7", "#7/data": "empty"},
        {"#7/data": "garbage"},
        {"target": "#8"},
        STATES[2],
    ],
)
def test_ended_stream_must_be_one_prefix(values):
    assert list_violations(make_audit(values)) == [
        "P2 an ended stream is one prefix, on every mount"
    ]


@pytest.mark.parametrize("mount_index", [1, 2])
def test_rename_must_not_be_seen_half_done(mount_index):
    first_read = make_read(28, 30.2, {"target": "#7"})
    assert list_violations(first_read, make_read(30.1, 32, {"source": "#7"}, mount_index)) == []
    assert list_violations(first_read, make_read(30.5, 32, {"source": "#7"}, mount_index)) == [
        "P2 a read includes what earlier reads saw"
    ]


def test_read_must_not_return_a_future_or_discarded_value():
    expected = ["P2 a read returns a written value that survives"]
    assert list_violations(make_read(12, 19, {"#7/data": "written"})) == expected
    read = make_read(22, 23, {"#7/data": "written"})
    assert list_violations(read, generation=DISCARDED, prefix=2) == []
    assert list_violations(read, generation=DISCARDED, prefix=1) == expected


def test_loss_must_be_a_suffix_across_threads():
    generation = replace(CRASHED, streams=[STREAM, OTHER_STREAM])
    records = [
        Mutation(25, 26, 0, OTHER_STREAM, "", "mkdir", {"other": "1"}),
        make_audit({"other": "1"}, OTHER_STREAM),
    ]
    assert list_violations(*records, generation=generation, prefix=2) == []
    assert list_violations(*records, generation=generation, prefix=1) == [
        "P2 a loss is a suffix across the threads of a mount"
    ]


@pytest.mark.parametrize(
    "content, second_content, is_leaked",
    [
        ("secret chmod #7", "", False),
        ("secret chmod #7", "secret chmod #8", False),
        ("secret chmod #7", "secret chmod #7", True),
        ("erased move #7", "", True),
        ("unreachable move_chmod #7", "", True),
    ],
)
def test_unprivileged_open_must_not_read_a_secret(content, second_content, is_leaked):
    read = SecretRead(1, 2, 1, STREAM, "", content, second_content)
    assert list_violations(read) == ["P3 no unprivileged open reads a secret"] * is_leaked


def test_unprivileged_open_on_the_writers_mount_must_not_read_a_secret():
    read = SecretRead(1, 2, 0, STREAM, "", "erased group #7")
    assert list_violations(read) == ["P3 no unprivileged open on the writer's mount reads a secret"]


def test_one_open_after_the_revocation_must_not_read_a_secret():
    revocation = AccessRevocation(1, 2, 0, STREAM, "", "secret chmod #7")
    read = SecretRead(5, 6, 1, STREAM, "", revocation.content)
    assert list_violations(revocation, read) == ["P3 no unprivileged open reads a secret"]
    assert list_violations(revocation, read, clock_error_ns=3) == []
    assert list_violations(revocation, replace(read, start_ns=2)) == []


@pytest.mark.parametrize(
    "generation, cause, other_cause",
    [
        (CRASHED, "killed_mount_indexes", "isolated_mount_indexes"),
        (DISCARDED, "isolated_mount_indexes", "killed_mount_indexes"),
    ],
)
def test_loss_must_follow_a_fault_of_its_mount(generation, cause, other_cause):
    def check_loss(**targets):
        return list_violations(Fault(5, 45, **targets), generation=generation, prefix=2)

    assert check_loss(**{cause: [0]}) == []
    assert check_loss(**{cause: [1], other_cause: [0]}) == [FAULT_CHECK]


@pytest.mark.parametrize(
    "record, check",
    [
        (SharingPhase(60, 70, 1, errors=["ENOSPC"]), "no error in a sharing phase"),
        (
            MaintenanceFailure(60, 70, 1, "", "ENOSPC", "", "No epoch was discarded"),
            "no error between generations",
        ),
    ],
)
def test_enospc_must_come_while_a_mount_fills_the_space(record, check):
    stream = "fill-0-000001-0"
    fill = [Generation(51, 55, streams=[stream]), make_audit({}, stream)]
    assert list_violations(*fill, SharingPhase(61, 62), record) == []
    assert list_violations(*fill, SharingPhase(59, 62), record) == [f"{check} without a cause"]


def test_enospc_of_a_save_is_no_ordinary_error():
    for code, expected in [(errno.ENOSPC, AssertionError), (errno.EIO, OSError)]:
        with pytest.raises(expected), forbid_space_error():
            raise OSError(code, "")


def test_read_must_recall_an_accepted_mutation_unless_it_is_discarded():
    read = make_read(24, 25, {"#7/data": "empty"})
    expected = ["P4 a read includes what was accepted before it and not discarded"]
    assert list_violations(read) == expected
    assert list_violations(read, clock_error_ns=2) == expected
    assert list_violations(read, clock_error_ns=4) == []
    assert list_violations(read, generation=DISCARDED, prefix=1) == []


def test_loss_must_give_an_error():
    assert list_violations(prefix=2) == ["P4 a loss gives an error"]


def test_error_must_have_a_loss_and_a_report():
    assert list_violations(generation=DISCARDED) == ["P4 no error if nothing was lost"]
    generation = replace(DISCARDED, recovery_report="No epoch was discarded.\n")
    assert list_violations(generation=generation, prefix=2) == [
        "P4 recover reports a discard after an error"
    ]
    failure = MaintenanceFailure(1, 2, 0, "", "EIO", "", generation.recovery_report)
    assert list_violations(failure) == ["no error between generations without a cause"]


def test_calls_must_fail_until_recover():
    expected = ["P4 mutations and saves fail with EIO until recover"]
    generation = replace(DISCARDED, probe_errors={"mkdir": "EIO", "write": ""})
    assert list_violations(generation=generation, prefix=1) == expected
    failed_save = Save(22, 23, 0, STREAM, "EIO", "fsync", 2)
    assert list_violations(failed_save, generation=DISCARDED, prefix=1) == expected


def test_enospc_must_come_from_a_write_or_a_create():
    expected = ["P5 ENOSPC comes from no save and no deletion"]
    assert list_violations(Mutation(40, 41, 0, STREAM, "ENOSPC", "write")) == []
    assert list_violations(Mutation(40, 41, 0, STREAM, "ENOSPC", "unlink")) == expected
    assert list_violations(Save(40, 41, 0, STREAM, "ENOSPC", "close", 3)) == expected


def test_space_must_not_run_out_early():
    failure = Mutation(40, 41, 0, STREAM, "ENOSPC", "write")
    usage = SpaceUsage(45, 45, 0, STREAM, "", 0.79)
    assert list_violations(failure, usage) == ["P5 ENOSPC comes only above 80% of the capacity"]
    assert list_violations(failure, replace(usage, used_fraction=0.8)) == []
    assert list_violations(failure, usage, Fault(42, 43)) == []


def test_create_without_space_leaves_no_name_in_the_model():
    stream, parent = Stream(STREAM, mock.Mock(), 0, mock.Mock()), Node("#1", stat.S_IFDIR)
    with mock.patch("os.mkdir", side_effect=OSError(errno.ENOSPC, "")), pytest.raises(OSError):
        stream.create_node(parent, "refused", stat.S_IFDIR)
    assert parent.entries == {}


def test_discard_must_give_eio():
    generation = replace(DISCARDED, error="ENOENT")
    assert list_violations(generation=generation, prefix=2) == [
        "P4 every error after a discard is EIO"
    ]


def test_replay_must_not_be_rejected():
    generation = replace(DISCARDED, recovery_report="1 epochs were discarded: no space\n")
    assert list_violations(generation=generation, prefix=2) == [
        "P5 replay never fails: only an expiry discards"
    ]


@pytest.mark.parametrize(
    "kind, generation, check",
    [
        ("office_cut", DISCARDED, "an office cut loses nothing in an uncontended tree"),
        ("mount_termination", CRASHED, "SIGTERM flushes"),
    ],
)
def test_harmless_fault_must_lose_nothing(kind, generation, check):
    fault = Fault(
        5, 45, kind=kind, has_edges=True, isolated_mount_indexes=[0], killed_mount_indexes=[0]
    )
    assert list_violations(fault, generation=generation, prefix=2) == [check]


def test_read_must_not_fail_without_a_cause():
    read = ReadFailure(1, 2, 0, "", "EIO")
    assert list_violations(read, generation=DISCARDED, prefix=2) == []
    assert list_violations(read) == ["read error EIO"]
    assert list_violations(replace(read, error="ESTALE")) == ["read error ESTALE"]
    assert list_violations(replace(read, error="ESTALE", end_ns=2 * 10**9)) == []


def test_tree_must_stay_until_it_is_deleted():
    later_generation = Generation(200, 300)
    assert list_violations(later_generation, Retirement(150, 150, 1, STREAM)) == []
    assert list_violations(later_generation) == ["P1 a tree that is not deleted stays to the end"]


def test_stream_must_end_and_be_audited_before_its_deletion():
    expected = ["every stream ends and is audited"]
    assert list_violations(Retirement(60, 60, 1, STREAM)) == expected
    assert list(check_history(MUTATIONS).violations) == expected


def test_history_without_evidence_fails():
    report = check_history([])
    report.require_evidence(REQUIRED_EVIDENCE)
    assert len(report.violations["evidence"]) == len(REQUIRED_EVIDENCE)
