"""One file's way through the lake: ingest, keys, download, then every cut of every field."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

import numpy as np
import shapely

from cubelake.client import Lake
from cubelake.client.results.series import Series
from cubelake.errors import BadRequest, CubelakeError
from cubelake.model.field import key_text
from cubelake.verify import reference
from cubelake.verify.cuts import Cut, arc, cuts
from cubelake.verify.reference import Centres, NoReferee

WORLD = {"type": "boundingbox", "points": [[-90, 0], [90, 360]]}
EXPIRY = "2h"
HEADER_ROUNDING = 1e-3  # degrees: all that GRIB1 keeps of a grid's corners and steps
EDGE = 1e-8

Key = dict[str, str]
Name = frozenset[tuple[str, str]]  # a key that can be hashed


class Mismatch(Exception):
    pass


@dataclass
class Report:
    file: str
    fields: int = 0
    cuts: int = 0
    values: int = 0
    grids: set[str] = field(default_factory=set)
    notes: set[str] = field(default_factory=set)
    failure: str = ""


class Trial:
    """`label` goes into the key `verify` and names the stream, so nothing else is touched."""

    def __init__(
        self, lake: Lake, path: Path, label: str, shapes: Mapping[str, shapely.Geometry]
    ) -> None:
        self._lake, self._path, self._label, self._shapes = lake, path, label, shapes
        self._messages: dict[Name, bytes] = {}
        self._report = Report(path.name)

    def run(self, site: str) -> Report:
        try:
            marks = {"verify": self._label}
            self._lake.ingest(self._path, site, EXPIRY, f"verify-{self._label}", marks)
            keys = list(self._lake.keys(marks))
            self._download(keys)
            for name in sorted({key["gridspec"] for key in keys}):
                self._check_grid([key for key in keys if key["gridspec"] == name])
        except (Mismatch, CubelakeError) as error:
            self._report.failure = str(error)
        return self._report

    def _download(self, keys: list[Key]) -> None:
        for key in keys:
            whole = self._lake.download(key)
            assert isinstance(whole, bytes)
            self._messages[frozenset(key.items())] = bytes(whole)
        self._report.fields = len(keys)
        written = set(reference.messages(self._path))
        if len(keys) != len(written):
            raise Mismatch(f"{len(keys)} keys are listed for {len(written)} distinct fields")
        if lost := written - set(self._messages.values()):
            raise Mismatch(f"{len(lost)} fields did not download with the bytes ingested")

    def _check_grid(self, keys: list[Key]) -> None:
        message = self._messages[frozenset(keys[0].items())]
        self._report.grids.add(kind := reference.text(message, "gridType"))
        try:
            [world] = self._lake.extract(keys[0], feature=WORLD).series()
        except BadRequest as error:
            if kind.endswith("sh") and "spectral" in str(error):
                return self._report.notes.add("spectral, so extraction is refused by name")
            if kind == "unstructured_grid" and "grid file" in str(error):
                return self._report.notes.add("no grid file, so extraction is refused by name")
            raise
        if not np.array_equal(world.index, np.arange(len(reference.values(message)))):
            raise Mismatch(f"a box around the world lacks cells of {keys[0]['gridspec']}")
        own = Centres(world.latitude, world.longitude)
        grid, slack = self._referee(message, own)
        tried = list(cuts(grid, slack, self._shapes))
        tried.append(Cut("the whole field", WORLD, lambda cells: len(own[0]) - len(cells)))
        every = {name: "all" for key in keys for name in key}
        request = every | {"verify": self._label, "gridspec": keys[0]["gridspec"]}
        taken = [(cut, found) for cut in tried if (found := self._extract(request, cut))]
        for cut, found in taken:
            _check_cells(cut, found, own)
            if sum(map(len, found)) != len(keys):
                raise Mismatch(f"{cut.name} has {sum(map(len, found))} of {len(keys)} fields")
        for parts in zip(*(found for _, found in taken), strict=True):
            self._compare(parts, [cut.name for cut, _ in taken])

    def _referee(self, message: bytes, own: Centres) -> tuple[Centres, float]:
        try:
            grid = reference.centres(message)
        except NoReferee as reason:
            self._report.notes.add(f"cut by the lake's own coordinates: {reason}")
            return own, EDGE
        apart = float(arc(grid, own).max())
        if not apart <= HEADER_ROUNDING:
            raise Mismatch(f"coordinates are up to {apart:.3g}° from ecCodes'")
        return grid, 2 * apart + EDGE

    def _extract(self, request: Key, cut: Cut) -> list[Series]:
        try:
            return self._lake.extract(request, feature=cut.feature).series()
        except BadRequest as error:
            if "holds no cell centre" in str(error) and not cut.misplaced(np.empty(0, np.int64)):
                return []
            raise Mismatch(f"{cut.name}: {error}") from error

    def _compare(self, parts: tuple[Series, ...], names: list[str]) -> None:
        """One variable's series from each cut, so that each field is decoded once."""
        for fields in zip(*(series.fields() for series in parts), strict=True):
            key = fields[0].key
            whole = reference.values(self._messages[frozenset(key.items())])
            for name, series, got in zip(names, parts, fields, strict=True):
                if got.key != key or got.values.tobytes() != whole[series.index].tobytes():
                    raise Mismatch(f"{name} of {key_text(key)} differs from ecCodes")
                self._report.cuts += 1
                self._report.values += len(got.values)


def _check_cells(cut: Cut, found: list[Series], own: Centres) -> None:
    index, labels = found[0].index, Centres(found[0].latitude, found[0].longitude)
    if wrong := cut.misplaced(index):
        raise Mismatch(f"{cut.name} takes or leaves {wrong} cells wrongly")
    if not arc(Centres(own.latitude[index], own.longitude[index]), labels).max() <= EDGE:
        raise Mismatch(f"{cut.name} labels its cells with other coordinates")
