"""Checks that everything read from a stream is a prefix that P1, P2 and P4 allow."""

import heapq
from dataclasses import dataclass

from promises.history import Audit, Observation, Save
from promises.report import Report
from promises.timeline import Timeline


@dataclass
class StreamOutcome:
    """`final_prefixes` are the prefixes that match all audits, in ascending order."""

    timeline: Timeline
    final_prefixes: list[int]

    def has_certain_loss(self) -> bool:
        return self.final_prefixes[-1] < self.timeline.accepted_count

    def count_saved(self, stream: str, save: Save) -> int:
        if save.stream == stream:
            return min(save.mutation_count, self.timeline.accepted_count)
        return self.timeline.count_accepted(save.start_ns)


def find_final_prefixes(timeline: Timeline, audits: list[Audit], report: Report) -> list[int]:
    """Returns no prefix after a violation."""
    prefixes = set(range(len(timeline.mutations) + 1))
    for audit in sorted(audits, key=lambda audit: audit.start_ns):
        report.evidence["P2 an ended stream is one prefix, on every mount"] += 1
        for key, value in audit.values.items():
            ranges = timeline.find_prefixes(key, value)
            remaining = {prefix for prefix in prefixes if any(prefix in r for r in ranges)}
            if not remaining:
                report.add_violation(
                    "P2 an ended stream is one prefix, on every mount",
                    f"stream={audit.stream} mount={audit.mount_index} start_ns={audit.start_ns}: "
                    f"{key}={value} holds in {ranges}, but earlier values hold in "
                    f"{min(prefixes)}..{max(prefixes)}; changes={timeline.list_changes(key)[-4:]}",
                )
                return []
            prefixes = remaining
    return sorted(prefixes)


class VisiblePrefix:
    """The longest prefix that completed reads have proved visible. Queries must ascend in time."""

    def __init__(self) -> None:
        self._pending: list[tuple[int, int]] = []
        self._prefix = 0

    def add_read(self, end_ns: int, prefix: int) -> None:
        heapq.heappush(self._pending, (end_ns, prefix))

    def get_prefix(self, time_ns: int) -> int:
        while self._pending and self._pending[0][0] < time_ns:
            self._prefix = max(self._prefix, heapq.heappop(self._pending)[1])
        return self._prefix


def check_observations(
    outcome: StreamOutcome,
    observations: list[Observation],
    saves: list[Save],
    clock_error_ns: int,
    report: Report,
) -> None:
    """Assigns each read the shortest allowed prefix, which constrains later reads the least."""
    timeline = outcome.timeline
    visible = {observation.mount_index: VisiblePrefix() for observation in observations}
    for observation in sorted(observations, key=lambda observation: observation.start_ns):
        start_ns = observation.start_ns - clock_error_ns
        last_saves = {save.stream: save for save in saves if save.end_ns < start_ns}.values()
        minimums = {
            "P1 a read includes what was saved before it": max(
                (outcome.count_saved(observation.stream, save) for save in last_saves), default=0
            ),
            "P2 a read includes what earlier reads saw": (
                visible[observation.mount_index].get_prefix(observation.start_ns)
            ),
            "P4 a read includes what was accepted before it and not discarded": min(
                timeline.count_accepted(start_ns), outcome.final_prefixes[0]
            ),
        }
        started_count = timeline.count_started(observation.end_ns + clock_error_ns)
        maximum = min(started_count, outcome.final_prefixes[-1])
        is_concurrent = timeline.count_accepted(start_ns) < timeline.accepted_count
        report.evidence["reads of a running stream"] += is_concurrent and started_count > 0
        for key, value in observation.values.items():
            prefix = judge_value(timeline, observation, key, value, minimums, maximum, report)
            for mount_index, visible_prefix in visible.items():
                delay_ns = 0 if mount_index == observation.mount_index else clock_error_ns
                visible_prefix.add_read(observation.end_ns + delay_ns, prefix)


def judge_value(
    timeline: Timeline,
    observation: Observation,
    key: str,
    value: str,
    minimums: dict[str, int],
    maximum: int,
    report: Report,
) -> int:
    """Returns the shortest allowed prefix with `value`, or 0 after a violation."""
    changes = timeline.list_changes(key)
    ranges = [r for r in timeline.find_prefixes(key, value) if r.start <= maximum]
    for check, minimum in {
        "P2 a read returns a written value that survives": 0,
        **minimums,
    }.items():
        ranges = [range(max(r.start, minimum), r.stop) for r in ranges if minimum < r.stop]
        # A minimum is evidence only if it excludes an older value of the key.
        is_judged = check not in minimums or len(changes) > 1 and changes[1][0] <= minimum
        report.evidence[check] += is_judged
        if not ranges:
            report.add_violation(
                check,
                f"stream={observation.stream} mount={observation.mount_index} "
                f"start_ns={observation.start_ns} end_ns={observation.end_ns}: {key}={value}, "
                f"minimum={minimum} maximum={maximum} changes={changes}",
            )
            return 0
    return ranges[0].start
