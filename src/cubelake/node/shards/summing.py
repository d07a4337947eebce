"""Reads the block sums of sealed fields."""

from collections.abc import Mapping

import numpy as np

from cubelake import kernel, sealed
from cubelake.kernel import blocks, sheets
from cubelake.model.arrays import Floats, Ints, aranges, ramps
from cubelake.model.slices import COUNT, ROW, STRIDE, VOLUME, picked, rows_of
from cubelake.node.shards.file import Shard
from cubelake.node.shards.reading import Steps, fetching
from cubelake.reductions.blocks import Blocks, Split, Summed
from cubelake.sealed.write.planning import HIGHS, LARGE_MISSING, LOWS, MISSING, SUMS


def sealed_sums(shards: Mapping[int, Shard], slices: Ints, split: Split) -> Steps[Summed]:
    """Of those fields whose sums are stored, exact and readable. `slices` are in row order."""
    forms = {stripe: shard.sealed for stripe, shard in shards.items()}
    rows, facts = _facts(forms, slices)
    exact = blocks.are_exact(facts, facts["greatest"].astype(np.int64), facts["bits"] == 0)
    rows, facts = rows[exact], facts[exact]
    planes_read, read_bytes = np.ones(len(rows), bool), 0

    def totals(plane: int, some: Blocks) -> Steps[Floats]:
        nonlocal read_bytes
        if not (len(rows) and some.size):
            return np.zeros((len(rows), len(split.inner)))
        task = sealed.values(forms, picked(slices, rows), some.ranges, plane)
        served = yield from fetching(task, shards)
        integers, had = np.zeros((len(rows), some.size)), np.zeros(len(rows), bool)
        for part in served.parts:
            at = rows.searchsorted(rows_of(part.spans))
            kernel.decode_tile(b"".join(part.buffers), integers, np.c_[at, np.ones_like(at)])
            had[at] = True
        planes_read[~had], read_bytes = False, read_bytes + served.read_bytes
        return some.totals(integers)

    sums = (yield from totals(HIGHS, split.large)) * 2**blocks.LOW_BITS
    sums += (yield from totals(LOWS, split.large)) + (yield from totals(SUMS, split.small))
    missing = np.zeros_like(sums)
    if facts["has_bitmap"].any():
        missing += yield from totals(LARGE_MISSING, split.large)
        missing += yield from totals(MISSING, split.small)
    facts, found = facts[planes_read], (rows[planes_read], sums[planes_read], missing[planes_read])
    return Summed(*found, blocks.units_of(facts), facts["reference"], read_bytes)


def _facts(forms: Mapping[int, sealed.Sealed], slices: Ints) -> tuple[Ints, sheets.Records]:
    """The rows that have sums, ascending, and how their fields are packed."""
    parts = sheets.locate(forms, slices, SUMS)
    parts = parts[parts[:, sheets.FATE] == sheets.WAITING]
    parts = parts[parts[:, ROW].argsort()]
    counts = parts[:, COUNT]
    volume, first, stride = parts[:, [VOLUME, sheets.FIRST_FIELD, STRIDE]].repeat(counts, axis=0).T
    fields, facts = first + stride * ramps(counts), np.empty(len(volume), sheets.ROW)
    for number in np.unique(parts[:, VOLUME]).tolist():
        facts[volume == number] = forms[number].head.rows[fields[volume == number]]
    return aranges(parts[:, ROW], counts), facts
