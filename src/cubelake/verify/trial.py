"""One file's way through the lake: ingest, keys, download, then every cut of every field."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path
from tempfile import NamedTemporaryFile

import numpy as np
import shapely

from cubelake.client import Lake
from cubelake.client.results.series import Series
from cubelake.client.write.sources import holds_arrays
from cubelake.errors import BadRequest, CubelakeError
from cubelake.grib.messages.files import files_within, is_compressed
from cubelake.model.arrays import Floats
from cubelake.model.field import UNDATED_KEY, key_text
from cubelake.protocol.api import Receipt
from cubelake.verify import reference
from cubelake.verify.cuts import Probe, arc, cuts
from cubelake.verify.reference import Centres, NoReferee
from cubelake.verify.report import Mismatch, Report

BAND_CELLS = 8_000_000  # A larger grid is fetched in bands of latitude, to keep within limits.
EXPIRY = "2h"
HEADER_ROUNDING = 1e-3  # degrees: all that GRIB1 keeps of a grid's corners and steps
EDGE = 1e-8

Key = dict[str, str]
Name = frozenset[tuple[str, str]]  # a key that can be hashed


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
            if holds_arrays(self._path):
                return self._run_arrays(site, marks)
            self._ingest(site, marks)
            keys = list(self._lake.keys(marks))
            with self._noting("only stored and downloaded"):
                self._download(keys)
                if any(UNDATED_KEY in key for key in keys):
                    raise NoReferee("a date or step cannot be put on the calendar")
                for name in sorted({key["gridspec"] for key in keys}):
                    with self._noting("only stored and downloaded"):
                        self._check_grid([key for key in keys if key["gridspec"] == name])
        except (Mismatch, CubelakeError) as error:
            self._report.failure = str(error)
        except Exception as error:  # Whatever one file does, the others are still tried.
            self._report.failure = f"{type(error).__name__}: {error}"
        return self._report

    def _ingest(self, site: str, marks: dict[str, str]) -> Receipt:
        """The file becomes a run of its own, since the lake may have the one that it is from."""
        name = f"verify-{self._label}"
        apart = dict.fromkeys(("model", "expver", "centre", "generator"), name)
        return self._lake.ingest(self._path, site, EXPIRY, name, marks | apart)

    def _run_arrays(self, site: str, marks: dict[str, str]) -> Report:
        from cubelake.verify.arrays import check_arrays

        self._report.referee = "xarray"
        receipt = self._ingest(site, marks)
        if receipt.skipped:
            self._report.notes.add(f"{len(receipt.skipped)} of its variables would not be saved")
        check_arrays(self._lake, self._path, marks, self._report)
        return self._report

    @contextmanager
    def _noting(self, consequence: str) -> Iterator[None]:
        """Skips what ecCodes cannot judge, and says so."""
        try:
            yield
        except NoReferee as reason:
            self._report.notes.add(f"{consequence}: {reason}")

    def _download(self, keys: list[Key]) -> None:
        for key in keys:
            whole = self._lake.download(key)
            assert isinstance(whole, bytes)
            self._messages[frozenset(key.items())] = bytes(whole)
        self._report.fields = len(keys)
        with _uncompressed(self._path) as path:
            try:
                written = set(reference.messages(path))
            except NoReferee:
                content = path.read_bytes()
                if any(only not in content for only in self._messages.values()):
                    raise Mismatch("a field did not download with the bytes ingested") from None
                raise
        if len(keys) != len(written):
            raise Mismatch(f"{len(keys)} keys are listed for {len(written)} distinct fields")
        if lost := written - set(self._messages.values()):
            raise Mismatch(f"{len(lost)} fields did not download with the bytes ingested")

    def _check_grid(self, keys: list[Key]) -> None:
        message = self._messages[frozenset(keys[0].items())]
        self._report.grids.add(kind := reference.grid_type(message))
        size = len(reference.values(message))
        theirs = _centres(message)
        bands = _bands(size, theirs.latitude if isinstance(theirs, Centres) else None)
        whole = [Probe("the whole field", band, lambda cells: 0) for band in bands]
        try:
            own = self._own_centres(keys[0], whole, size)
        except Mismatch as error:
            if kind.endswith("sh") and "spectral" in str(error):
                return self._report.notes.add("spectral, so extraction is refused by name")
            if kind == "unstructured_grid" and "grid file" in str(error):
                return self._report.notes.add("no grid file, so extraction is refused by name")
            if isinstance(theirs, NoReferee) and "cannot be placed" in str(error):
                raise theirs from None
            raise
        grid, slack = self._referee(theirs, own)
        tried = [*cuts(grid, slack, self._shapes), *whole]
        every = {name: "all" for key in keys for name in key}
        request = every | {"verify": self._label, "gridspec": keys[0]["gridspec"]}
        taken = [(cut, found) for cut in tried if (found := self._extract(request, cut))]
        for cut, found in taken:
            _check_cells(cut, found, own)
            if sum(map(len, found)) != len(keys):
                raise Mismatch(f"{cut.name} has {sum(map(len, found))} of {len(keys)} fields")
        for parts in zip(*(found for _, found in taken), strict=True):
            self._compare(parts, [cut.name for cut, _ in taken])
            self._compare_times(parts[0])

    def _own_centres(self, key: Key, bands: list[Probe], size: int) -> Centres:
        own = Centres(np.full(size, np.nan), np.full(size, np.nan))
        for band in bands:
            for series in self._extract(key, band):
                own.latitude[series.index] = series.latitude
                own.longitude[series.index] = series.longitude
        if np.isnan(own.latitude).any():
            raise Mismatch(f"a box around the world lacks cells of {key['gridspec']}")
        return own

    def _referee(self, grid: Centres | NoReferee, own: Centres) -> tuple[Centres, float]:
        if isinstance(grid, NoReferee):
            self._report.notes.add(f"cut by the lake's own coordinates: {grid}")
            return own, EDGE
        apart = float(arc(grid, own).max())
        if not apart <= HEADER_ROUNDING:
            raise Mismatch(f"coordinates are up to {apart:.3g}° from ecCodes'")
        return grid, 2 * apart + EDGE

    def _extract(self, request: Key, cut: Probe) -> list[Series]:
        """A drawn shape may reach beyond the grid. The caller counts the fields."""
        try:
            return self._lake.extract(request, partial=True, feature=cut.feature).series()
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

    def _compare_times(self, series: Series) -> None:
        bounds = series.meaning.dating.periods(series.moments)
        periods = np.stack(bounds, 1).astype("M8[s]").tolist() if bounds else [None] * len(series)
        for key, valid, period in zip(series.keys(), series.times.tolist(), periods, strict=True):
            with self._noting("times not compared"):
                expected = reference.times(self._messages[frozenset(key.items())])
                if wrong := expected.disagreement(valid, period):
                    raise Mismatch(f"{key_text(key)}: {wrong}")
                self._report.notes |= {expected.note} - {""}
                self._report.times += 1


@contextmanager
def _uncompressed(path: Path) -> Iterator[Path]:
    if not is_compressed(path):
        yield path
        return
    with NamedTemporaryFile(prefix="cubelake-verify-") as plain:
        for chunk in (chunk for _, chunks in files_within(path) for chunk in chunks):
            plain.write(chunk)
        plain.flush()
        yield Path(plain.name)


def _centres(message: bytes) -> Centres | NoReferee:
    try:
        return reference.centres(message)
    except NoReferee as reason:
        return reason


def _bands(size: int, latitudes: Floats | None) -> list[dict[str, object]]:
    """Boxes that together hold the globe."""
    count = -(-size // BAND_CELLS)
    if latitudes is None:
        edges = np.linspace(-90, 90, 1 + (180 if count > 1 else 1)).tolist()
    else:
        edges = [-90, *np.quantile(latitudes, np.arange(1, count) / count).tolist(), 90]
    return [{"type": "boundingbox", "points": [[s, 0], [n, 360]]} for s, n in pairwise(edges)]


def _check_cells(cut: Probe, found: list[Series], own: Centres) -> None:
    index, labels = found[0].index, Centres(found[0].latitude, found[0].longitude)
    if wrong := cut.misplaced(index):
        raise Mismatch(f"{cut.name} takes or leaves {wrong} cells wrongly")
    if not arc(Centres(own.latitude[index], own.longitude[index]), labels).max() <= EDGE:
        raise Mismatch(f"{cut.name} labels its cells with other coordinates")
