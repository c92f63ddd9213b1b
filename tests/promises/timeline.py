"""Finds the prefixes of a stream in which a key has a given value."""

import re
from bisect import bisect_left
from collections import defaultdict

from promises.history import ABSENT, UNKNOWN_INODE, Mutation

INODE_PATTERN = re.compile(r"#\d+")


class Timeline:
    def __init__(self, mutations: list[Mutation]) -> None:
        self.mutations = mutations
        self.accepted_count = max(
            (i + 1 for i, m in enumerate(mutations) if not m.error), default=0
        )
        self._start_times = [mutation.start_ns for mutation in mutations]
        self._end_times = [mutation.end_ns for mutation in mutations[: self.accepted_count]]
        self._changes: dict[str, list[tuple[int, str]]] = defaultdict(lambda: [(0, ABSENT)])
        for prefix, mutation in enumerate(mutations, 1):
            for key, value in mutation.effects.items():
                self._changes[key].append((prefix, value))
        self._labels = {key.partition("/")[0] for key in self._changes}

    def count_started(self, time_ns: int) -> int:
        return bisect_left(self._start_times, time_ns)

    def count_accepted(self, time_ns: int) -> int:
        return bisect_left(self._end_times, time_ns)

    def list_changes(self, key: str) -> list[tuple[int, str]]:
        """Returns each value of `key` with the first prefix that has it."""
        return self._changes[self._replace_unknown_inodes(key)]

    def find_prefixes(self, key: str, value: str) -> list[range]:
        changes = self.list_changes(key)
        value = self._replace_unknown_inodes(value)
        ends = [prefix for prefix, _ in changes[1:]] + [len(self.mutations) + 1]
        return [range(start, end) for (start, v), end in zip(changes, ends) if v == value]

    def _replace_unknown_inodes(self, text: str) -> str:
        return INODE_PATTERN.sub(lambda m: m[0] if m[0] in self._labels else UNKNOWN_INODE, text)
