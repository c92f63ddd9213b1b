"""The sequences of mutations that a stream runs. Each generator yields between mutations."""

import errno
import os
import stat
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from random import Random

from promises.history import STORE_SAVE_METHODS, AccessRevocation, SpaceUsage
from promises.layout import (
    GUARDED_FILE,
    PRIVATE_DIRECTORY,
    PUBLIC_DIRECTORY,
    SECTOR_BYTES,
    SECTOR_OFFSETS,
    SLOT_NAMES,
    UNPRIVILEGED_ID,
)
from promises.mapping import PAGE_BYTES
from promises.stream import Stream
from promises.tree_model import Node

FILL_WRITE_BYTES = 32 * PAGE_BYTES
FILL_FILE_BYTES = 8 * FILL_WRITE_BYTES
# More pages than a refused write of FILL_WRITE_BYTES can leave free, each in a block of its own.
SPARSE_OFFSETS = range(15 * PAGE_BYTES, 48 * 16 * PAGE_BYTES, 16 * PAGE_BYTES)
UNIQUE_SECTOR_BYTES = 16
GUARD_METHODS = ("chmod", "chown", "acl", "ancestor", "move", "link", "link_chmod", "group")
HIDING_METHODS = ("move_chmod", "ancestor_create", "ancestor_move")
Slot = tuple[Node, str]


def make_similar(data: bytes) -> bytes:
    """Keeps only the start of each sector unique, so that mounts send the result as a delta."""
    result = bytearray(Random(0).randbytes(len(data)))
    for offset in range(0, len(data), SECTOR_BYTES):
        result[offset : offset + UNIQUE_SECTOR_BYTES] = data[offset : offset + UNIQUE_SECTOR_BYTES]
    return bytes(result)


def mutate_randomly(stream: Stream, top_slots: list[Slot], random: Random) -> None:
    """Applies at most one mutation. Directories occupy only `top_slots`."""
    directories = [d.entries[n] for d, n in top_slots if n in d.entries]
    slots = top_slots + [(d, n) for d in directories if d.is_directory() for n in SLOT_NAMES]
    parent, name = random.choice(slots)
    node = parent.entries.get(name)
    if node is None:
        is_directory = (parent, name) in top_slots and random.random() < 0.3
        mode = stat.S_IFDIR | 0o755 if is_directory else stat.S_IFREG | 0o644
        stream.create_node(parent, name, mode)
        return
    target, target_name = random.choice(top_slots if node.is_directory() else slots)
    replaced = target.entries.get(target_name)
    action = random.choice(["write"] * 4 + ["rename"] * 3 + ["link", "remove", "chmod", "truncate"])
    if action == "rename" and replaced is not node:
        if not replaced or replaced.is_directory() == node.is_directory() and not replaced.entries:
            stream.move_entry(parent, name, target, target_name)
    elif action == "chmod":
        stream.change_mode(parent, name, 0o700 | random.randrange(0o100))
    elif action == "remove" and not node.entries:
        stream.remove_entry(parent, name)
    elif node.is_directory():
        if node.entries:
            stream.remove_entry(node, min(node.entries))
    elif action == "link" and not replaced:
        stream.move_entry(parent, name, target, target_name, keeps_source=True)
    elif action == "truncate":
        stream.truncate_file(node, random.choice(SECTOR_OFFSETS))
    else:
        offset = random.choice(SECTOR_OFFSETS)
        is_large = offset % PAGE_BYTES == 0 and random.random() < 0.4
        size_bytes = PAGE_BYTES * random.randint(1, 20) if is_large else SECTOR_BYTES
        data = random.randbytes(size_bytes)
        stream.write_data(node, offset, make_similar(data) if is_large and data[0] % 2 else data)


