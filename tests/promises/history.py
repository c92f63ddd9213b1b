"""The records of a history, and their files of JSON lines.

A stream is the sequence of mutations that one thread applies to a tree of its own. The state of the
tree is a map from keys to values, and prefix N is the state after the first N mutations. A
generation is a set of streams that run concurrently on one mount, between two recoveries. A
sharing phase runs between two generations, and changes objects that all mounts change.
"""

import errno
import json
import threading
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

# The value of a key that no mutation has set.
ABSENT = "absent"
# Stands for the inode number of an object whose creator could not learn it.
UNKNOWN_INODE = "#?"
DISCONNECTION_ERRORS = ("ENOTCONN", "ECONNABORTED")
STORE_SAVE_METHODS = ("msync", "fsync after a store", "close after a store")
MIN_LEASE_NS = 10**9
LOCK_PHASE = "locks"
SECRET_MAPPING_ACTIVITY = "store_beside_secrets"


@dataclass(frozen=True)
class Record:
    """`error` is the name of an errno, or empty. Times are from the clock of the mount's host."""

    start_ns: int
    end_ns: int
    mount_index: int = 0
    stream: str = ""
    error: str = ""


@dataclass(frozen=True)
class Mutation(Record):
    """One system call. ENOSPC has no effects; any other failure ends the stream and may have."""

    name: str = ""
    effects: dict[str, str] = field(default_factory=dict)
    crosses_shards: bool = False


@dataclass(frozen=True)
class Save(Record):
    """Covers `mutation_count` mutations, and all on its mount that ended before `start_ns`."""

    method: str = ""
    mutation_count: int = 0


@dataclass(frozen=True)
class Generation(Record):
    """`probe_errors` has the results of calls made after a failure and before the recovery."""

    streams: list[str] = field(default_factory=list)
    probe_errors: dict[str, str] = field(default_factory=dict)
    recovery_report: str = ""


@dataclass(frozen=True)
class MaintenanceFailure(Record):
    """A call that failed between two generations, and the recovery that followed."""

    message: str = ""
    recovery_report: str = ""


@dataclass(frozen=True)
class Observation(Record):
    """Values that were each current at some instant of the interval."""

    values: dict[str, str] = field(default_factory=dict)


@dataclass(frozen=True)
class ReadFailure(Record):
    """`call` is the source line that failed."""

    call: str = ""


@dataclass(frozen=True)
class Audit(Observation):
    """The complete tree of a stream that has ended.

    `file_names` has the inode, link count and digest that each name of a regular file gave.
    """

    file_names: list[tuple[str, int, str]] = field(default_factory=list)


@dataclass(frozen=True)
class Retirement(Record):
    """The deletion of a stream's tree. Reads that end after its start are not judged."""


@dataclass(frozen=True)
class AccessRevocation(Record):
    """The call that closed a file to the unprivileged user, before `content` was written to it."""

    content: str = ""


@dataclass(frozen=True)
class SecretRead(Record):
    """An unprivileged open and read. After a secret, the same path is opened and read again."""

    content: str = ""
    second_content: str = ""
    is_restricted: bool = False


@dataclass(frozen=True)
class RestrictedCall(Record):
    """A call by root on the mount with a restricted credential."""

    name: str = ""
    is_permitted: bool = False


@dataclass(frozen=True)
class ProtectedAudit(Record):
    """The mode, owner, group, extended attribute count and content of each protected object."""

    objects: dict[str, list[object]] = field(default_factory=dict)


@dataclass(frozen=True)
class SharingPhase(Record):
    """`errors` has the errno or signal name that ended each failed activity or the final save."""

    kind: str = ""
    errors: list[str] = field(default_factory=list)
    recovery_report: str = ""
    has_sent_deltas: bool = False  # Since the mount started.


@dataclass(frozen=True)
class ActivityFailure(Record):
    """Starts after the exit of the activity `name`, and covers a query of the mount's status.

    The mount's session began at `session_start_ns` or later. It is 0 if the query failed.
    """

    name: str = ""
    session_start_ns: int = 0


