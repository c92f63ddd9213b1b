"""Usage: summarize_tests.py ELAPSED_SECONDS REPORT_DIRECTORY

Prints each failed test with the end of its output, and then the totals in the format of pytest.
"""

import sys
from collections import Counter
from pathlib import Path
from xml.etree import ElementTree

EXCERPT_LENGTH = 600


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    if test_case.find("skipped[@type='pytest.xfail']") is not None:
        return "xfailed"
    return "skipped" if "skipped" in tags else "passed"


def print_failure(stage: str, test_case: ElementTree.Element) -> None:
    lines = [line for line in "".join(test_case.itertext()).splitlines() if line.strip()]
    # Lines that start with a bracket are GoogleTest's progress and the logs of nodes.
    excerpt = "\n".join(line for line in lines if not line.startswith("["))[-EXCERPT_LENGTH:]
    print(f"{excerpt}\nFAILED: {test_case.get('name')} in stage {stage}")


def print_summary(elapsed_seconds: str, report_directory: str) -> None:
    counts: Counter[str] = Counter()
    for path in sorted(Path(report_directory).glob("*.xml")):
        for test_case in ElementTree.parse(path).iter("testcase"):
            outcome = get_outcome(test_case)
            counts[outcome] += 1
            if outcome == "failed":
                print_failure(path.stem, test_case)
    totals = ", ".join(
        f"{counts[outcome]} {outcome}"
        for outcome in ("failed", "passed", "skipped", "xfailed")
        if counts[outcome]
    )
    print(f"===== {totals or 'no tests ran'} in {elapsed_seconds}.00s =====")


if __name__ == "__main__":
    print_summary(*sys.argv[1:])
