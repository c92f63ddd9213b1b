"""Checks what a restricted credential achieves, and what each name of a file shows."""

from collections import defaultdict

from promises.fault_scope import is_fault_error
from promises.history import Audit, Fault, ProtectedAudit, Record, RestrictedCall, select_records
from promises.layout import PROTECTED_OBJECTS
from promises.report import Report

FORBIDDEN_CHECK = "credentials: a restricted mount refuses a forbidden call"
PERMITTED_CHECK = "credentials: a restricted mount allows a permitted call"
ERROR_CHECK = "credentials: no other error of a restricted mount without a cause"
UNCHANGED_CHECK = "credentials: the protected objects are unchanged"
LOCAL_SECRET_CHECK = "P3 no unprivileged open on the writer's mount reads a secret"
RESTRICTED_SECRET_CHECK = "credentials: no open on a restricted mount reads a secret"
LINK_CHECK = "hard links: all names show the same content, and the link count is their number"
LINKED_SECRET_CHECK = "hard links: no second name reveals a secret"
PERMISSION_ERRORS = ("EACCES", "EPERM")


def check_restricted_calls(records: list[Record], faults: list[Fault], report: Report) -> None:
    for call in select_records(records, RestrictedCall):
        if call.error in ("", *PERMISSION_ERRORS):
            check = PERMITTED_CHECK if call.is_permitted else FORBIDDEN_CHECK
            report.judge_case(check, call.is_permitted == (not call.error), call)
        else:
            is_tree_absent = call.error == "ENOENT" and not call.is_permitted
            report.judge_case(ERROR_CHECK, is_tree_absent or is_fault_error(call, faults), call)
    expected = {name: [mode, 0, 0, 0, text] for name, (mode, text) in PROTECTED_OBJECTS.items()}
    for audit in select_records(records, ProtectedAudit):
        report.judge_case(UNCHANGED_CHECK, audit.objects == expected, audit)


def check_hard_links(audit: Audit, report: Report) -> None:
    files: dict[str, list[tuple[int, str]]] = defaultdict(list)
    for label, link_count, digest in audit.file_names:
        files[label].append((link_count, digest))
    for label, names in files.items():
        if len(names) > 1 or names[0][0] != 1:
            is_valid = set(names) == {(len(names), names[0][1])}
            subject = f"stream={audit.stream} start_ns={audit.start_ns} {label} has {names=}"
            report.judge_case(LINK_CHECK, is_valid, subject)
