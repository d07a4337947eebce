"""Statistics over runs of fields, in a form that merges exactly. A missing value spreads.

A set of partials is an array [layer, run, column]. The extremes that were asked for come
first, and any further layers are the terms of the sum.
"""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from cubelake.model.arrays import Floats, Ints
from cubelake.model.reduction import Statistic
from cubelake.reductions.exact import canonical, rounded, sum_terms

EXTREMES = {"min": np.minimum, "max": np.maximum}
LOOP_FROM = 1024  # values in a run, from which `reduceat` is the slower way


class Folder:
    def __init__(self, statistics: tuple[Statistic, ...]) -> None:
        self._statistics = statistics
        self._extremes = [name for name in EXTREMES if name in statistics]
        self._sums = len(self._extremes) < len(statistics)

    def fold(self, values: Floats, starts: Ints) -> Floats:
        """Partials of the runs of values[field, column] that begin at `starts`."""
        return self._combine([values] * len(self._extremes), values, starts, 1)

    def merge(self, partials: Floats, starts: Ints) -> Floats:
        """Joins the runs from each of `starts` up to the next."""
        if len(starts) == partials.shape[1]:
            return partials
        extremes, terms = np.split(partials, [len(self._extremes)])
        by_run = terms.transpose(1, 0, 2).reshape(-1, partials.shape[2])
        return self._combine(list(extremes), by_run, starts, len(terms))

    def finish(self, partials: Floats, steps: Ints) -> Floats:
        """[statistic, run, column], given how many fields each run holds."""
        found = dict(zip(self._extremes, partials, strict=False))
        if self._sums:
            found["sum"] = rounded(list(partials[len(self._extremes) :]))
            found["mean"] = found["sum"] / steps[:, None]
        return canonical(np.stack([found[statistic] for statistic in self._statistics]))

    def _combine(self, extremes: list[Floats], terms: Floats, starts: Ints, depth: int) -> Floats:
        layers = [
            _by_run(EXTREMES[name], values, starts)
            for name, values in zip(self._extremes, extremes, strict=True)
        ]
        if self._sums:
            longest = int(np.diff(starts * depth, append=len(terms)).max())
            add_up = lambda part: _by_run(np.add, part, starts * depth)  # noqa: E731
            layers += [terms] if longest == 1 else sum_terms(terms, longest, add_up)
        return np.stack(layers)


def joined(sets: Sequence[Floats]) -> Floats:
    """The runs of several sets, end to end. A sum with fewer terms gets zeros."""
    runs = np.cumsum([0, *(partials.shape[1] for partials in sets)])
    out = np.zeros((max(map(len, sets)), runs[-1], sets[0].shape[2]))
    for partials, (start, stop) in zip(sets, pairwise(runs), strict=True):
        out[: len(partials), start:stop] = partials
    return out


def _by_run(operation: np.ufunc, values: Floats, starts: Ints) -> Floats:
    if len(starts) == len(values):
        return values.copy()
    if values.size < LOOP_FROM * len(starts):
        return operation.reduceat(values, starts)
    return np.stack([operation.reduce(run) for run in np.split(values, starts[1:])])
