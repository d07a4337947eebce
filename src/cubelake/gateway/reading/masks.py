"""A mask's field, read once by the entry gateway and handed to the sites as ranges of cells."""

import io
import zlib
from collections.abc import Iterator, Sequence

import numpy as np

from cubelake.model.arrays import Buffer, Ints
from cubelake.model.conversion import threshold_in
from cubelake.model.meaning import meaning_of
from cubelake.model.measures import measure_of
from cubelake.model.reduction import Mask
from cubelake.protocol.answer import PREFIX, Frame, Messages, decode_header
from cubelake.reductions.aggregator import hits


class Collector:
    """An outlet that keeps its frames."""

    full, idle_for = False, 0.0

    def __init__(self) -> None:
        self._held = io.BytesIO()

    def abort(self) -> None:
        pass

    async def drain(self) -> None:
        pass

    def write(self, frames: Sequence[Buffer]) -> None:
        self._held.writelines(frames)

    def frames(self) -> Iterator[tuple[Frame, bytes]]:
        self._held.seek(0)
        while prefix := self._held.read(PREFIX.size):
            head, body = map(self._held.read, PREFIX.unpack(prefix))
            yield decode_header(head), body

    def last_message(self) -> bytes:
        return [b"", *(body for frame, body in self.frames() if isinstance(frame, Messages))][-1]


def pack_ranges(message: bytes, mask: Mask) -> bytes:
    """The ranges of cells that meet the mask's thresholds. A missing cell does not."""
    from cubelake.grib import decode, describe  # ecCodes is slow to load

    thresholds = list(mask.thresholds)
    for at, ((how, number), units) in enumerate(zip(thresholds, mask.units, strict=False)):
        variable = describe(message, {}).variable
        measure = measure_of(variable, meaning_of(variable))
        thresholds[at] = how, threshold_in(number, units or measure.units, measure, variable)
    kept = hits(decode(message), tuple(thresholds)) == 1
    edges = np.flatnonzero(np.diff(kept, prepend=False, append=False))
    return zlib.compress(np.diff(edges, prepend=0).astype("<u4").tobytes())


def unpack_ranges(packed: bytes) -> Ints:
    return np.frombuffer(zlib.decompress(packed), "<u4").cumsum(dtype=np.int64).reshape(-1, 2)
