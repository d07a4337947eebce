"""The order in which pytest's workers get the tests, from how long each took in one full run.

To record those times again:

    scripts/test --junitxml report.xml && python -m tests.ordering report.xml
"""

import sys
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

import pytest

DURATIONS = Path(__file__).with_name("durations.txt")
LONG_FILE = 90  # seconds, above which a file's tests are handed out singly
LONG_TEST = 10  # seconds, above which a test's own time is recorded
NEW_FILE = 60  # seconds, for one that has no record


class Unit(NamedTuple):
    """Tests of one file that one worker runs in their order."""

    name: str
    file: str
    seconds: float
    items: list


def read_durations():
    lines = (line.split(maxsplit=1) for line in DURATIONS.read_text().splitlines())
    return {name: float(seconds) for seconds, name in lines}


def units_of(items, durations):
    """The longest come first, so that no worker is left to run one alone."""
    by_file = defaultdict(list)
    for item in items:
        by_file[item.nodeid.partition("::")[0]].append(item)
    units = [unit for file, own in by_file.items() for unit in _split(file, own, durations)]
    return sorted(units, key=lambda unit: -unit.seconds)


def _split(file, items, durations):
    """A short file stays whole, since its tests often share what they have worked out."""
    seconds = durations.get(file, NEW_FILE)
    single = [item for item in items if seconds > LONG_FILE and not _shares_a_fixture(item)]
    rest = [item for item in items if item not in single]
    known = sum(durations.get(item.nodeid, 0) for item in items)
    unknown = sum(item.nodeid not in durations for item in items)

    def time_of(item):
        return durations.get(item.nodeid) or max(seconds - known, 0) / max(unknown, 1)

    units = [Unit(item.nodeid, file, time_of(item), [item]) for item in single]
    return [*units, Unit(file, file, sum(map(time_of, rest)), rest)] if rest else units


def _shares_a_fixture(item):
    fixtures = item._fixtureinfo.name2fixturedefs.values()
    return any(one.scope in ("class", "module") for overrides in fixtures for one in overrides)


def hand_out(units):
    """The tests in their order, marked for `--dist loadgroup`."""
    for unit in units:
        if unit.name == unit.file:
            for item in unit.items:
                item.add_marker(pytest.mark.xdist_group(unit.file))
    return [item for unit in units for item in unit.items]


def record(report):
    seconds = Counter()
    for case in ElementTree.parse(report).iter("testcase"):
        file = case.get("classname").replace(".", "/") + ".py"
        name, time = case.get("name"), float(case.get("time"))
        seconds[file] += time
        if time > LONG_TEST:
            seconds[f"{file}::{name}"] = time
    DURATIONS.write_text("".join(f"{seconds[name]:.1f} {name}\n" for name in sorted(seconds)))


if __name__ == "__main__":
    record(sys.argv[1])
