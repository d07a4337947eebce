"""One worker's import: list, select, send what the site lacks, and compare again.

Nothing is kept between two calls. The site's own keys say where to resume.
"""

import contextlib
import os
import tempfile
import threading
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path, PurePosixPath

import msgspec
import numpy as np
from numpy.typing import NDArray

from cubelake import grib
from cubelake.client.imports.listing import Holder, Listing, skim_into, step_starts
from cubelake.client.imports.selection import LeftOut, Selection, share_of
from cubelake.client.imports.sources import SourceFile
from cubelake.client.imports.stored import are_stored
from cubelake.client.net.gateways import Endpoints
from cubelake.client.progress import Progress
from cubelake.client.read.frames import Keys
from cubelake.client.resources.scratch import scratch_folder
from cubelake.client.write.arrays import Arrays
from cubelake.client.write.ingest import (
    BATCH_BYTES,
    BATCH_FIELDS,
    PARALLEL_STREAMS,
    batches,
    send_batch,
)
from cubelake.client.write.options import WriteOptions
from cubelake.client.write.sources import holds_arrays
from cubelake.client.write.spool import FileRange, Spool
from cubelake.errors import BadGrib, BadRequest, Conflict, TooLarge
from cubelake.grib.messages.files import is_a_note
from cubelake.model.field import key_text

FILES_AT_ONCE = 16  # whose headers are read side by side, since each read may wait for a server
LONG_RUN = 4  # batches
OF_THE_DATA = (BadGrib, Conflict, TooLarge)  # Any other error would refuse the next step too.
ZARR_MARKS = (".zgroup", "zarr.json")


class ImportReport(msgspec.Struct):
    """The counts are of fields, and of this worker's share."""

    site: str
    fields: int = 0  # that were saved, or would be
    bytes: int = 0  # of those
    already_there: int = 0
    lacking: int = 0  # at the site, by the last comparison
    of_other_workers: int = 0  # in plain GRIB files, that the site lacked then
    seconds: float = 0.0  # that it took. After a dry run, the least that it would take.
    expires: float | None = None  # the earliest expiry of a step that it saved
    left_out: dict[str, LeftOut] = {}  # by run
    skipped: list[str] = []  # variables of NetCDF and Zarr, as in a receipt
    bad: dict[str, str] = {}  # by file: why it was not saved, wholly or in part

    @property
    def is_whole(self) -> bool:
        return not (self.bad or self.lacking)


