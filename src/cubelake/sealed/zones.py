"""Which cells each data shard of a stripe can cut by itself.

A chunk belongs to the shard in which it starts, which also keeps the rest of its last one: its
apron. Sheets take turns in the body, so two shards may have the same cells, of different fields.
"""

from typing import NamedTuple

import numpy as np

from cubelake.kernel import sheets
from cubelake.kernel.layers import TILE_CELLS, TILES_OF_ROWS
from cubelake.model.arrays import Buffer, changes, ramps
from cubelake.sealed.head import WHOLE_GRID, Head, lay_out, pieces_in
from cubelake.sealed.read.volume import Sealed


class Zones(NamedTuple):
    """For each pair of neighbouring shards. Places are on the scale of WHOLE_GRID."""

    starts: list[int]  # No later shard has a cell before this place.
    ends: list[int]  # No earlier shard has one from this place on.
    aprons: list[int]  # bytes


def zones_of(stored_head: Buffer, shard_length: int, shards: int) -> Zones:
    head, volume = Head.decode(stored_head), Sealed(stored_head)
    pieces, starts = pieces_in(head.sheets), lay_out(head).chunk_starts
    piece, sheet = ramps(pieces), np.arange(len(pieces)).repeat(pieces)
    owner, stops = starts // shard_length, starts + head.chunk_lengths
    planes = {n + 1 + at for n, own in enumerate(head.sheets["planes"]) for at in range(own)}
    first_places, end_places, aprons = [WHOLE_GRID] * shards, [0] * shards, [0] * shards
    firsts = changes(sheet, owner).tolist() if len(sheet) else []
    for first, stop in zip(firsts, [*firsts[1:], len(sheet)], strict=False):
        number, shard, last = int(sheet[first]), int(owner[first]), stop - 1
        own, boundary = head.sheets[number], (shard + 1) * shard_length
        # In a grid of rows, the strip that begins in its last chunk may end in the next.
        goes_on = stop < len(sheet) and sheet[stop] == number and starts[stop] == stops[last]
        needed = stops[stop if goes_on and own["tile_order"] == TILES_OF_ROWS else last]
        aprons[shard] = max(aprons[shard], int(needed) - boundary)
        if number not in planes:
            cells, each = int(own["cells"]), int(own["piece_cells"])
            start, end = int(piece[first]) * each, min(int(piece[last] + 1) * each, own["slots"])
            if own["tile_order"]:
                start = sheets.belt_of(volume, number, start // TILE_CELLS)[0]
                end = sheets.belt_of(volume, number, end // TILE_CELLS - 1)[1]
            first_places[shard] = min(first_places[shard], start * WHOLE_GRID // cells)
            end_places[shard] = max(end_places[shard], int(end) * WHOLE_GRID // cells)
    lows = [min(first_places[shard:]) for shard in range(1, shards)]
    highs = [max(low, *end_places[: shard + 1]) for shard, low in enumerate(lows)]
    return Zones(lows, highs, aprons[:-1])
