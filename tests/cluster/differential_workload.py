"""Draws the calls of the differential test from a seed."""

import os
import random
import stat
import struct
from dataclasses import dataclass

import differential_calls as calls
from posix_support import FILE_CAPABILITY
from system_calls import (
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE,
    FALLOC_FL_ZERO_RANGE,
    RENAME_EXCHANGE,
    RENAME_NOREPLACE,
)

NAMES = ["a", "b", "c", "d", "e"] * 6 + [os.fsdecode(b"\xff \n"), "n" * 255, "n" * 256]
MAX_PATH_COUNT = 40
MAX_OPEN_FILE_COUNT = 6
USER_IDS = [0, 4321, 4322]
GROUP_IDS = [0, 5321, 5322]
# Around the limit of inline data, a page and the block boundaries.
OFFSETS = [0, 0, 1024, 4096, 65536, 2 * 65536, 5 * 65536]
ATTRIBUTE_NAMES = ["user.a", "user.b", "user.", "trusted.a", "unknown.a"]
ACL_NAMES = ["system.posix_acl_access", "system.posix_acl_default"]
ALLOCATION_MODES = [
    0,
    FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
    FALLOC_FL_ZERO_RANGE,
    FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE,
]


@dataclass(frozen=True)
class Caller:
    user_id: int = 0
    group_id: int = 0
    supplementary_group_ids: tuple = ()
    umask: int = 0o022


def encode_acl(user_id, group_id, permissions):
    """`permissions` are those of the owner, user, owning group, group, mask and others."""
    tags = [(0x01, -1), (0x02, user_id), (0x04, -1), (0x08, group_id), (0x10, -1), (0x20, -1)]
    entries = [struct.pack("<HHi", tag, bits, id) for (tag, id), bits in zip(tags, permissions)]
    return struct.pack("<I", 2) + b"".join(entries)


