"""Writes a view to disk as Zarr, in blocks that read each of the lake's cubes about once.

Until its metadata is written, last of all, no reader can open it. Meanwhile a note in the folder
names the snapshot, so that a repeat goes on with the same data.
"""

import itertools
import json
import math
import os
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import Any

import msgspec
import xarray as xr

from cubelake.client.progress import Progress
from cubelake.client.stores.layout import (
    CONSOLIDATED,
    GROUP,
    ON_DISK,
    Place,
    ZarrArray,
    ZarrLayout,
    chunk_name,
    chunk_sizes,
    tile,
    time_and_place,
)
from cubelake.errors import BadRequest, Conflict

BLOCK_VALUES = 1 << 24
BLOCK_CELLS = 1 << 14  # A larger grid is cut into such tiles, so that a block has many steps.
LONG_ENOUGH = 256  # steps. A block's two ends may each cut through cubes of 32.
BLOCKS_AT_ONCE = min(8, 1 + (os.cpu_count() or 1))  # Each takes up to 134 MB.
NOTE = ".export.json"
ROUNDING = "Values are rounded to the nearest float32, by up to 6e-8 of each."


class Note(msgspec.Struct):
    order: str  # a digest of what was asked for
    snapshot: str | None = None
    fingerprint: str = ""


class Exported(msgspec.Struct):
    path: Path
    snapshot: str | None
    rounding: str | None  # None if every value has its bits
    bytes: int  # on disk


class Export:
    """One folder, whether it is new, half written or whole."""

    def __init__(self, path: Path, order: bytes, progress: Progress | None) -> None:
        self.path, self._progress = path, progress
        self._note = Note(sha256(order).hexdigest()[:32])
        self.is_whole = (path / CONSOLIDATED).exists()
        if (path / NOTE).exists():
            earlier = msgspec.json.decode((path / NOTE).read_bytes(), type=Note)
            if earlier.order != self._note.order:
                raise Conflict(f"{path} is of another export: remove it, or choose another name")
            self._note = earlier
        elif path.exists() and (not path.is_dir() or any(path.glob("[!.]*")) or self.is_whole):
            raise BadRequest(f"{path} exists, and is no export: remove it, or choose another name")

    @property
    def snapshot(self) -> str | None:
        return self._note.snapshot

    def begin(self, view: xr.Dataset) -> None:
        fingerprint = ZarrLayout.of(view, "maps").fingerprint()
        if self._note.fingerprint not in ("", fingerprint):
            raise Conflict(f"the fields of {self.path} have changed since it was begun: remove it")
        self._note.snapshot, self._note.fingerprint = view.attrs.get("snapshot"), fingerprint
        self.path.mkdir(parents=True, exist_ok=True)
        _write_synced(self.path / NOTE, msgspec.json.encode(self._note))

    def run(self, jobs: Sequence[Callable[[], object]], at_once: int = BLOCKS_AT_ONCE) -> None:
        threads = ThreadPoolExecutor(at_once, "cubelake-export")
        try:
            for done, _ in enumerate(threads.map(lambda job: job(), jobs), 1):
                if self._progress:
                    self._progress(done, len(jobs))
        finally:
            threads.shutdown(cancel_futures=True)

    def has(self, name: str, place: Place) -> bool:
        return self.file(name, place).exists()

    def file(self, name: str, place: Place) -> Path:
        return self.path / name / chunk_name(place)

    def write(self, name: str, place: Place, content: bytes) -> None:
        (self.path / name).mkdir(exist_ok=True)
        _write_synced(self.file(name, place), content)

    def write_block(self, name: str, array: ZarrArray, places: list[Place]) -> None:
        """The chunks must fill a box, of which the first and the last are corners."""
        if not (lacking := [place for place in places if not self.has(name, place)]):
            return
        first, last = array.slices(places[0]), array.slices(places[-1])
        box = tuple(slice(one.start, other.stop) for one, other in zip(first, last, strict=True))
        values = array.variable[box].values
        for place in lacking:
            inside = array.slices(tuple(map(int.__sub__, place, places[0])))
            self.write(name, place, array.packed(values[inside]))

    def finish(self, layout: ZarrLayout) -> None:
        for key in sorted(layout.metadata, key=lambda key: (key == CONSOLIDATED, key == GROUP)):
            _write_synced(self.path / key, layout.metadata[key])

    def report(self) -> Exported:
        size = sum(one.stat().st_size for one in self.path.rglob("*") if one.is_file())
        rounding = json.loads((self.path / ".zattrs").read_bytes()).get("rounding")
        return Exported(self.path, self.snapshot, rounding, size)


def _write_synced(path: Path, content: bytes) -> None:
    """A file that exists is whole, also after a power cut."""
    with (draft := path.with_name(f".{path.name}.draft")).open("wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)


def write_cf(export: Export, view: xr.Dataset, chunks: Any, is_rounded: bool) -> None:
    view = view.assign_attrs({"rounding": ROUNDING} if is_rounded else {})
    layout = ZarrLayout.of(view, chunk_sizes(view, chunks, ON_DISK), "f4" if is_rounded else None)
    export.begin(view)
    export.run(
        [
            partial(export.write_block, name, array, places)
            for name, array in layout.arrays.items()
            for places in _blocks(
                array, _block_shape(view, array) if name in view.data_vars else ()
            )
        ]
    )
    export.finish(layout)


def _block_shape(view: xr.Dataset, array: ZarrArray) -> list[int]:
    """In chunks. It covers a tile of the grid, or all of a small one, and then grows in time."""
    (times, places), size = time_and_place(view), dict(zip(array.dims, array.chunks, strict=True))
    grid, steps = [view.sizes[one] for one in places], math.prod(size[one] for one in times)
    is_small = math.prod(grid) * max(steps, LONG_ENOUGH) <= BLOCK_VALUES
    cells = max(1, min(BLOCK_CELLS, BLOCK_VALUES // steps))
    wanted = zip(places, grid if is_small else tile(grid, cells), strict=True)
    counts = dict.fromkeys(array.dims, 1)
    for name, length in wanted:
        counts[name] = -(-length // size[name]) if is_small else max(1, length // size[name])
    for name in reversed(times):
        room = BLOCK_VALUES // math.prod(size[one] * counts[one] for one in array.dims)
        counts[name] = max(1, min(room, -(-view.sizes[name] // size[name])))
    return list(counts.values())


def _blocks(array: ZarrArray, shape: Sequence[int]) -> Iterator[list[Place]]:
    along = [
        [range(count)[at : at + step] for at in range(0, count, step)]
        for count, step in zip(array.counts, shape or itertools.repeat(1), strict=False)
    ]
    return (list(itertools.product(*box)) for box in itertools.product(*along))
