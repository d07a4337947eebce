"""Saves a grid file at a site, for the unstructured grids of some fields."""

from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Protocol

from cubelake import grib
from cubelake.client.inputs.gridfiles import read_grid_file
from cubelake.errors import BadRequest, Conflict
from cubelake.geometry import needs_coordinates
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Buffer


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
        saved = lake.keys(gridfields.selector(name) | {"site": site})
        version = max((int(key["step"]) for key in saved), default=0)
        try:
            _save(lake, site, name, messages, version)
        except Conflict:
            if not replace:
                raise Conflict(
                    f"{site} has another grid file for {name}; to use {path} for all its"
                    " fields from now on, give --replace-grid"
                ) from None
            _save(lake, site, name, messages, version + 1)
    return list(fields)


def _save(lake: GridStore, site: str, name: str, messages: list[bytes], version: int) -> None:
    marks = gridfields.MARK | {"step": str(version)}
    lake.ingest(messages, site, gridfields.FOR_GOOD, gridfields.stream_of(name), marks)
