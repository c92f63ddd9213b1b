"""Activities in which all mounts read and increment counters under file locks."""

import fcntl
import os
import time
from collections.abc import Callable
from contextlib import ExitStack
from dataclasses import replace

from promises.activity import Activity
from promises.history import LockedIncrement, get_error_name
from promises.layout import INTEGER_BYTES, RANGE_COUNTERS, decode_integer, encode_integer
from promises.mapping import MappedPage, map_page
from promises.stream import forbid_space_error

RANGE_COUNTER_COUNT = 4


def read_counter(descriptor: int, index: int = 0) -> int:
    return decode_integer(os.pread(descriptor, INTEGER_BYTES, index * INTEGER_BYTES))


class LockedCounter:
    """`name` is "flock" or "fcntl", a dash, and "written" or "mapped".

    A written counter has a separate lock file. A mapped counter is locked itself, and each store is
    followed by a write to the separate file, because a store returns no error.
    """

    def __init__(self, activity: Activity, name: str, stack: ExitStack) -> None:
        self._activity = activity
        self._name = name
        self._set_lock: Callable[[int, int], None] = fcntl.flock
        if name.startswith("fcntl"):
            self._set_lock = fcntl.lockf
        self._counter = stack.enter_context(activity.open_shared(name))
        separate_file = stack.enter_context(activity.open_shared(f"{name}.lock"))
        self._page: MappedPage | None = None
        self._locked_file, self._written_file = separate_file, self._counter
        if name.endswith("mapped"):
            self._page = stack.enter_context(map_page(self._counter))
            self._locked_file, self._written_file = self._counter, separate_file

    def increment_value(self) -> None:
        """Unlocks before it saves, so the next holder depends on the recall."""
        self._set_lock(self._locked_file, fcntl.LOCK_EX)
        record = LockedIncrement(*self._activity.make_header(time.time_ns()), self._name)
        try:
            value = self._page.load_integer(0) if self._page else read_counter(self._counter)
            self._activity.sleep_randomly(0, 0.01, 0.1, 0.3)
            if self._page:
                self._page.store_integer(0, value + 1)
            change_ns = time.time_ns()
            os.pwrite(self._written_file, encode_integer(value + 1), 0)
            record = replace(record, old_value=value, change_ns=change_ns)
            self._set_lock(self._locked_file, fcntl.LOCK_UN)
            with forbid_space_error():
                os.fsync(self._counter)
        except OSError as error:
            record = replace(record, error=get_error_name(error))
            raise
        finally:
            self._activity.history.append_record(replace(record, end_ns=time.time_ns()))


def increment_counter(name: str, activity: Activity) -> None:
    with ExitStack() as stack:
        counter = LockedCounter(activity, name, stack)
        while activity.is_running():
            counter.increment_value()


class LockedCounterArray:
    """`RANGE_COUNTERS` has byte-range locks. Any other `name` has one counter, under `flock`."""

    def __init__(self, activity: Activity, name: str, stack: ExitStack) -> None:
        self._activity = activity
        self._name = name
        self._counters = stack.enter_context(activity.open_shared(name))
        self._separate_file = stack.enter_context(activity.open_shared(f"{name}.lock"))
        self.counter_count = RANGE_COUNTER_COUNT if name == RANGE_COUNTERS else 1

    def access_range(self, indices: range, is_shared: bool) -> None:
        """Increments the counters at `indices`, or only reads them if `is_shared`.

        A shared holder writes to the separate file instead, which fails if it has lost the lock.
        """
        self._set_lock(fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX, indices)
        header = self._activity.make_header(time.time_ns())
        record = LockedIncrement(*header, self._name, is_shared=is_shared)
        values = [0] * len(indices)
        try:
            values = [read_counter(self._counters, index) for index in indices]
            self._activity.sleep_randomly(0, 0.01, 0.1, 0.3)
            written_file = self._separate_file if is_shared else self._counters
            data = b"".join(encode_integer(value + 1) for value in values)
            change_ns = time.time_ns()
            os.pwrite(written_file, data, indices.start * INTEGER_BYTES)
            record = replace(record, change_ns=change_ns)
            self._set_lock(fcntl.LOCK_UN, indices)
            with forbid_space_error():
                os.fsync(written_file)
        except OSError as error:
            record = replace(record, error=get_error_name(error))
            raise
        finally:
            record = replace(record, end_ns=time.time_ns())
            for index, value in zip(indices, values):
                counter_record = replace(record, counter_index=index, old_value=value)
                self._activity.history.append_record(counter_record)

    def _set_lock(self, operation: int, indices: range) -> None:
        if self._name == RANGE_COUNTERS:
            size_bytes, offset = len(indices) * INTEGER_BYTES, indices.start * INTEGER_BYTES
            fcntl.lockf(self._counters, operation, size_bytes, offset)
        else:
            fcntl.flock(self._counters, operation)


def access_counter_ranges(name: str, activity: Activity) -> None:
    with ExitStack() as stack:
        counters = LockedCounterArray(activity, name, stack)
        while activity.is_running():
            start, stop = sorted(activity.random.sample(range(counters.counter_count + 1), 2))
            counters.access_range(range(start, stop), is_shared=activity.random.random() < 0.5)
