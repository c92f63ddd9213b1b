"""The context of an activity: one process that changes objects which all mounts change."""

import os
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from random import Random

from promises.history import HistoryFile
from promises.layout import SHARED, Workload, open_descriptor


@dataclass(frozen=True)
class Activity:
    """`root` is a descriptor, so that no call reaches a restarted mount. An error ends the process.

    `deadline` is a value of `time.monotonic`.
    """

    workload: Workload
    root: int
    history: HistoryFile
    deadline: float
    random: Random = field(default_factory=Random)

    def is_running(self) -> bool:
        return time.monotonic() < self.deadline

    def open_shared(self, name: str, flags: int = os.O_RDWR) -> AbstractContextManager[int]:
        return open_descriptor(f"{SHARED}/{name}", flags, self.root)

    def make_header(self, start_ns: int) -> tuple[int, int, int, str, str]:
        """Returns the common fields of a record that ends now without an error."""
        return start_ns, time.time_ns(), self.workload.mount_index, "", ""

    def sleep_randomly(self, *choices_seconds: float) -> None:
        time.sleep(self.random.choice(choices_seconds))


ActivityFunction = Callable[[Activity], None]
