"""A sealed volume, open for reading."""

from weakref import WeakValueDictionary

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.kernel import sheets
from cubelake.model.arrays import Buffer, Ints
from cubelake.sealed.head import note_starts, open_head

OBJECT_BYTES = 5000  # of memory that an open shard takes beside its tables
_tile_tables = WeakValueDictionary[bytes, NDArray[np.uint32]]()  # Stripes of a grid share theirs.


class Sealed:
    """Bytes `start` to `stop` of its body lie at `offset` of `fd`. A read keeps it alive.

    With `follows_head`, the head lies just before them, so only their own chunks' places are kept
    in memory. `self.head` never has the chunks' lengths. `apron` is the offset and length in the
    file of the body's next bytes.
    """

    def __init__(
        self,
        head: Buffer,
        fd: int = -1,
        start: int = 0,
        stop: int = 0,
        offset: int = 0,
        shard_length: int = 0,
        *,
        follows_head: bool = False,
        apron: tuple[int, int] = (0, 0),
    ) -> None:
        own, table, ends_in_chunks = open_head(head)
        tiles = own.tile_tables
        tiles = _tile_tables.setdefault(xxhash.xxh3_128_digest(tiles.data), tiles)
        self.head = own = own._replace(tile_tables=tiles)
        if follows_head and ends_in_chunks:
            chunks = table.part(own.sheets, start, stop, offset - len(table.packed))
        else:
            chunks = table.whole(own.sheets)
        self.fd, self.start, self.stop, self.offset = fd, start, stop, offset
        self.note_starts = note_starts(own, table.starts[-1])
        self.fields = int(own.stretches["count"].sum())
        self.length = int(self.note_starts[-1])
        unshared = *own[1:-1], self.note_starts
        self.memory = OBJECT_BYTES + chunks.memory + sum(one.nbytes for one in unshared)
        span = start, stop, offset, shard_length or self.length, *apron
        tables = own.stretches, own.sheets, own.rows, tiles
        self.handle = sheets.open_volume(fd, own.seed, span, tables, chunks)

    def slices(self, number: int) -> Ints:
        """Of all its fields, by address."""
        column, position, count = (self.head.stretches[n] for n in ("column", "position", "count"))
        ones = np.ones_like(count)
        return np.column_stack(
            [number * ones, column, position, count, ones, count.cumsum() - count]
        )
