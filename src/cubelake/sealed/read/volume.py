"""A sealed volume, open for reading."""

import numpy as np

from cubelake.kernel import sheets
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed.head import Head, landmarks, lay_out


class Sealed:
    """Bytes `start` to `stop` of its body lie at `offset` of `fd`. A read keeps it alive."""

    def __init__(
        self,
        head: Buffer,
        fd: int = -1,
        start: int = 0,
        stop: int = 0,
        offset: int = 0,
        shard_length: int = 0,
    ) -> None:
        self.head = own = Head.decode(head)
        body = lay_out(own)
        starts = landmarks(own, body)
        self.fd, self.start, self.stop, self.offset = fd, start, stop, offset
        self.note_starts = body.note_starts
        self.fields = int(own.stretches["count"].sum())
        self.length = int(body.note_starts[-1])
        self.memory = sum(table.nbytes for table in (*own[1:], starts))
        tables = own.stretches, own.sheets, own.rows, starts, own.chunk_lengths, own.tile_tables
        span = start, stop, offset, shard_length or self.length
        self.handle = sheets.open_volume(fd, own.seed, span, tables)

    def slices(self, number: int) -> Ints:
        """Of all its fields, by address."""
        column, position, count = (self.head.stretches[n] for n in ("column", "position", "count"))
        ones = np.ones_like(count)
        return np.column_stack(
            [number * ones, column, position, count, ones, count.cumsum() - count]
        )
