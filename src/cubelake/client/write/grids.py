"""Saves a grid file at a site, for the unstructured grids of some fields."""

import contextlib
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

from cubelake import grib
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.errors import BadRequest, Conflict, Incomplete
from cubelake.geometry import needs_coordinates
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Buffer, Floats
from cubelake.model.field import key_text
from cubelake.protocol.areas import AREAS_PATH, OwnAreas, sampled, weigh_otherwise


class GridStore(Protocol):
    """What this needs of a `Lake`."""

    @property
    def keys(self) -> Callable[..., Any]: ...
    @property
    def ingest(self) -> Callable[..., Any]: ...
    @property
    def download(self) -> Callable[..., Any]: ...
    @property
    def call(self) -> Callable[..., Any]: ...
    @property
    def simulations(self) -> Callable[..., Any]: ...


# The versions that each client has sent again, which a job need not do with every step.
_sent = weakref.WeakKeyDictionary[GridStore, set[tuple[str, str, int]]]()
_checked = weakref.WeakKeyDictionary[GridStore, set[object]]()  # likewise, the runs' own areas


def add_grid(
    lake: GridStore,
    path: Path,
    sources: Iterable[Path | Buffer],
    site: str,
    replace: bool,
    dry_run: bool = False,
) -> list[str]:
    """Returns the grids' names. Saves nothing unless the file fits them all."""
    fields: dict[str, list[bytes]] = {}
    for source in sources:
        for message in grib.scan(source):
            grid = grib.describe_stored(message).grid
            if needs_coordinates(grid) and grid.name not in fields:
                fields[grid.name] = gridfields.to_fields(message, read_grid_file(path, grid))
    if not fields:
        raise BadRequest(f"no field is on an unstructured grid, so none needs {path}")
    for name, messages in fields.items():
        _save_version(lake, site, name, messages, replace, str(path), dry_run)
    return list(fields)


def save_columns(
    lake: GridStore,
    site: str,
    grid: Mapping[str, Any],
    columns: Sequence[Floats],
    replace: bool | None,
    dry_run: bool = False,
) -> None:
    """`grid` has the keys that a FieldWriter takes. With `replace` None, any saved file will do."""
    like = grib.FieldWriter("like", grid, {}).field(columns[0], None)
    name = grib.describe_stored(like).grid.name
    if replace is not None or (version := _latest_version(lake, site, name)) is None:
        messages = gridfields.to_fields(like, columns)
        _save_version(lake, site, name, messages, bool(replace), "this one", dry_run)
    elif (site, name, version) not in (sent := _sent.setdefault(lake, set())):
        with contextlib.suppress(Conflict):  # A project uses only a file that a member has sent.
            _save(lake, site, name, gridfields.to_fields(like, columns), version, dry_run)
        sent.update([] if dry_run else [(site, name, version)])


def refuse_other_areas(
    lake: GridStore,
    site: str,
    grid: Mapping[str, Any],
    columns: Sequence[Floats],
    areas: Mapping[frozenset[tuple[str, str]], Floats],
) -> None:
    """`areas` are those in each run's own files. `columns` count if the site has no grid file.

    A run that is on the grid already goes on, since it may have been given better areas.
    """
    like = grib.FieldWriter("like", grid, {}).field(columns[0], None)
    name, checked = grib.describe_stored(like).grid.name, _checked.setdefault(lake, set())
    runs = {run: own for run, own in areas.items() if (site, name, run) not in checked}
    saved: Sequence[Floats] | None = columns
    if (version := _latest_version(lake, site, name) if runs else None) is not None:
        keys = gridfields.selector(name) | {"param": "all", "site": site, "step": version}
        try:
            saved = gridfields.from_fields(lake.download(keys).messages())
        except Incomplete:  # Another project's file is hidden.
            saved = None
    for run, own in runs.items():
        may_differ = saved is None or (len(saved) == 3 and weigh_otherwise(own, saved[2]))
        on_grid = dict(run) | {"gridspec": name, "site": site}
        is_new = may_differ and not _has_fields(lake, on_grid)
        if is_new and (saved is not None or _gateway_finds_other(lake, site, name, own)):
            raise Conflict(
                f"the cells of {key_text(dict(sorted(run)))} have the same coordinates as another"
                f" run's at {site}, but other areas. Send all its files with `--set"
                " cell_areas=NAME`, which gives them a grid file of their own, or give the site's"
                " file by `--grid`"
            )
        checked.update([] if version is None else [(site, name, run)])


def _has_fields(lake: GridStore, selector: dict[str, str]) -> bool:
    try:
        return any(lake.keys(selector, True))
    except BadRequest:  # No field that the writer may see has one of these keys.
        return False


def _gateway_finds_other(lake: GridStore, site: str, name: str, areas: Floats) -> bool:
    own = OwnAreas(name, sampled(areas).tolist())
    return bool(lake.call("POST", AREAS_PATH, own, site)["differ"])


def _latest_version(lake: GridStore, site: str, name: str) -> int | None:
    saved = lake.keys(gridfields.selector(name) | {"site": site})
    return max((int(key["step"]) for key in saved), default=None)


def _save_version(
    lake: GridStore,
    site: str,
    name: str,
    messages: list[bytes],
    replace: bool,
    file: str,
    dry_run: bool,
) -> None:
    version = _latest_version(lake, site, name) or 0
    try:
        _save(lake, site, name, messages, version, dry_run)
    except Conflict:
        if not replace:
            raise Conflict(
                f"{site} has another grid file for {name}; to use {file} for all its"
                " fields from now on, give --replace-grid"
            ) from None
        _save(lake, site, name, messages, version + 1, dry_run)


def _save(
    lake: GridStore, site: str, name: str, messages: list[bytes], version: int, dry_run: bool
) -> None:
    marks = gridfields.MARK | {"step": str(version)}
    stream = gridfields.stream_of(name)
    lake.ingest(messages, site, gridfields.FOR_GOOD, stream, marks, dry_run=dry_run)
