"""Applies the calls of one stream to a mount and to the model, and records them."""

import errno
import os
import stat
import struct
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from promises.history import (
    STORE_SAVE_METHODS,
    UNKNOWN_INODE,
    HistoryFile,
    Mutation,
    Save,
    get_error_name,
)
from promises.layout import (
    APPEND_LOG,
    LOG_KEY,
    SHARD_ID_SHIFT,
    UNPRIVILEGED_ID,
    Workload,
    format_digest,
    format_inode,
    format_log_record,
    open_descriptor,
)
from promises.mapping import LIBC, MappedPage, check_result, map_page
from promises.tree_model import Node, compute_effects, encode_nodes

WRITE_SAVE_METHODS = ("close", "fsync", "fdatasync", "directory_fsync", "O_SYNC", "syncfs", "sync")
SAVE_METHODS = WRITE_SAVE_METHODS + STORE_SAVE_METHODS
ACL_NAME = "system.posix_acl_access"
ACL_VERSION = 2


def list_save_methods(path: Path) -> list[str]:
    """Omits syncfs unless `path` is on a fuseblk mount, as no other FUSE mount receives it."""
    command = ["findmnt", "--noheadings", "--output", "FSTYPE", "--target", str(path)]
    is_block_mount = subprocess.check_output(command, text=True).startswith("fuseblk")
    return [method for method in SAVE_METHODS if is_block_mount or method != "syncfs"]


def sync_directory(descriptor: int) -> None:
    with open_descriptor(".", os.O_RDONLY, descriptor) as directory:
        os.fsync(directory)


def sync_file_system(descriptor: int) -> None:
    with open_descriptor(".", os.O_RDONLY, descriptor) as directory:
        check_result(LIBC.syncfs(directory) == 0, "syncfs")


def capture_error(call: Callable[[], object]) -> OSError | None:
    try:
        call()
    except OSError as error:
        return error
    return None


def is_space_error(error: OSError | None) -> bool:
    """Such a call has no effect."""
    return error is not None and error.errno == errno.ENOSPC


@contextmanager
def forbid_space_error() -> Iterator[None]:
    """For saves and deletions. The exception ends the process, which fails the run."""
    try:
        yield
    except OSError as error:
        assert not is_space_error(error), "a save or a deletion failed with ENOSPC"
        raise


