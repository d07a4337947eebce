"""States of the statistics of spells, which are unbroken runs of steps that meet a threshold.

A state has three terms: the length of the spell that begins its inputs, that of the spell that
ends them, and the statistic as if nothing lay beyond. Only adjacent states can merge.
"""

import numpy as np

from cubelake.model.arrays import Flags, Floats, Ints, lengths_from, ramps
from cubelake.reductions.groups import by_group


def fold(statistic: str, least: int, met: Floats, follows: Flags, starts: Ints) -> Floats:
    """`met` is 1, 0 or NaN. `follows` is False after a gap. Spells count from `least` steps."""
    sizes, opens = lengths_from(starts, len(met)), ~follows
    opens[starts] = True
    seen = np.arange(1, len(met) + 1, dtype=np.int32)[:, None, None]
    run = np.where(met == 1, (seen - 1) * opens[:, None, None], seen)
    np.subtract(seen, np.maximum.accumulate(run, out=run), out=run)  # each spell's length so far
    is_first = run == ramps(sizes).astype(np.int32)[:, None, None] + 1
    head = by_group(np.add, is_first, starts) * follows[starts, None, None]
    if statistic == "spell":
        found = by_group(np.maximum, run, starts)
    else:
        found = by_group(np.add, run == least, starts)
    if statistic == "spell_steps":
        found = found * least + by_group(np.add, run > least, starts)
    missing = by_group(np.maximum, met, starts) * 0
    return np.stack([head, run[starts + sizes - 1], found + missing], dtype=np.float64)


def merge(statistic: str, least: int, states: Floats, starts: Ints, counts: Ints) -> Floats:
    """Joins neighbours in pairs, until one is left of each group."""

    def worth(length: Floats) -> Floats:
        return np.where(length >= least, length if statistic == "spell_steps" else 1.0, 0.0)

    sizes, lengths = np.diff(starts, append=len(counts)), counts[:, None, None]
    while len(lengths) > len(sizes):
        rank = ramps(sizes)
        late = np.flatnonzero(rank % 2)
        early, kept = late - 1, np.flatnonzero(rank % 2 == 0)
        (head, tail, found), (next_head, next_tail, next_found) = states[:, early], states[:, late]
        across = tail + next_head
        pairs = [
            np.where(head == lengths[early], across, head),
            np.where(next_head == lengths[late], across, next_tail),
            np.maximum(np.maximum(found, next_found), across)
            if statistic == "spell"
            else found + next_found + worth(across) - worth(tail) - worth(next_head),
        ]
        places, added = kept.searchsorted(early), lengths[late]
        states, lengths, sizes = states[:, kept], lengths[kept], (sizes + 1) // 2
        states[:, places] = pairs
        lengths[places] += added
    return states