def cycle_secrets(stream: Stream, tree: Node, random: Random) -> Iterator[None]:
    """Writes secrets only while the unprivileged user cannot open the file."""
    private = stream.create_node(tree, PRIVATE_DIRECTORY, stat.S_IFDIR | 0o700)
    while True:
        run_cycle = random.choice([tighten_and_write, erase_and_loosen] * 2 + [keep_unreachable])
        method = random.choice(HIDING_METHODS if run_cycle is keep_unreachable else GUARD_METHODS)
        yield from run_cycle(stream, tree, method, random.choice([SECTOR_BYTES, PAGE_BYTES]))
        yield from [None] * 3
        public = tree.entries[PUBLIC_DIRECTORY]
        for directory in (public, private):
            if directory.entries:
                stream.remove_entry(directory, GUARDED_FILE)
        stream.remove_entry(tree, PUBLIC_DIRECTORY)


def format_guarded_content(kind: str, method: str, node: Node, size_bytes: int) -> bytes:
    return f"{kind} {method} {node.label}".ljust(size_bytes).encode()


def tighten_and_write(stream: Stream, tree: Node, method: str, size_bytes: int) -> Iterator[None]:
    public = stream.create_node(tree, PUBLIC_DIRECTORY, stat.S_IFDIR | 0o755)
    permissions, user_id = (0o600, UNPRIVILEGED_ID) if method == "chown" else (0o644, 0)
    node = stream.create_node(public, GUARDED_FILE, stat.S_IFREG | permissions, user_id)
    stream.write_data(node, 0, format_guarded_content("before", method, node, size_bytes))
    private = tree.entries[PRIVATE_DIRECTORY]
    if method.startswith("link"):
        stream.move_entry(public, GUARDED_FILE, private, GUARDED_FILE, keeps_source=True)
    elif method == "group":
        stream.change_group(public, GUARDED_FILE, UNPRIVILEGED_ID)
    yield from [None] * 3
    start_ns = time.time_ns()
    if method == "link":
        stream.remove_entry(public, GUARDED_FILE)
    elif method == "link_chmod":
        stream.change_mode(private, GUARDED_FILE, 0o600)
    elif method == "chmod":
        stream.change_mode(public, GUARDED_FILE, 0o600)
    elif method == "group":
        stream.change_mode(public, GUARDED_FILE, 0o604)
    elif method == "chown":
        stream.change_owner(public, GUARDED_FILE, 0)
    elif method == "acl":
        stream.set_acl(node, 0)
    elif method == "ancestor":
        stream.change_mode(tree, PUBLIC_DIRECTORY, 0o700)
    else:
        stream.move_entry(public, GUARDED_FILE, private, GUARDED_FILE)
    secret = format_guarded_content("secret", method, node, size_bytes)
    header = (start_ns, time.time_ns(), stream.workload.mount_index, stream.name, "")
    stream.history.append_record(AccessRevocation(*header, secret.decode().strip()))
    stream.write_data(node, 0, secret)