class Stream:
    """A method raises OSError after it has recorded a failed call.

    All calls are relative to the descriptor `root`, so that none reaches a restarted mount. Files
    stay open, because closing them would save.
    """

    def __init__(self, name: str, workload: Workload, root: int, history: HistoryFile) -> None:
        self.name = name
        self.workload = workload
        self.root = root
        self.history = history
        self.mutation_count = 0
        self.writable_descriptors: list[int] = []
        self._path_descriptors: list[int] = []
        self._log_records = b""

    def close_descriptors(self) -> None:
        for descriptor in self.writable_descriptors + self._path_descriptors:
            with suppress(OSError):
                os.close(descriptor)

    def open_shared_directory(self, name: str) -> Node:
        node = Node(name, stat.S_IFDIR, self._open_file(name, os.O_PATH, self.root))
        node.shard_id = os.fstat(node.descriptor).st_ino >> SHARD_ID_SHIFT
        return node

    def create_node(self, parent: Node, name: str, mode: int, user_id: int = 0) -> Node:
        node = Node(UNKNOWN_INODE, mode)
        flags = os.O_CREAT | os.O_EXCL | os.O_RDWR
        start_ns = time.time_ns()

        def create_object() -> None:
            if node.is_directory():
                os.mkdir(name, mode, dir_fd=parent.descriptor)
            else:
                node.descriptor = self._open_file(name, flags, parent.descriptor, mode)

        def identify_object() -> None:
            if node.is_directory():
                node.descriptor = self._open_file(name, os.O_PATH, parent.descriptor)
            status = os.fstat(node.descriptor)
            node.label, node.shard_id = format_inode(status), status.st_ino >> SHARD_ID_SHIFT

        error = capture_error(create_object)
        identification_error = None if error else capture_error(identify_object)
        before = parent.encode_state()
        if not is_space_error(error):
            parent.set_entry(name, node)
        effects = compute_effects(before, encode_nodes([parent, node]))
        operation_name = "mkdir" if node.is_directory() else "create"
        self._record_mutation(operation_name, start_ns, error, effects, [parent, node])
        if identification_error:
            raise identification_error
        if user_id:
            self.change_owner(parent, name, user_id)
        return node

    def write_data(self, node: Node, offset: int, data: bytes, is_sync: bool = False) -> None:
        """`data` must be whole pages or within one page, or the kernel splits the request."""
        flags = os.RWF_SYNC if is_sync else 0
        written_bytes = [len(data)]

        def write_file() -> None:
            written_bytes[0] = os.pwritev(node.descriptor, [data], offset, flags)

        def update_model() -> None:
            node.write_content(offset, data[: written_bytes[0]])

        self._mutate("O_SYNC" if is_sync else "write", write_file, update_model, [node])

    def truncate_file(self, node: Node, size_bytes: int) -> None:
        self._mutate(
            "truncate",
            lambda: os.ftruncate(node.descriptor, size_bytes),
            lambda: node.resize_content(size_bytes),
            [node],
        )

    def change_mode(self, parent: Node, name: str, permissions: int) -> None:
        node = parent.entries[name]
        self._mutate(
            "chmod",
            lambda: os.chmod(name, permissions, dir_fd=parent.descriptor),
            lambda: setattr(node, "mode", stat.S_IFMT(node.mode) | permissions),
            [node],
        )

    def change_owner(self, parent: Node, name: str, user_id: int) -> None:
        node = parent.entries[name]
        self._mutate(
            "chown",
            lambda: os.chown(name, user_id, -1, dir_fd=parent.descriptor),
            lambda: setattr(node, "user_id", user_id),
            [node],
        )

    def change_group(self, parent: Node, name: str, group_id: int) -> None:
        self._mutate(
            "chgrp",
            lambda: os.chown(name, -1, group_id, dir_fd=parent.descriptor),
            lambda: None,
            [parent.entries[name]],
        )

    def set_acl(self, node: Node, unprivileged_permissions: int) -> None:
        """Sets mode 0644, with a separate entry for the unprivileged user."""
        owner, user, group, mask, other = 0x01, 0x02, 0x04, 0x10, 0x20
        entries = {owner: 6, user: unprivileged_permissions, group: 4, mask: 4, other: 4}
        value = struct.pack("<I", ACL_VERSION) + b"".join(
            struct.pack("<HHi", tag, permissions, UNPRIVILEGED_ID if tag == user else -1)
            for tag, permissions in entries.items()
        )
        self._mutate(
            "setxattr",
            lambda: os.setxattr(node.descriptor, ACL_NAME, value),
            lambda: setattr(node, "mode", stat.S_IFREG | 0o644),
            [node],
        )

    def remove_acl(self, node: Node) -> None:
        self._mutate(
            "removexattr", lambda: os.removexattr(node.descriptor, ACL_NAME), lambda: None, [node]
        )

    def remove_entry(self, parent: Node, name: str) -> None:
        node = parent.entries[name]
        remove = os.rmdir if node.is_directory() else os.unlink
        self._mutate(
            "rmdir" if node.is_directory() else "unlink",
            lambda: remove(name, dir_fd=parent.descriptor),
            lambda: parent.set_entry(name, None),
            [parent, node],
        )

    def move_entry(
        self, source: Node, name: str, target: Node, target_name: str, keeps_source: bool = False
    ) -> None:
        node = source.entries[name]
        replaced_nodes = [target.entries[target_name]] if target_name in target.entries else []

        def move_object() -> None:
            move: Callable[..., None] = os.link
            if not keeps_source:
                move = os.rename
            move(name, target_name, src_dir_fd=source.descriptor, dst_dir_fd=target.descriptor)

        def update_model() -> None:
            target.set_entry(target_name, node)
            if not keeps_source:
                source.set_entry(name, None)

        nodes = [source, target, node, *replaced_nodes]
        self._mutate("link" if keeps_source else "rename", move_object, update_model, nodes)

    def append_log_record(self) -> None:
        """Appends to the file that the streams of all mounts share."""
        descriptor = self._open_file(APPEND_LOG, os.O_WRONLY | os.O_APPEND, self.root)
        record = format_log_record(self.name, self.mutation_count)
        self._log_records += record
        start_ns = time.time_ns()
        error = capture_error(lambda: os.write(descriptor, record))
        effects = {LOG_KEY: format_digest(self._log_records)}
        self._record_mutation("append", start_ns, error, effects, [])

    def write_and_save(self, method: str, node: Node, data: bytes) -> None:
        start_ns = time.time_ns()
        self.write_data(node, 0, data, is_sync=method == "O_SYNC")
        if method in STORE_SAVE_METHODS:
            return self.store_and_save(method, node, 0)
        calls: dict[str, Callable[[], object]] = {
            "close": lambda: self._reopen_file(node),
            "fsync": lambda: os.fsync(node.descriptor),
            "fdatasync": lambda: os.fdatasync(node.descriptor),
            "directory_fsync": lambda: sync_directory(self.root),
            "O_SYNC": lambda: None,
            "syncfs": lambda: sync_file_system(self.root),
            "sync": os.sync,
        }
        error = capture_error(calls[method])
        save = self._make_save(method, start_ns, error)
        if method == "sync":
            # sync reports no error. A later mutation fails if epochs were discarded before it.
            self.write_data(node, 0, data[::-1])
        self.history.append_record(save)
        if error:
            raise error

    def store_and_save(self, method: str, node: Node, offset: int) -> None:
        """Changes the byte at `offset`, the start of a page, through a mapping.

        The store and its save are one mutation, because the write-back orders a store.
        """
        value = node.content[offset] ^ 0xFF
        start_ns = time.time_ns()
        descriptor = self._open_file(f"/proc/self/fd/{node.descriptor}", os.O_RDWR, self.root)
        is_stored = False

        def store_byte() -> None:
            nonlocal is_stored
            page = stack.enter_context(map_page(descriptor, offset))
            self._store_byte(page, value, descriptor)
            is_stored = True
            if method == "msync":
                page.sync_page()
            elif method.startswith("fsync"):
                os.fsync(descriptor)
            else:
                self.writable_descriptors.remove(descriptor)
                os.close(descriptor)

        def update_model() -> None:
            node.write_content(offset, bytes([value]))

        with ExitStack() as stack:
            error = capture_error(lambda: self._mutate("store", store_byte, update_model, [node]))
            if is_stored:
                self.history.append_record(self._make_save(method, start_ns, error))
        if error:
            raise error

    def save_mutations(self) -> None:
        start_ns = time.time_ns()
        error = capture_error(lambda: sync_directory(self.root))
        self.history.append_record(self._make_save("directory_fsync", start_ns, error))
        if error:
            raise error

    def close_file(self, node: Node) -> None:
        """The last mutation must have changed `node`."""
        self.writable_descriptors.remove(node.descriptor)
        start_ns = time.time_ns()
        error = capture_error(lambda: os.close(node.descriptor))
        if error:
            self.history.append_record(self._make_save("close", start_ns, error))
            raise error

    def flush_mount(self) -> None:
        """Waits for the replay. Is no recorded save, because it may reach a restarted mount."""
        command = [self.workload.binary, "flush", self.workload.root]
        subprocess.run(list(map(str, command)), capture_output=True)

    def _store_byte(self, page: MappedPage, value: int, descriptor: int) -> None:
        """Translates a refusal into the mount's error, or into ENOSPC if the mount has none."""
        try:
            page.store_first_byte(value)
        except OSError as error:
            os.fsync(descriptor)
            if self.workload.fills_space:
                raise OSError(errno.ENOSPC, "the store was refused") from error
            raise

    def _make_save(self, method: str, start_ns: int, error: OSError | None) -> Save:
        header = (start_ns, time.time_ns(), self.workload.mount_index, self.name)
        return Save(*header, get_error_name(error), method, self.mutation_count)

    def _open_file(self, name: str, flags: int, parent: int, mode: int = 0) -> int:
        descriptor = os.open(name, flags, stat.S_IMODE(mode), dir_fd=parent)
        is_path = flags == os.O_PATH
        (self._path_descriptors if is_path else self.writable_descriptors).append(descriptor)
        return descriptor

    def _reopen_file(self, node: Node) -> None:
        old_descriptor = node.descriptor
        node.descriptor = self._open_file(f"/proc/self/fd/{old_descriptor}", os.O_RDWR, self.root)
        self.writable_descriptors.remove(old_descriptor)
        os.close(old_descriptor)

    def _mutate(
        self, name: str, call: Callable[[], object], update: Callable[[], None], nodes: list[Node]
    ) -> None:
        before = encode_nodes(nodes)
        start_ns = time.time_ns()
        error = capture_error(call)
        if not is_space_error(error):
            update()
        effects = compute_effects(before, encode_nodes(nodes))
        self._record_mutation(name, start_ns, error, effects, nodes)

    def _record_mutation(
        self,
        name: str,
        start_ns: int,
        error: OSError | None,
        effects: dict[str, str],
        nodes: list[Node],
    ) -> None:
        if is_space_error(error):
            effects = {}
        header = (start_ns, time.time_ns(), self.workload.mount_index, self.name)
        crosses_shards = len({node.shard_id for node in nodes}) > 1
        mutation = Mutation(*header, get_error_name(error), name, effects, crosses_shards)
        self.history.append_record(mutation)
        self.mutation_count += 1
        if error:
            raise error
