"""Finds the greatest of the values that were established before a given time."""

from bisect import bisect_left
from collections.abc import Iterable
from itertools import accumulate


class RunningMaximum:
    def __init__(self, timed_values: Iterable[tuple[int, int]]) -> None:
        """`timed_values` has (time_ns, value) pairs in any order."""
        pairs = sorted(timed_values)
        self._times = [time_ns for time_ns, _ in pairs]
        self._maximums = list(accumulate((value for _, value in pairs), max, initial=0))

    def get_before(self, time_ns: int) -> int:
        """Returns 0 if no value precedes `time_ns`."""
        return self._maximums[bisect_left(self._times, time_ns)]
