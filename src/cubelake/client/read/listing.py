"""Turns the frames of a listing into keys."""

from collections.abc import Iterator

import numpy as np

from cubelake.client.read.frames import ByteSource, FrameReader
from cubelake.client.results.ledger import Ledger
from cubelake.client.results.series import merge
from cubelake.model.arrays import distinct
from cubelake.protocol.answer import End, SiteResult


class Keys(Iterator[dict[str, str]]):
    """Stored keys in key order. They travel as ranges, and are spelled out one at a time."""

    def __init__(self, source: ByteSource) -> None:
        ledger = Ledger(lambda *_: 0, lambda *shape: np.empty(shape))
        for frame, _ in FrameReader(source):
            if isinstance(frame, SiteResult):
                ledger.announce(frame)
            elif isinstance(frame, End):
                ledger.close(frame, expect_rows=False)
        self.ledger = ledger
        self.streams = ledger.streams
        self.missing = ledger.end.missing
        self.snapshot = ledger.end.snapshot
        self.inferred = ledger.end.inferred
        self.request_id, self.timings = ledger.end.request_id, ledger.end.timings.seconds()
        self.partial = bool(self.missing)
        self._series = merge(ledger.fragments())
        self._keys = (key for series in self._series for key in series.keys())  # noqa: SIM118

    def values_of(self, names: tuple[str, ...]) -> set[tuple[str | None, ...]]:
        """The distinct combinations, without spelling every key. `step` is not among them."""
        found = set()
        for series in self._series:
            bases = series.moments.base
            for base in distinct(bases).tolist() if "date" in names else bases[:1].tolist():
                found.add(tuple(map(series.variable.key_at(base, 0).get, names)))
        return found

    def __next__(self) -> dict[str, str]:
        return next(self._keys)
