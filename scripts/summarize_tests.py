"""Usage: summarize_tests.py ELAPSED_SECONDS JUNIT_REPORT...

Prints the totals of the reports in the format of pytest.
"""

import sys
from collections import Counter
from xml.etree import ElementTree


def get_outcome(test_case: ElementTree.Element) -> str:
    tags = {child.tag for child in test_case}
    if tags & {"failure", "error"}:
        return "failed"
    if test_case.find("skipped[@type='pytest.xfail']") is not None:
        return "xfailed"
    return "skipped" if "skipped" in tags else "passed"


def print_summary(elapsed_seconds: str, *report_paths: str) -> None:
    counts = Counter(
        get_outcome(test_case)
        for path in report_paths
        for test_case in ElementTree.parse(path).iter("testcase")
    )
    totals = ", ".join(
        f"{counts[outcome]} {outcome}"
        for outcome in ("failed", "passed", "skipped", "xfailed")
        if counts[outcome]
    )
    print(f"===== {totals} in {elapsed_seconds}.00s =====")


if __name__ == "__main__":
    print_summary(*sys.argv[1:])
