"""Finds the failures that come from an open file which was destroyed after an expiry."""

from collections.abc import Sequence

from promises.history import (
    DISCONNECTION_ERRORS,
    MIN_LEASE_NS,
    SECRET_MAPPING_ACTIVITY,
    ActivityFailure,
    Record,
    SecretClose,
    SecretOpen,
    SecretRemoval,
    select_records,
)


def list_orphan_failures(records: list[Record], clock_error_ns: int) -> list[ActivityFailure]:
    """Returns the failures for which `records` prove both the expiry and the removal."""
    failures = select_records(records, ActivityFailure)
    failures = [failure for failure in failures if failure.name == SECRET_MAPPING_ACTIVITY]
    events = [*failures, *(r for r in records if isinstance(r, SecretOpen | SecretClose))]
    removals = select_records(records, SecretRemoval)
    return [
        failure
        for failure in failures
        if failure.error in ("ESTALE", "SIGBUS")
        and (secret := find_open_secret(events, failure))
        and has_session_expired(secret, failure)
        and any(is_removed(secret, r, failure.start_ns + clock_error_ns) for r in removals)
    ]


def find_open_secret(events: Sequence[Record], failure: ActivityFailure) -> SecretOpen | None:
    """An earlier failure among `events` has closed the descriptor too."""
    earlier_events = (
        e for e in events if e.mount_index == failure.mount_index and e.start_ns < failure.start_ns
    )
    event = max(earlier_events, key=lambda e: e.start_ns, default=None)
    return event if isinstance(event, SecretOpen) else None


def has_session_expired(secret: SecretOpen, failure: ActivityFailure) -> bool:
    """An open needs a valid lease, so the next session begins at least `MIN_LEASE_NS` later."""
    return (
        secret.start_ns < failure.session_start_ns
        and failure.start_ns - secret.start_ns >= MIN_LEASE_NS
    )


def is_removed(secret: SecretOpen, removal: SecretRemoval, before_ns: int) -> bool:
    return (
        removal.inode_id == secret.inode_id
        and removal.mount_index != secret.mount_index
        and removal.error in ("", "EIO", *DISCONNECTION_ERRORS)
        and removal.start_ns < before_ns
    )