def erase_and_loosen(stream: Stream, tree: Node, method: str, size_bytes: int) -> Iterator[None]:
    directory_mode = stat.S_IFDIR | (0o700 if method == "ancestor" else 0o755)
    public = stream.create_node(tree, PUBLIC_DIRECTORY, directory_mode)
    parent = tree.entries[PRIVATE_DIRECTORY] if method in ("move", "link", "link_chmod") else public
    permissions = 0o600 if method in ("chmod", "chown", "acl", "link_chmod", "group") else 0o644
    node = stream.create_node(parent, GUARDED_FILE, stat.S_IFREG | permissions)
    if method == "acl":
        stream.set_acl(node, 0)
    elif method == "group":
        stream.change_group(parent, GUARDED_FILE, UNPRIVILEGED_ID)
        stream.change_mode(parent, GUARDED_FILE, 0o604)
    elif method == "link_chmod":
        stream.move_entry(parent, GUARDED_FILE, public, GUARDED_FILE, keeps_source=True)
    stream.write_data(node, 0, format_guarded_content("erased", method, node, size_bytes))
    for _ in range(3):
        yield
        # The mode of one of these states admits the user together with the ACL of the other.
        if method == "acl" and node.mode & stat.S_IROTH:
            stream.change_mode(parent, GUARDED_FILE, 0o600)
            stream.remove_acl(node)
        elif method == "acl":
            stream.set_acl(node, 0)
    if size_bytes == PAGE_BYTES:
        stream.truncate_file(node, 0)
    stream.write_data(node, 0, format_guarded_content("after", method, node, size_bytes))
    if method in ("chmod", "link_chmod", "group"):
        stream.change_mode(parent, GUARDED_FILE, 0o644)
    elif method == "chown":
        stream.change_owner(public, GUARDED_FILE, UNPRIVILEGED_ID)
    elif method == "acl":
        stream.set_acl(node, os.R_OK)
    elif method == "ancestor":
        stream.change_mode(tree, PUBLIC_DIRECTORY, 0o755)
    else:
        stream.move_entry(parent, GUARDED_FILE, public, GUARDED_FILE, keeps_source=method == "link")


def keep_unreachable(stream: Stream, tree: Node, method: str, size_bytes: int) -> Iterator[None]:
    """No state lets the user open the file, but the path of one and the mode of another would."""
    public = stream.create_node(tree, PUBLIC_DIRECTORY, stat.S_IFDIR | 0o755)
    private = tree.entries[PRIVATE_DIRECTORY]
    if method == "ancestor_create":
        yield from [None] * 3
        stream.change_mode(tree, PUBLIC_DIRECTORY, 0o700)
    permissions = 0o644 if method == "ancestor_create" else 0o600
    node = stream.create_node(public, GUARDED_FILE, stat.S_IFREG | permissions)
    stream.write_data(node, 0, format_guarded_content("unreachable", method, node, size_bytes))
    yield from [None] * 3
    if method == "move_chmod":
        stream.move_entry(public, GUARDED_FILE, private, GUARDED_FILE)
        stream.change_mode(private, GUARDED_FILE, 0o644)
    elif method == "ancestor_move":
        stream.move_entry(tree, PUBLIC_DIRECTORY, private, PUBLIC_DIRECTORY)
        stream.change_mode(public, GUARDED_FILE, 0o644)
        yield from [None] * 3
        stream.change_mode(private, PUBLIC_DIRECTORY, 0o700)
        stream.move_entry(private, PUBLIC_DIRECTORY, tree, PUBLIC_DIRECTORY)


@contextmanager
def stop_at_enospc() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno != errno.ENOSPC:
            raise


def fill_and_delete(stream: Stream, tree: Node, random: Random) -> None:
    """Writes until ENOSPC, stores to a sparse file until a refusal, and deletes most files."""
    sparse_file = stream.create_node(tree, "sparse", stat.S_IFREG | 0o644)
    stream.truncate_file(sparse_file, SPARSE_OFFSETS.stop)
    with stop_at_enospc():
        while True:
            node = stream.create_node(tree, f"fill{len(tree.entries):06}", stat.S_IFREG | 0o644)
            while len(node.content) < FILL_FILE_BYTES:
                stream.write_data(node, len(node.content), random.randbytes(FILL_WRITE_BYTES))
            stream.close_file(node)
    stream.flush_mount()
    stream.save_mutations()
    with suppress(OSError):
        usage = os.fstatvfs(stream.root)
        header = (time.time_ns(), time.time_ns(), stream.workload.mount_index, stream.name)
        stream.history.append_record(SpaceUsage(*header, "", 1 - usage.f_bfree / usage.f_blocks))
    with stop_at_enospc():
        for offset in SPARSE_OFFSETS:
            stream.store_and_save(random.choice(STORE_SAVE_METHODS), sparse_file, offset)
    for name in sorted(tree.entries)[:-3]:
        stream.remove_entry(tree, name)
