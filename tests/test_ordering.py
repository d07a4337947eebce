"""The suite's own order loses no test, and `--quick` finds a change's tests."""

from types import SimpleNamespace

from tests import choosing, ordering


def item(name, scope="function"):
    fixtures = SimpleNamespace(name2fixturedefs={"lake": [SimpleNamespace(scope=scope)]})
    return SimpleNamespace(nodeid=name, _fixtureinfo=fixtures)


def test_only_a_long_file_is_split_and_those_that_share_a_lake_stay_together():
    items = [item("short.py::a"), item("short.py::b"), item("new.py::a"), item("long.py::a")]
    items += [item("long.py::b", "module"), item("long.py::c"), item("long.py::d", "module")]
    units = ordering.units_of(items, {"short.py": 5, "long.py": 260, "long.py::c": 200})
    assert [[one.nodeid for one in unit.items] for unit in units] == [
        ["long.py::c"],
        ["new.py::a"],
        ["long.py::b", "long.py::d"],
        ["long.py::a"],
        ["short.py::a", "short.py::b"],
    ]


def test_a_change_brings_its_own_test_files_and_those_with_its_words():
    files = [
        str(path.relative_to(choosing.ROOT)) for path in choosing.ROOT.glob("tests/*/test_*.py")
    ]
    units = [ordering.Unit(file, file, 1, [file]) for file in sorted(files)]
    source, edited = "src/cubelake/gateway/reading/planning/chains.py", "tests/cf/test_times.py"
    changes = {source: (choosing.ROOT / source).read_text(), edited: ""}
    chosen = {unit.file for unit in choosing.choose(units, changes)}
    assert {"tests/gateway/test_chains.py", edited} <= chosen
    assert len(chosen) < len(units) / 4
