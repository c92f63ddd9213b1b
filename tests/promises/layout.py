"""The names in the shared tree, and the encoding of its state as keys and values.

ROOT/observed/STREAM    the tree of a stream that other mounts read while it runs
ROOT/private-N/STREAM   the tree of any other stream of mount N
ROOT/pool-N/            created by mount N, thus on its shard; all observed streams use it
ROOT/finished/STREAM    marks a stream that has ended
ROOT/shared/            the objects of the sharing phases
ROOT/protected/         objects that the restricted mount may not change
"""

import os
import stat
import sys
import zlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from promises.history import ABSENT

OBSERVED = "observed"
FINISHED = "finished"
APPEND_LOG = "pool-0/log"
LOG_KEY = "log"
LOG_RECORD_BYTES = 64
SLOT_NAMES = ("a", "b", "c")
PUBLIC_DIRECTORY, PRIVATE_DIRECTORY, GUARDED_FILE = "public", "private", "guarded"
SECTOR_BYTES = 512
# On both sides of the limits of inline data, of a page and of a block.
SECTOR_OFFSETS = (0, 512, 1024, 4096, 61440, 65536, 131072)
UNPRIVILEGED_ID = 65534
SHARD_ID_SHIFT = 48
SHARED, REGISTER_FILE, CONTENDED_DIRECTORY = "shared", "registers", "directory"
TIMES_FILE = "times"
EXCLUSIVE_COUNTER_NAMES = ("flock-written", "fcntl-written", "flock-mapped", "fcntl-mapped")
SHARED_FLOCK_COUNTER, RANGE_COUNTERS = "flock-shared", "fcntl-ranges"
COUNTER_NAMES = (*EXCLUSIVE_COUNTER_NAMES, SHARED_FLOCK_COUNTER, RANGE_COUNTERS)
INTEGER_BYTES = 8
PROTECTED = "protected"
# The mode and the content. Root owns all of them.
PROTECTED_OBJECTS = {
    ".": (stat.S_IFDIR | 0o755, ""),
    "readable": (stat.S_IFREG | 0o644, "readable"),
    "secret": (stat.S_IFREG | 0o600, "secret"),
    "closed": (stat.S_IFDIR | 0o700, ""),
    "closed/file": (stat.S_IFREG | 0o644, "secret"),
    "sticky": (stat.S_IFDIR | 0o1777, ""),
    "sticky/file": (stat.S_IFREG | 0o644, "readable"),
}


@dataclass(frozen=True)
class Workload:
    """The settings of the recorder of one mount. `root` is the same directory on all mounts.

    The mount with a restricted credential has the index `mount_count`.
    """

    root: Path
    mount_index: int
    mount_count: int
    binary: Path
    seed: int
    fills_space: bool = False
    omitted_kinds: tuple[str, ...] = ()  # Save methods and kinds of fault episodes.

    def is_restricted(self) -> bool:
        return self.mount_index == self.mount_count


def format_stream_name(kind: str, mount_index: int, generation_index: int, thread: int) -> str:
    return f"{kind}-{mount_index}-{generation_index:06}-{thread}"


def parse_stream_name(stream: str) -> tuple[str, int, int]:
    """Returns the kind, the mount index and the generation index."""
    kind, mount_index, generation_index, _ = stream.split("-")
    return kind, int(mount_index), int(generation_index)


def get_parent_name(stream: str) -> str:
    kind, mount_index, _ = parse_stream_name(stream)
    return OBSERVED if kind == OBSERVED else f"private-{mount_index}"


def list_pool_names(mount_count: int) -> list[str]:
    return [f"pool-{index}" for index in range(mount_count)]


def list_shared_entries(stream: str, mount_count: int) -> list[tuple[str, str]]:
    """Returns the (directory, name) pairs that `stream` may use, starting with its own tree."""
    pools = list_pool_names(mount_count) if get_parent_name(stream) == OBSERVED else []
    return [(get_parent_name(stream), stream)] + [(pool, stream) for pool in pools]


def list_register_names(mount_count: int) -> list[str]:
    return [f"{kind}-{index}" for index in range(mount_count) for kind in ("written", "stored")]


def format_secret_name(mount_index: int) -> str:
    return f"secret-{mount_index}"


def encode_integer(value: int) -> bytes:
    return value.to_bytes(INTEGER_BYTES, sys.byteorder)


def decode_integer(data: bytes) -> int:
    return int.from_bytes(data[:INTEGER_BYTES], sys.byteorder)


def format_inode(status: os.stat_result) -> str:
    return f"#{status.st_ino}"


def read_inode_id(descriptor: int) -> int:
    """Unlike fstat, sends no request to the mount."""
    fields = Path(f"/proc/self/fdinfo/{descriptor}").read_text().split()
    return int(fields[fields.index("ino:") + 1])


def format_attributes(mode: int, user_id: int, size_bytes: int, link_count: int) -> str:
    return f"{mode:o},{user_id}" + (f",{size_bytes},{link_count}" if stat.S_ISREG(mode) else "")


def format_digest(data: bytes) -> str:
    return f"{len(data)}:{zlib.crc32(data):x}" if data else ABSENT


def format_log_record(stream: str, index: int) -> bytes:
    return f"{stream} {index}".ljust(LOG_RECORD_BYTES - 1).encode() + b"\n"


@contextmanager
def open_descriptor(path: str | Path, flags: int, parent: int | None = None) -> Iterator[int]:
    descriptor = os.open(path, flags | os.O_NOFOLLOW, dir_fd=parent)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