@dataclass(frozen=True)
class SecretOpen(Record):
    """A successful open of another mount's secret by `SECRET_MAPPING_ACTIVITY`."""

    inode_id: int = 0


@dataclass(frozen=True)
class SecretClose(Record):
    """No call on the descriptor of the mount's latest `SecretOpen` failed, and it is closed."""


@dataclass(frozen=True)
class SecretRemoval(Record):
    """The unlink of the only name of a secret. It may have taken effect despite an error."""

    inode_id: int = 0


@dataclass(frozen=True)
class RegisterWrite(Record):
    """A store or write, and the end of its successful save. The values of a register ascend."""

    name: str = ""
    value: int = 0
    saved_ns: int = 0


@dataclass(frozen=True)
class RegisterRead(Record):
    """The values of all registers, and in an audit also those of the counters."""

    values: dict[str, int] = field(default_factory=dict)


@dataclass(frozen=True)
class MappedSecret(Record):
    """What a dirty mapped page held, and then the mode and the content after its msync."""

    mapped_content: str = ""
    mode: int = 0
    content: str = ""


@dataclass(frozen=True)
class LockedIncrement(Record):
    """Starts once the lock is acquired, and is saved unless it has an error.

    `change_ns` is the start of the write under the lock, or 0 if that write did not succeed.
    A lock has one record for each counter in its range, at `counter_index` in the file `name`.
    With `is_shared`, the counter is only read, and the write goes to another file.
    """

    name: str = ""
    old_value: int = 0
    change_ns: int = 0
    counter_index: int = 0
    is_shared: bool = False


@dataclass(frozen=True)
class DirectoryChange(Record):
    """`subdirectory_count` is this mount's afterwards. An unsaved change may have no effect."""

    subdirectory_count: int = 0
    is_saved: bool = False


@dataclass(frozen=True)
class DirectoryStatus(Record):
    """`is_saved` means that a later save succeeded, so the status shows no discarded change."""

    link_count: int = 0
    mtime_ns: int = 0
    ctime_ns: int = 0
    is_saved: bool = False


@dataclass(frozen=True)
class FileTimes(Record):
    """A `utimensat` or a `stat`. A change that has not returned may take effect at any time."""

    atime_ns: int = 0
    mtime_ns: int = 0
    is_change: bool = False
    has_returned: bool = True
    is_saved: bool = False


@dataclass(frozen=True)
class SpaceUsage(Record):
    """The used part of the capacity after an ENOSPC."""

    used_fraction: float = 0.0


@dataclass(frozen=True)
class Fault(Record):
    """Faults that were in force together, as "ACTION NODE", until the cluster was healthy again."""

    kind: str = ""
    actions: list[str] = field(default_factory=list)
    has_edges: bool = False
    isolated_mount_indexes: list[int] = field(default_factory=list)  # Paused or cut off.
    killed_mount_indexes: list[int] = field(default_factory=list)


RECORD_TYPES: dict[str, type[Record]] = {
    record_type.__name__: record_type for record_type in [*Record.__subclasses__(), Audit]
}
RecordType = TypeVar("RecordType", bound=Record)


def select_records(records: Iterable[Record], record_type: type[RecordType]) -> list[RecordType]:
    """Returns the records of exactly `record_type`."""
    return [r for r in records if isinstance(r, record_type) and type(r) is record_type]


def get_error_name(error: OSError | None) -> str:
    return "" if error is None else errno.errorcode[error.errno]


class HistoryFile:
    """Appends records. Thread-safe."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("a", buffering=1)
        self._lock = threading.Lock()

    def append_record(self, record: Record) -> None:
        fields = {name: value for name, value in vars(record).items() if value != ""}
        line = json.dumps([type(record).__name__, fields], separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")


def read_history(directory: Path) -> Iterator[Record]:
    """Yields the records of all history files under `directory`."""
    for path in sorted(directory.rglob("*.jsonl")):
        with path.open() as file:
            for type_name, fields in map(json.loads, file):
                yield RECORD_TYPES[type_name](**fields)
