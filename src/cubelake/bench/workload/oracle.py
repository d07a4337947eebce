"""What ecCodes says that an archive holds, in a few megabytes, and the check of an answer."""

from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake.bench.workload.fingerprints import Fingerprints, fingerprints
from cubelake.bench.workload.places import Atlas
from cubelake.client import Series
from cubelake.demo.archive import Archive, Year
from cubelake.errors import BadRequest
from cubelake.grib import decode, scan
from cubelake.grib.codes import library, opened

SUFFIX = ".fingerprints"


class OraclePart(msgspec.Struct):
    """The fingerprints of some of an archive's files. Parts made on separate machines add up."""

    archive: Archive
    files: list[Year]
    sums: bytes  # uint64[model, param, cell]

    @classmethod
    def of_file(cls, archive: Archive, file: Year, path: Path) -> "OraclePart":
        sums = _zeros(archive)
        values = np.array([decode(message) for message in scan(path)])
        by_param = values.reshape(-1, len(archive.params), sums.shape[2]).swapaxes(0, 1)
        before = sum(len(archive.days(year)) for year in range(archive.first_year, file.year))
        sums[archive.models.index(file.model)] = [fingerprints(each, before) for each in by_param]
        return cls(archive, [file], sums.tobytes())

    @classmethod
    def total(cls, archive: Archive, parts: Iterable["OraclePart"]) -> "OraclePart":
        """A part that repeats the files of an earlier one is passed over."""
        sums, files = _zeros(archive).ravel(), set[Year]()
        for part in parts:
            if files.isdisjoint(part.files):
                files.update(part.files)
                sums += np.frombuffer(part.sums, np.uint64)
        return cls(archive, sorted(files), sums.tobytes())

    @classmethod
    def read(cls, path: Path) -> "OraclePart":
        try:
            return msgspec.msgpack.decode(path.read_bytes(), type=cls)
        except msgspec.DecodeError as error:
            raise BadRequest(f"{path} does not hold fingerprints: {error}") from error

    def save(self, folder: Path, name: str) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / f"{name}{SUFFIX}").write_bytes(msgspec.msgpack.encode(self))


class Oracle:
    def __init__(self, whole: OraclePart) -> None:
        self.archive = archive = whole.archive
        self.request, self.fields = archive.request(), archive.fields
        sums = np.frombuffer(whole.sums, np.uint64).reshape(_zeros(archive).shape)
        self._expected = {
            (model, param): sums[m, p]
            for m, model in enumerate(archive.models)
            for p, param in enumerate(archive.params)
        }
        years = range(archive.first_year, archive.first_year + archive.years)
        self._times = np.array([day for year in years for day in archive.days(year)], "M8[s]")

    def atlas(self) -> Atlas:
        archive = self.archive
        sample = archive.message(archive.models[0], archive.params[0], self._times[0].item())
        with opened(sample) as handle:
            coordinates = library().codes_get_array
            return Atlas(
                coordinates(handle.raw, "latitudes"), coordinates(handle.raw, "longitudes")
            )

    def flaw(self, answer: list[Series], cells: NDArray[np.int64]) -> str:
        """The first thing wrong with an answer that should hold `cells`; empty if nothing is."""
        names = [(series.key["model"], series.name) for series in answer]
        if sorted(names) != sorted(self._expected):
            return f"it holds the series {names}"
        for name, series in zip(names, answer, strict=True):
            if not np.array_equal(series.times, self._times):
                return f"the times of {name} are not the archive's"
            if not np.array_equal(series.index, cells):
                return f"{name} holds other cells than the feature does"
            if not np.array_equal(fingerprints(series.values), self._expected[name][cells]):
                return f"values of {name} differ from ecCodes'"
        return ""


def read_oracles(folder: Path) -> list[Oracle]:
    """One for each archive that has fingerprints in the folder."""
    by_archive = defaultdict(list)
    for path in sorted(folder.glob(f"*{SUFFIX}")):
        part = OraclePart.read(path)
        by_archive[repr(part.archive)].append(part)
    if not by_archive:
        raise BadRequest(f"{folder} holds no fingerprints; `cubelake bench load` makes them")
    oracles = []
    for parts in by_archive.values():
        whole = OraclePart.total(parts[0].archive, sorted(parts, key=lambda part: -len(part.files)))
        if lacking := len(whole.archive.files()) - len(whole.files):
            raise BadRequest(
                f"{folder} lacks the fingerprints of {lacking} files;"
                " copy in those that the other sites' loads made"
            )
        oracles.append(Oracle(whole))
    return oracles


def _zeros(archive: Archive) -> Fingerprints:
    return np.zeros((len(archive.models), len(archive.params), 12 * archive.nside**2), np.uint64)