class Workload:
    def __init__(self, seed):
        self._random = random.Random(seed)
        self._paths = []
        self._handle_count = 0

    def draw_caller(self):
        umask = self._random.choice([0, 0, 0o022, 0o027])
        if self._random.random() < 0.5:
            return Caller(umask=umask)
        groups = tuple(self._random.sample(GROUP_IDS, self._random.randrange(2)))
        return Caller(
            self._random.choice(USER_IDS[1:]), self._random.choice(GROUP_IDS[1:]), groups, umask
        )

    def draw_call(self, paths, handles):
        """Returns (function, argument...) for a tree with these paths and open files."""
        self._paths = paths
        if handles and self._random.random() < 0.4:
            handle = self._random.choice(handles)
            if len(handles) > MAX_OPEN_FILE_COUNT:
                return calls.close_file, handle
            function, *arguments = self._random.choice(self._list_file_calls())
            return function, handle, *arguments
        candidates = self._list_path_calls() + self._list_attribute_calls()
        if len(paths) < MAX_PATH_COUNT:
            candidates += 2 * self._list_creating_calls()
        return self._random.choice(candidates)

    def _draw_path(self, new_name_chance=0.1):
        if self._paths and self._random.random() >= new_name_chance:
            return self._random.choice(self._paths)
        directories = [path for path in self._paths if stat.S_ISDIR(os.lstat(path).st_mode)]
        parents = self._paths if self._random.random() < 0.1 else directories
        # Short enough for PATH_MAX after any renames.
        parents = [".", *(path for path in parents if path.count("/") < 4)]
        return f"{self._random.choice(parents)}/{self._random.choice(NAMES)}"

    def _draw_mode(self):
        permissions = self._random.choice([0o777, 0o777, 0o775, 0o666, self._random.getrandbits(9)])
        return permissions | self._random.choice([0, 0, 0, self._random.getrandbits(3) << 9])

    def _draw_offset(self):
        return max(0, self._random.choice(OFFSETS) + self._random.choice([0, 0, -1, 1, 700]))

    def _draw_open_call(self, flags, new_name_chance):
        self._handle_count += 1
        flags |= self._random.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR, os.O_RDWR])
        for flag in [os.O_TRUNC, os.O_APPEND, os.O_EXCL, os.O_NOFOLLOW]:
            flags |= flag if self._random.random() < 0.15 else 0
        path = self._draw_path(new_name_chance)
        return calls.open_file, self._handle_count, path, flags, self._draw_mode()

    def _list_creating_calls(self):
        path = self._draw_path(0.9)
        node_type = self._random.choice([stat.S_IFREG, stat.S_IFIFO, stat.S_IFSOCK])
        # Without "..", so that no path leaves the tree.
        target = "/".join(self._random.choices(NAMES, k=self._random.randint(1, 2)))
        return [
            self._draw_open_call(os.O_CREAT, 0.7),
            self._draw_open_call(os.O_CREAT, 0.7),
            (calls.make_directory, path, self._draw_mode()),
            (calls.make_node, path, node_type | self._draw_mode(), 0),
            (calls.make_symlink, target, path),
            (calls.make_link, self._draw_path(), path),
        ]

    def _list_path_calls(self):
        path = self._draw_path()
        flags = self._random.choice([RENAME_NOREPLACE, RENAME_EXCHANGE])
        return [
            self._draw_open_call(0, 0.1),
            self._draw_open_call(0, 0.1),
            (calls.get_attributes, path, self._random.random() < 0.5),
            (calls.check_access, path, self._random.getrandbits(3)),
            (calls.list_directory, path),
            (calls.read_symlink, path),
            (calls.unlink_file, path),
            (calls.unlink_file, path),
            (calls.remove_directory, path),
            (calls.rename_path, path, self._draw_path(0.5), 0),
            (calls.rename_path, path, self._draw_path(0.3), flags),
            (calls.truncate_path, path, self._draw_offset()),
        ]

    def _list_attribute_calls(self):
        choose = self._random.choice
        path = self._draw_path()
        time_ns = self._random.randrange(-(10**18), 10**18)
        value = self._random.randbytes(choose([0, 1, 200]))
        flags = choose([0, 0, os.XATTR_CREATE, os.XATTR_REPLACE])
        permissions = self._random.choices([7, 7, 6, 5, 4, 0], k=6)
        acl = encode_acl(choose(USER_IDS), choose(GROUP_IDS), permissions)
        # Never both -1; see the differences in docs/posix.md.
        user_id = choose([-1, *USER_IDS])
        group_id = choose(GROUP_IDS if user_id == -1 else [-1, *GROUP_IDS])
        return [
            (calls.change_mode, path, self._draw_mode()),
            (calls.change_mode, path, self._draw_mode()),
            (calls.change_owner, path, user_id, group_id),
            (calls.set_times, path, time_ns),
            (calls.set_times, path, choose([None, time_ns])),
            (calls.set_extended_attribute, path, choose(ATTRIBUTE_NAMES), value, flags),
            (calls.set_extended_attribute, path, choose(ACL_NAMES), acl, 0),
            (calls.set_extended_attribute, path, "security.capability", FILE_CAPABILITY, 0),
            (calls.remove_extended_attribute, path, choose(ATTRIBUTE_NAMES + ACL_NAMES)),
            (calls.get_extended_attributes, path),
        ]

    def _list_file_calls(self):
        offset, size_bytes = self._draw_offset(), self._draw_offset()
        seed = self._random.getrandbits(16)
        return [
            (calls.close_file,),
            (calls.get_file_attributes,),
            (calls.read_data, offset, size_bytes),
            (calls.read_sparse_data,),
            (calls.write_data, offset, size_bytes, seed),
            (calls.write_data, offset, size_bytes % 5000, seed),
            (calls.write_mapped_data, offset, size_bytes, seed),
            (calls.truncate_file, offset),
            (calls.allocate_file, self._random.choice(ALLOCATION_MODES), offset, size_bytes),
            (calls.sync_file,),
        ]
