"""The expected state of one stream's tree."""

import stat
from dataclasses import dataclass, field

from promises.history import ABSENT
from promises.layout import SECTOR_BYTES, SECTOR_OFFSETS, format_attributes, format_digest


@dataclass(eq=False)
class Node:
    """`label` is "#" and the inode number, or the name of a directory that streams share."""

    label: str
    mode: int
    descriptor: int = -1
    shard_id: int = 0
    user_id: int = 0
    link_count: int = 0
    content: bytes = b""
    entries: dict[str, "Node"] = field(default_factory=dict)

    def is_directory(self) -> bool:
        return stat.S_ISDIR(self.mode)

    def set_entry(self, name: str, node: "Node | None") -> None:
        if name in self.entries:
            self.entries.pop(name).link_count -= 1
        if node:
            self.entries[name] = node
            node.link_count += 1

    def write_content(self, offset: int, data: bytes) -> None:
        head = self.content[:offset].ljust(offset, b"\0")
        self.content = head + data + self.content[offset + len(data) :]

    def resize_content(self, size_bytes: int) -> None:
        self.content = self.content[:size_bytes].ljust(size_bytes, b"\0")

    def encode_state(self) -> dict[str, str]:
        attributes = format_attributes(self.mode, self.user_id, len(self.content), self.link_count)
        state = {f"entry/{name}": node.label for name, node in self.entries.items()}
        state["attributes"] = attributes
        if self.is_directory():
            state["names"] = ",".join(sorted(self.entries))
        else:
            state["content"] = format_digest(self.content)
            for offset in SECTOR_OFFSETS:
                sector = self.content[offset : offset + SECTOR_BYTES]
                state[f"sector/{offset}"] = format_digest(sector)
        return {f"{self.label}/{key}": value for key, value in state.items()}


def encode_nodes(nodes: list[Node]) -> dict[str, str]:
    return {key: value for node in nodes for key, value in node.encode_state().items()}


def compute_effects(before: dict[str, str], after: dict[str, str]) -> dict[str, str]:
    changed_keys = (k for k in before | after if before.get(k, ABSENT) != after.get(k, ABSENT))
    return {key: after.get(key, ABSENT) for key in changed_keys}
