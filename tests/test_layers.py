"""Imports point one way, in the order that docs/architecture.md gives."""

import ast
import graphlib
import re
from pathlib import Path

import cubelake

SOURCE = Path(cubelake.__file__).parent
MANUAL = Path(__file__).parents[1] / "docs" / "architecture.md"


def documented_order():
    table = MANUAL.read_text().partition("## Folders")[2].partition("\n## ")[0]
    first_cells = re.findall(r"^\|([^|]*)\|", table, re.MULTILINE)
    return [name.removesuffix(".py") for name in re.findall(r"`(\S+?)`", "".join(first_cells))]


def imports_of(path):
    """Dotted names, those inside functions included."""
    for node in ast.walk(ast.parse(path.read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{path} has a relative import"
            yield from (f"{node.module}.{alias.name}" for alias in node.names)


def imports_between_folders():
    for path in SOURCE.rglob("*.py"):
        place = path.relative_to(SOURCE)
        folder = place.parts[0].removesuffix(".py")
        for name in imports_of(path):
            if name.startswith("cubelake.") and not folder.startswith("__"):
                yield place, folder, name


def test_the_manual_lists_every_folder():
    tops = {path.relative_to(SOURCE).parts[0].removesuffix(".py") for path in SOURCE.rglob("*.py")}
    assert sorted(documented_order()) == sorted(tops - {"__init__", "__main__"})


def test_a_folder_imports_only_those_listed_before_it():
    rank = documented_order().index
    backwards = [
        f"{place} imports {name}"
        for place, folder, name in imports_between_folders()
        if rank(name.split(".")[1]) > rank(folder)
    ]
    assert backwards == []


def test_a_node_is_known_to_other_processes_only_by_its_calls_and_table_rows():
    reaching_in = [
        f"{place} imports {name}"
        for place, folder, name in imports_between_folders()
        if folder not in ("node", "cli") and re.match(r"cubelake\.node\.(?!calls|table)", name)
    ]
    assert reaching_in == []


def test_the_catalog_is_read_only_through_its_view():
    """A rescue makes a catalog of its own, and so is no reader."""
    readers = [path for path in SOURCE.glob("gateway/**/*.py") if path.name != "rescue.py"]
    reaching_in = [
        str(path)
        for path in [*readers, *SOURCE.glob("cli/*.py"), *SOURCE.glob("frontends/**/*.py")]
        if re.search(r"\.tables\.|(?<!cubelake\.)catalog\.state\b|\._state\b", path.read_text())
    ]
    assert reaching_in == []


def test_only_the_process_and_its_routes_know_the_whole_gateway():
    knowing = {
        "/".join(place.parts[:2])
        for place, folder, name in imports_between_folders()
        if name.startswith("cubelake.gateway.assembly.") and folder != "frontends"
    }
    assert knowing == {"gateway/server.py", "gateway/http"}


def test_no_modules_import_each_other_in_a_circle():
    """Also inside a folder, inside functions, and for types alone."""
    modules = {
        ".".join(path.relative_to(SOURCE.parent).with_suffix("").parts).removesuffix(
            ".__init__"
        ): path
        for path in [*SOURCE.rglob("*.py"), *SOURCE.rglob("*.pyi")]
    }
    needs = {
        module: {
            name if name in modules else name.rpartition(".")[0] for name in imports_of(path)
        }.difference([module])
        for module, path in modules.items()
    }
    graphlib.TopologicalSorter(needs).prepare()


SUBFOLDERS = {
    "bench": "workload figures driving",
    "catalog": "stores state runs rules migrations summaries views log supervisor",
    "cli": "data operating trying",
    "client": "resources net results inputs export read lazy stores cf write imports",
    "frontends": "conversion covjson polytope zarr web openapi edr stac",
    "gateway": "reading federation runs subscriptions listing ingest replication maintenance"
    " coordinator upkeep usage operations http",
    "gateway/ingest": "placing committing",
    "gateway/reading": "planning fetching",
    "gateway/upkeep": "catalog sealing",
    "geometry": "grids parsing regions",
    "grib": "messages grids values naming synthetic",
    "query": "schedules parse match completeness",
    "sealed": "read write merge",
}
UNORDERED = {"node"}  # A disk knows its volumes and shards, and they know their disk.
UPWARD = {
    "bench/figures/records.py imports driving",
    "bench/figures/summary.py imports driving",
    "catalog/runs/fresh_starts.py imports rules",
    "catalog/runs/recording.py imports rules",
    "catalog/state/rows.py imports runs",
    "client/cf/fields.py imports write",
    "frontends/conversion/worker.py imports covjson",
    "frontends/conversion/worker.py imports polytope",
    "frontends/conversion/worker.py imports zarr",
    "gateway/federation/heard.py imports runs",
    "gateway/runs/reconciling.py imports subscriptions",
    "gateway/runs/versions/releasing.py imports replication",
    "query/schedules/declared.py imports parse",
    "query/schedules/wording.py imports parse",
}


def subfolders_of(folder):
    return {path.parent.name for path in (SOURCE / folder).glob("*/__init__.py")}


def test_every_folder_with_several_subfolders_has_an_order():
    folders = {
        path.parent.relative_to(SOURCE).as_posix() for path in SOURCE.glob("*/**/__init__.py")
    }
    found = {folder: own for folder in folders - UNORDERED if len(own := subfolders_of(folder)) > 1}
    assert found == {folder: set(order.split()) for folder, order in SUBFOLDERS.items()}


def test_a_subfolder_imports_only_those_listed_before_it():
    """The known exceptions may only become fewer."""
    upward = set()
    for folder, order in SUBFOLDERS.items():
        names, package = order.split(), f"cubelake.{folder.replace('/', '.')}."
        for rank, own in enumerate(names):
            for path in (SOURCE / folder / own).rglob("*.py"):
                for name in imports_of(path):
                    if (other := name.removeprefix(package).split(".")[0]) in names[rank + 1 :]:
                        upward.add(f"{path.relative_to(SOURCE).as_posix()} imports {other}")
    assert upward == UPWARD


def test_no_present_rule_asks_which_format_it_is_in():
    rules = [
        path for own in ("rules", "runs", "state") for path in SOURCE.glob(f"catalog/{own}/*.py")
    ]
    asking = [
        str(path)
        for path in [*rules, *SOURCE.glob("catalog/views/*.py"), *SOURCE.glob("gateway/**/*.py")]
        if re.search(r"(tables|view|catalog|self)\.format *[<>=!]", path.read_text())
    ]
    assert asking == []
    assert not any(".migrations" in name for path in rules for name in imports_of(path))
