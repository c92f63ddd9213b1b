"""Decides whether a recorded fault can explain a loss or an error on one mount.

A fault of servers or edges explains none. A history without recorded faults is from separate
machines, and may have had any fault at any time.
"""

from promises.history import DISCONNECTION_ERRORS, Fault, Record

# A process notices the effect of a fault only with its next call.
MAX_NOTICE_DELAY_NS = 10 * 10**9


def list_recent_faults(record: Record, faults: list[Fault]) -> list[Fault]:
    return [
        fault
        for fault in faults
        if fault.start_ns < record.end_ns and record.start_ns < fault.end_ns + MAX_NOTICE_DELAY_NS
    ]


def may_have_exited(record: Record, faults: list[Fault]) -> bool:
    """True if the daemon of the mount of `record` may have been killed or terminated."""
    recent_faults = list_recent_faults(record, faults)
    return not faults or any(record.mount_index in f.killed_mount_indexes for f in recent_faults)


def may_have_expired(record: Record, faults: list[Fault]) -> bool:
    """True if the mount of `record` may have been paused or cut off."""
    recent_faults = list_recent_faults(record, faults)
    return not faults or any(record.mount_index in f.isolated_mount_indexes for f in recent_faults)


def is_fault_error(record: Record, faults: list[Fault]) -> bool:
    """True for the errors of a dead daemon and of an expired session, after such a fault."""
    if record.error in DISCONNECTION_ERRORS:
        return may_have_exited(record, faults)
    return record.error == "EIO" and may_have_expired(record, faults)
