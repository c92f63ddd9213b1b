"""The result of a check."""

from collections import Counter
from dataclasses import dataclass, field

PRINTED_VIOLATION_COUNT = 5


@dataclass
class Report:
    """`evidence` counts, by check, the cases in which a violation could have shown."""

    evidence: Counter[str] = field(default_factory=Counter)
    violations: dict[str, list[str]] = field(default_factory=dict)

    def add_violation(self, check: str, message: str) -> None:
        self.violations.setdefault(check, []).append(message)

    def judge_case(self, check: str, is_valid: bool, subject: object) -> None:
        self.evidence[check] += 1
        if not is_valid:
            self.add_violation(check, str(subject))

    def require_evidence(self, checks: list[str]) -> None:
        for check in checks:
            if self.evidence[check] == 0:
                self.add_violation("evidence", f"no case of {check!r} was judged")

    def format_text(self) -> str:
        lines = [f"{count:9} {check}" for check, count in sorted(self.evidence.items()) if count]
        for check, messages in sorted(self.violations.items()):
            lines.append(f"VIOLATED {len(messages)} times: {check}")
            lines += [f"    {message}" for message in messages[:PRINTED_VIOLATION_COUNT]]
        return "\n".join(lines)
