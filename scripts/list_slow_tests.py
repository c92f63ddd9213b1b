"""Usage: list_slow_tests.py build/reports/{cluster,reproducers}.xml >tests/slow_tests.txt

Lists the longest tests of the JUnit reports, so that later runs start them first.
"""

import sys
from xml.etree import ElementTree

MIN_DURATION_SECONDS = 30


def print_slow_tests(report_paths: list[str]) -> None:
    print("# Seconds and name of the tests that start first. From scripts/list_slow_tests.py.")
    rows = [
        # xdist appends the group's name after "@".
        (round(float(test_case.attrib["time"])), test_case.attrib["name"].partition("@")[0])
        for path in report_paths
        for test_case in ElementTree.parse(path).iter("testcase")
    ]
    for duration_seconds, name in sorted(rows, reverse=True):
        if duration_seconds >= MIN_DURATION_SECONDS:
            print(duration_seconds, name)


if __name__ == "__main__":
    print_slow_tests(sys.argv[1:])
