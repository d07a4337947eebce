"""Cutting cells from sealed fields."""

from collections.abc import Mapping
from functools import partial

import numpy as np

from cubelake import kernel
from cubelake.kernel import sheets
from cubelake.kernel.sheets import FATE, FIRST_FIELD
from cubelake.model.arrays import Ints
from cubelake.model.ranges import cells_in
from cubelake.model.slices import VOLUME, spans_of
from cubelake.sealed.read.fetching import Part, Served, Task, until_served
from cubelake.sealed.read.messages import each_message
from cubelake.sealed.read.volume import Sealed

VALUES, WORDS = sheets.Cutting(), sheets.Cutting(floats=True, words=True)


def values(
    volumes: Mapping[int, Sealed], slices: Ints, ranges: Ints, how: sheets.Cutting = VALUES
) -> Task[Served]:
    """Tiles of these ranges of cells. `volumes` must be a dict.

    Doubles, and what only ecCodes decodes, count as lying in the last of all possible shards.
    """
    served = Served()
    only_whole = yield from until_served(
        lambda left, patches: sheets.cut_tile(volumes, left, patches, ranges, how), slices, served
    )
    if not len(only_whole) or how.skipped_shards >> 63:
        return served
    parts = sheets.locate(volumes, only_whole)
    kinds = [
        volumes[number].head.rows["kind"][at] for number, at in parts[:, [VOLUME, FIRST_FIELD]]
    ]
    are_doubles = np.array(kinds) == sheets.DOUBLES
    if are_doubles.any():
        words, cut_words = Served(), partial(sheets.cut_tile, volumes, ranges=2 * ranges, how=WORDS)
        if len((yield from until_served(cut_words, parts[are_doubles, :FATE], words))):
            raise ValueError("a range lies outside a field's cells")
        words.parts = [Part(spans, [kernel.doubles_of(tile)]) for spans, (tile,), _ in words.parts]
        served.add(words)
    if len(only_whole := parts[~are_doubles, :FATE]):
        from cubelake.grib import decode  # ecCodes is slow to load, and most nodes never need it.

        cells, cut = cells_in(ranges), {}

        def take(row: int, message: memoryview) -> None:
            if len(whole := decode(message)) <= cells.max(initial=-1):
                raise ValueError("a range lies outside a field's cells")
            cut[row] = whole[cells]

        yield from each_message(volumes, only_whole, served, take)
        if cut:
            tile = kernel.float_tile(np.array(list(cut.values())))
            served.parts.append(Part(spans_of(np.array(list(cut))), [tile]))
    return served
