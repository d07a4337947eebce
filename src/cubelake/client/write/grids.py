"""Saves a grid file at a site, for the unstructured grids of some fields."""

from collections.abc import Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any, Protocol

from cubelake import grib
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.errors import BadRequest, Conflict
from cubelake.geometry import needs_coordinates
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Buffer, Floats


class GridStore(Protocol):
    """What this needs of a `Lake`."""

    @property
    def keys(self) -> Callable[..., Any]: ...
    @property
    def ingest(self) -> Callable[..., Any]: ...


def add_grid(
    lake: GridStore, path: Path, sources: Iterable[Path | Buffer], site: str, replace: bool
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
        _save_version(lake, site, name, messages, replace, str(path))
    return list(fields)


def save_columns(
    lake: GridStore,
    site: str,
    grid: Mapping[str, Any],
    columns: Sequence[Floats],
    replace: bool | None,
) -> None:
    """`grid` has the keys that a FieldWriter takes. With `replace` None, any saved file will do."""
    like = grib.FieldWriter("like", grid, {}).field(columns[0], None)
    name = grib.describe_stored(like).grid.name
    if replace is None and any(lake.keys(gridfields.selector(name) | {"site": site})):
        return
    _save_version(lake, site, name, gridfields.to_fields(like, columns), bool(replace), "this one")


def _save_version(
    lake: GridStore, site: str, name: str, messages: list[bytes], replace: bool, file: str
) -> None:
    saved = lake.keys(gridfields.selector(name) | {"site": site})
    version = max((int(key["step"]) for key in saved), default=0)
    try:
        _save(lake, site, name, messages, version)
    except Conflict:
        if not replace:
            raise Conflict(
                f"{site} has another grid file for {name}; to use {file} for all its"
                " fields from now on, give --replace-grid"
            ) from None
        _save(lake, site, name, messages, version + 1)


def _save(lake: GridStore, site: str, name: str, messages: list[bytes], version: int) -> None:
    marks = gridfields.MARK | {"step": str(version)}
    lake.ingest(messages, site, gridfields.FOR_GOOD, gridfields.stream_of(name), marks)