class Importer:
    def __init__(
        self,
        gateways: Endpoints,
        keys: Callable[[Mapping[str, str]], Keys],
        arrays: Arrays,
        options: WriteOptions,
        selection: Selection,
        progress: Progress | None,
        *,
        worker: tuple[int, int],
        compares_bytes: bool,
    ) -> None:
        self._gateways, self._keys, self._arrays, self._options = gateways, keys, arrays, options
        self._selection, self._progress, self._compares_bytes = selection, progress, compares_bytes
        self._worker, self._workers = worker
        if not 1 <= self._worker <= self._workers:
            raise BadRequest(f"workers count from 1 to N, so there is no {worker[0]}/{worker[1]}")
        self._report = ImportReport(options.site)
        self._lock, self._stopped = threading.Lock(), threading.Event()
        self._done = self._due = 0  # fields, for the progress
        self._tried_bytes, self._tried_seconds = 0, 0.0  # in a dry run

    def run(self, files: list[SourceFile]) -> ImportReport:
        """A file that must be read whole is one worker's, and so are its errors."""
        if not files:
            raise BadRequest("the source has no files")
        began, report = time.monotonic(), self._report
        plain, others = self._new_listing(), []
        with ThreadPoolExecutor(FILES_AT_ONCE, "cubelake-import") as threads:
            for source, found in zip(files, threads.map(self._skim, files), strict=True):
                if isinstance(found, Listing):
                    plain.join(found)
                else:
                    others.append(source._replace(trouble=found))
        self._bring(plain, self._worker, self._workers)
        for source in filter(self._is_mine, others):
            self._bring_whole(source)
        if not self._options.dry_run:
            self._arrays.save_credits()
        if self._workers == 1 or not others:
            self._selection.require_any()
        report.left_out, report.skipped = self._selection.left_out(), self._arrays.skipped
        report.seconds = time.monotonic() - began
        if self._tried_bytes:
            report.seconds += self._tried_seconds * (report.bytes / self._tried_bytes - 1)
        return report

    def _is_mine(self, source: SourceFile) -> bool:
        return zlib.crc32(os.fsencode(source.name)) % self._workers == self._worker - 1

    def _new_listing(self) -> Listing:
        return Listing(self._options.overrides, self._options.stream)

    def _skim(self, source: SourceFile) -> Listing | str:
        """Returns the file's fields, or why it is bad, or "" if only reading it whole can tell."""
        file, listing = source.file, self._new_listing()
        if source.trouble or grib.is_compressed(str(file)):
            return source.trouble
        try:
            if isinstance(file, Path) and not file.is_file():
                return "" if file.is_dir() else "it is not a regular file"
            skim_into(listing, source)
        except (BadGrib, OSError) as error:
            return str(error) if source.extents else ""
        return listing

    def _bring_whole(self, source: SourceFile) -> None:
        name = str(source.file)
        if source.trouble:
            self._report.bad[name] = source.trouble
            return
        try:
            with contextlib.closing(Spool(room=0)) as spool, _on_disk(source) as path:
                try:
                    self._bring(self._unpack(name, path, spool))
                except (BadRequest, *OF_THE_DATA) as error:
                    raise BadGrib(str(error).replace(str(path), name)) from error
        except (BadGrib, OSError) as error:
            self._report.bad[name] = str(error).removeprefix(f"{name}: ")

    def _unpack(self, name: str, path: Path, spool: Spool) -> Listing:
        listing = self._new_listing()
        listing.holders.append(Holder(name, spool))
        if not holds_arrays(path) and is_a_note(PurePosixPath(name), lambda: path.open("rb")):
            return listing

        def note_rescued() -> None:
            listing.has_rescued = True

        for part in self._arrays.as_grib([path]):
            for _, _, fields in grib.locate(part, note_rescued):
                for field in fields:
                    kept = spool.keep(field)
                    assert isinstance(kept, FileRange)
                    listing.add(field, kept.offset)
        if not self._options.dry_run:
            self._arrays.save_grid_files()
        return listing

    def _bring(self, listing: Listing, worker: int = 1, workers: int = 1) -> None:
        report, options = self._report, self._options
        wanted = self._selection.take(listing, listing.rows())
        rows = share_of(wanted, worker, workers)
        is_stored = are_stored(self._keys, options.site, listing, rows)
        new = rows[~is_stored]
        report.already_there += len(rows) - len(new)
        options = replace(options, has_rescued=listing.has_rescued)
        if options.dry_run:
            return self._rehearse(listing, new, options)
        sent = rows if self._compares_bytes else new
        self._advance(due=len(sent))
        with ThreadPoolExecutor(PARALLEL_STREAMS, "cubelake-import") as threads:
            try:
                list(threads.map(partial(self._send_share, listing, options), self._shares(sent)))
            except BaseException:
                self._stopped.set()
                raise
        is_there = are_stored(self._keys, options.site, listing, rows)
        saved = rows[is_there & ~is_stored]
        report.fields, report.bytes = report.fields + len(saved), report.bytes + _size(saved)
        report.lacking += (lacking := int((~is_there).sum()))
        if workers > 1:
            everyones = are_stored(self._keys, options.site, listing, wanted)
            report.of_other_workers += max(0, int((~everyones).sum()) - lacking)

    def _rehearse(self, listing: Listing, rows: NDArray, options: WriteOptions) -> None:
        """The site judges one batch, which shows the writer's rights and the pace."""
        report = self._report
        report.fields, report.bytes = report.fields + len(rows), report.bytes + _size(rows)
        if len(rows) and not self._tried_bytes:
            batch, began = next(_batches_of(rows[rows["run"] == rows["run"][0]])), time.monotonic()
            self._send_steps(listing, batch, options)
            self._tried_bytes, self._tried_seconds = _size(batch), time.monotonic() - began

    def _shares(self, rows: NDArray) -> Iterator[tuple[int, NDArray]]:
        """What is sent side by side, numbered within each run from 0, across the workers.

        One upload keeps a gateway busy and leaves this process idle, so a long run goes to two.
        """
        runs = np.split(rows, np.flatnonzero(np.diff(rows["run"])) + 1) if len(rows) else []
        for run in runs:
            is_long = _size(run) > LONG_RUN * BATCH_BYTES or len(run) > LONG_RUN * BATCH_FIELDS
            count = 2 if is_long and len(runs) < PARALLEL_STREAMS else 1
            for at in range(count):
                if len(own := share_of(run, at + 1, count)):
                    yield self._worker - 1 + at * self._workers, own

    def _send_share(
        self, listing: Listing, options: WriteOptions, share: tuple[int, NDArray]
    ) -> None:
        options, rows = replace(options, share=share[0]), share[1]
        for batch in _batches_of(rows):
            if self._stopped.is_set():
                return
            self._send_steps(listing, batch, options)
            self._advance(done=len(batch))

    def _send_steps(self, listing: Listing, rows: NDArray, options: WriteOptions) -> None:
        """A batch that is refused is halved, until only the bad steps are left out."""
        try:
            self._send(listing, rows, options)
        except OF_THE_DATA as error:
            if len(starts := step_starts(rows)) == 1:
                return self._name_bad_files(listing, rows, options, str(error))
            for half in np.split(rows, [starts[len(starts) // 2]]):
                self._send_steps(listing, half, options)

    def _send(self, listing: Listing, rows: NDArray, options: WriteOptions) -> None:
        # Each share of a run stays with one gateway.
        affinity = zlib.crc32(list(listing.runs)[rows["run"][0]].encode()) + options.share
        receipt = send_batch(self._gateways, options, listing.ranges(rows), affinity)
        with self._lock:
            expiries = [self._report.expires, *(step.expires for step in receipt.steps)]
            self._report.expires = min(filter(None, expiries), default=None)

    def _name_bad_files(
        self, listing: Listing, step: NDArray, options: WriteOptions, reason: str
    ) -> None:
        """No part of the step is saved. If each file's part is sound alone, all are named."""
        files, reasons = np.unique(step["file"]).tolist(), {}
        for file in files if len(files) > 1 else ():
            try:
                self._send(listing, step[step["file"] == file], replace(options, dry_run=True))
            except OF_THE_DATA as error:
                reasons[file] = str(error)
        variable, (base, lead) = listing.variables[step["variable"][0]], step[["base", "lead"]][0]
        when = {name: variable.key_at(int(base), int(lead))[name] for name in variable.axes}
        for file, why in (reasons or dict.fromkeys(files, reason)).items():
            told = f"its step of {key_text(when)} is not saved: {why}"
            self._report.bad.setdefault(listing.holders[file].name, told)

    def _advance(self, done: int = 0, due: int = 0) -> None:
        with self._lock:
            self._done, self._due = self._done + done, self._due + due
            if self._progress:
                self._progress(self._done, self._due)


def _size(rows: NDArray) -> int:
    return int(rows["length"].sum(dtype=np.int64))


def _batches_of(rows: NDArray) -> Iterator[NDArray]:
    starts = step_starts(rows)
    sizes = np.add.reduceat(rows["length"], starts, dtype=np.int64).tolist()
    steps = zip(map(range, starts, [*starts[1:], len(rows)]), sizes, strict=True)
    return (rows[batch] for batch in batches(steps))


@contextlib.contextmanager
def _on_disk(source: SourceFile) -> Iterator[Path]:
    if isinstance(file := source.file, Path):
        yield file
        return
    if source.name in ZARR_MARKS:
        raise BadGrib("a Zarr store in S3 is not read: open it with xarray, and ingest the Dataset")
    with tempfile.TemporaryDirectory(dir=scratch_folder()) as folder:
        with (path := Path(folder, source.name)).open("wb") as copy:
            copy.writelines(file.pieces(0, file.size))
        yield path
