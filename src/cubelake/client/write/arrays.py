"""Lets an upload take NetCDF, Zarr and xarray's objects beside GRIB. Only they load xarray."""

import contextlib
import logging
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any

from cubelake.client.write.sources import flatten, holds_arrays
from cubelake.client.write.unpacking import packs_netcdf, unpacked
from cubelake.errors import CubelakeError, Forbidden, NotFound
from cubelake.host.extras import naming_extras
from cubelake.model.arrays import Buffer
from cubelake.model.calendars import Calendar, calendar_at
from cubelake.model.field import key_text

if TYPE_CHECKING:
    from cubelake.client.cf.fields import Reader, Run
    from cubelake.client.write.grids import GridStore

log = logging.getLogger(__name__)
PIECE_BYTES = 1 << 20  # Small fields are passed on together.
MOST_SEARCHED = 500  # characters, which a listing takes


class Arrays:
    """Serves one call of `ingest`, or one step."""

    def __init__(
        self,
        lake: "GridStore",
        site: str,
        overrides: Mapping[str, str],
        grid_file: Path | None = None,
    ) -> None:
        self._lake, self._site, self._overrides, self._grid_file = lake, site, overrides, grid_file
        self._reader: Reader | None = None
        self._is_ingest = False  # A running model's step waits for no listing.
        self._saved_grids: set[object] = set()

    @property
    def skipped(self) -> list[str]:
        return self._reader.skipped if self._reader else []

    def as_grib(self, sources: Iterable[Any]) -> Iterator[Path | Buffer]:
        self._is_ingest = True
        with contextlib.ExitStack() as stack:
            for source in sources:
                if not holds_arrays(source):
                    yield source
                elif isinstance(source, Path) and source.is_file() and packs_netcdf(source):
                    yield from self._of_archive(source, stack)
                else:
                    yield from self.fields_of(source, may_wait=isinstance(source, Path))
            while self._reader and self._reader.waiting:
                yield from self.fields_of(self._reader.waiting.pop(0))

    def _of_archive(self, archive: Path, later: contextlib.ExitStack) -> Iterator[bytes]:
        """Its files go once they are read. Constants that wait for their run stay till `later`."""
        with contextlib.ExitStack() as stack:
            folder = unpacked(archive, stack)
            for path in (own for own in flatten(folder) if isinstance(own, Path)):
                is_grib = not holds_arrays(path)
                yield from [path.read_bytes()] if is_grib else self.fields_of(path, may_wait=True)
            if self._reader and any(own.is_relative_to(folder) for own in self._reader.waiting):
                later.push(stack.pop_all())

    def save_grid_files(self, *, replace: bool = False, dry_run: bool = False) -> None:
        """The site keeps one that it has, unless a file was named. Then it raises Conflict."""
        if not (self._reader and (grids := self._reader.grid_files())):
            return
        from cubelake.client.write.grids import refuse_other_areas, save_columns

        for grid in () if self._grid_file else grids:
            uuid = grid.keys["uuidOfHGrid"]
            areas = {run: own for (on, run), own in self._reader.areas.items() if on == uuid}
            refuse_other_areas(self._lake, self._site, grid.keys, grid.columns, areas)
        for grid in grids:
            if (uuid := grid.keys["uuidOfHGrid"]) not in self._saved_grids:
                how = replace if self._grid_file else None
                save_columns(self._lake, self._site, grid.keys, grid.columns, how, dry_run)
                self._saved_grids.update([] if dry_run else [uuid])

    def save_credits(self, told: set[str] | None = None) -> None:
        """Of the runs not yet `told`. Their fields are saved, so a failure is only a warning."""
        told = set() if told is None else told
        for run, credits in self._reader.credits.items() if self._reader else ():
            if run in told:
                continue
            told.add(run)
            order = {"simulation": run, "credits": credits, "only_unstated": True}
            try:
                self._lake.call("POST", "/v1/descriptions", order, self._site)
            except NotFound:  # None of it was taken, or its step waits for other parts.
                told.remove(run)
            except Forbidden:  # It is another writer's run.
                pass
            except CubelakeError as error:
                log.warning("the credits of %s are not saved, so use `describe`: %s", run, error)

    def fields_of(self, source: Any, *, may_wait: bool = False) -> Iterator[bytes]:
        with naming_extras("grib,xarray"):
            from cubelake.client.cf.fields import Reader

            stored = self._calendar, self._runs if self._is_ingest else lambda keys: {}
            self._reader = self._reader or Reader(self._overrides, self._grid_file, *stored)
            piece, size = [], 0
            for field in self._reader.fields(source, may_wait=may_wait):
                piece.append(field)
                if (size := size + len(field)) >= PIECE_BYTES:
                    yield b"".join(piece)
                    piece, size = [], 0
            if piece:
                yield b"".join(piece)

    def _calendar(self, run: str) -> Calendar | None:
        listed = self._lake.simulations(f"name={run}"[:MOST_SEARCHED]).simulations
        return next((calendar_at(one.first) for one in listed if one.name == run), None)

    def _runs(self, keys: "Run") -> dict["Run", Calendar]:
        with contextlib.suppress(CubelakeError):  # The files' own calendar is right in any case.
            listed = self._lake.simulations(key_text(dict(keys))[:MOST_SEARCHED]).simulations
            return {frozenset(one.keys.items()): calendar_at(one.first) for one in listed}
        return {}
