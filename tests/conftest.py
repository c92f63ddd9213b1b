"""Selects and orders the tests of real programs."""

from collections import Counter
from pathlib import Path

import pytest

SLOW_TESTS_PATH = Path(__file__).parent / "slow_tests.txt"
DEFAULT_DURATION_SECONDS = 2


def read_durations():
    lines = SLOW_TESTS_PATH.read_text().splitlines()
    rows = [line.split(maxsplit=1) for line in lines if not line.startswith("#")]
    return {name: int(seconds) for seconds, name in rows}


def uses_module_fixture(item):
    definitions = item._fixtureinfo.name2fixturedefs.values()
    return any(overrides[-1].scope == "module" for overrides in definitions)


def get_group_name(item):
    """One worker runs a whole group, so that it starts the fixtures of a module only once."""
    return item.path.stem if uses_module_fixture(item) else item.nodeid


def sort_longest_first(items):
    durations = read_durations()
    group_durations = Counter()
    for item in items:
        group_durations[get_group_name(item)] += durations.get(item.name, DEFAULT_DURATION_SECONDS)
    items.sort(key=lambda item: -group_durations[get_group_name(item)])


def pytest_addoption(parser):
    parser.addoption("--shard", metavar="INDEX/COUNT", help="run every COUNT-th test from INDEX on")


@pytest.hookimpl(tryfirst=True)  # -m and xdist read the markers in this hook too.
def pytest_collection_modifyitems(config, items):
    for item in items:
        if uses_module_fixture(item):
            item.add_marker(pytest.mark.xdist_group(get_group_name(item)))
    if hasattr(config, "workerinput"):
        sort_longest_first(items)
    if shard := config.getoption("shard"):
        index, count = map(int, shard.split("/"))
        items[:] = items[index::count]
