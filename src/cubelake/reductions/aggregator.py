"""The one aggregator: folds inputs into states, merges states, and finishes them into results.

A state holds what a stage's statistics need of some inputs of a group. Many are kept together,
as a dict of arrays [term, state, branch, column]. Rows of results are states too: their one
ingredient is `values`.
"""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np

from cubelake.errors import BadRequest
from cubelake.kernel.group_sums import group_sums, term_sums
from cubelake.model.arrays import Flags, Floats, Ints, changes, lengths_from
from cubelake.model.moments import iso_time
from cubelake.model.reduction import (
    ANOMALIES,
    EXCESSES,
    SPELLS,
    Comparison,
    Stage,
    branches,
    quantile_of,
)
from cubelake.reductions import spells
from cubelake.reductions.base_period import Samples
from cubelake.reductions.exact import LARGEST, canonical, fewest_terms, products, rounded, sum_terms
from cubelake.reductions.groups import by_group, equal_groups

States = dict[str, Floats]
Factors = dict[str, Floats]  # a number for each input, under the names below
Limits = Sequence[tuple[Comparison, float | Floats]]  # thresholds, for all values or for each

WEIGHTS = "weights"  # in a mean; absent if all are 1
SECONDS = "seconds"  # by which a rate becomes a total
DAYS_LONG = "days_long"  # by which an excess becomes degree days
DATE = "date"  # its day, where thresholds are a base period's
RESULT = "result"  # the row that it counts in, where a group is a whole series; -1 for none
CENTRED = "centred"  # years from the middle of its group, for a trend
FOLLOWS = "follows"  # 0 after a gap in time, which ends a spell
MEAN = "mean"  # the number of the baseline's mean that an anomaly takes from it
SIGNS = "signs"  # its factor in a difference
ENDS = "ends"  # when the stretch ends that a difference covers, to name it in a refusal
GRAIN = "grain"  # a power of ten, to which a difference is rounded if its packing allows; or NaN

VALUES = "values"
COVER = "cover"  # the least share of a region that had values; absent if it is all
SLACK = "slack"  # how far packing may have moved a running total
FLOAT_SLACK = 2.0**-20  # and how far a 32-bit float may have, as a share of it
FLOAT_STEP = 2.0**-23  # between 32-bit floats, such as reference values, as a share of them
SAME = 1e-12  # the share of a threshold within which a value counts as equal to it
COMPARED_AT_ONCE = 1 << 16  # values, which stay in the cache

_INGREDIENTS = {
    "sum": ("sum",),
    "min": ("min",),
    "max": ("max",),
    "mean": ("weighted", "weight"),
    "total": ("total",),
    "count": ("hits",),
    "fraction": ("hits",),
    **{name: (name,) for name in sorted(SPELLS | EXCESSES)},
    "std": ("sum", "squares"),
    "trend": ("moment", "spread"),
}
_UNEVEN_INGREDIENTS = {
    "fraction": ("weighted_hits", "weight"),
    "std": ("exactly_weighted", "weighted_squares", "weight"),
}
_TERMS = {"min": 1, "max": 1, "hits": 1, "squares": 3, "weight": 0, "spread": 0}
_TERMS |= dict.fromkeys(SPELLS, 3)
_COMPARISONS = {
    "above": (np.greater, SAME),
    "below": (np.less, -SAME),
    "at_least": (np.greater_equal, -SAME),
    "at_most": (np.less_equal, SAME),
}
_UPWARDS = "above", "at_least"
_FACTOR_IN_SUM = {"sum": "", "total": SECONDS, "excess": "", "degree_days": DAYS_LONG}
_NO_LONGER_MEANS = {"sum", "total", "min", "max", "count", "std", "trend", *SPELLS, *EXCESSES}
_NO_LONGER_RATES = {"sum", "total", "count", "fraction", "trend", *SPELLS, *EXCESSES}


class Aggregator:
    """For the last of `stages`. With `direction`, values are degrees, and means are of vectors."""

    def __init__(self, stages: tuple[Stage, ...], direction: bool) -> None:
        self.stage, self.direction = stages[-1], direction
        asked = self.stage.statistics
        # Percentiles need all their inputs at once, so these wait as they are.
        needs_all = not {*_INGREDIENTS, *ANOMALIES} >= set(asked)
        self.keeps_inputs = needs_all or bool(self.stage.percentiles)
        self.needs_order = not SPELLS.isdisjoint(asked)  # only adjacent states can merge
        recipes = _INGREDIENTS | _UNEVEN_INGREDIENTS if self.stage.uneven else _INGREDIENTS
        self.ingredients = {each for name in asked for each in recipes.get(name, ())}
        if direction and "mean" in asked:
            self.ingredients = {"sine", "cosine", "weight"}
        if self.stage.over == "area":
            self.ingredients = {"weighted" if i == "sum" else i for i in self.ingredients}
            self.ingredients.add("weight")
        # Their bands are put side by side, so all must keep the same inputs.
        self._is_of_regions = any(own.over == "area" and not own.makes_boxes for own in stages)
        self._are_means = are_means(stages[:-1])[:, None]
        self._are_rates = _free_of(_NO_LONGER_RATES, stages[:-1])[:, None]

    @property
    def usual_terms(self) -> int:
        """About how many numbers a state has for each column."""
        return sum(_TERMS.get(name, 2) for name in self.ingredients)

    def tails(self, inputs: Ints) -> tuple[Ints, Ints]:
        """How many of the least and of the greatest values decide a group of so many inputs."""
        quantiles = [quantile_of(name) for name in self.stage.statistics]
        least, greatest = np.zeros((2, len(inputs)), np.int64)
        for quantile in quantiles:
            if quantile is None or self.stage.uneven or self._is_of_regions:
                return inputs, inputs
            below = ((inputs - 1) * quantile).astype(np.int64)
            if quantile < 0.5:
                least = np.maximum(least, below + 2)
            else:
                greatest = np.maximum(greatest, inputs - below)
        return least, greatest

    def fold(self, rows: States, starts: Ints, factors: Factors, more: Limits = ()) -> States:
        """A state for the rows from each of `starts` up to the next. NaN spreads."""
        values, limits = rows[VALUES][0], [*self.stage.thresholds, *more]
        name, takes = self.stage.statistics[0], np.arange(len(values))
        sums = self._one_sum(name, rows, takes, starts, factors, rounded=False)
        if sums is not None:
            return {name: sums if sums[1].any() else sums[:1]}
        others = self.ingredients - {"squares", *SPELLS}
        single = {name: self._alone(name, values, factors, limits) for name in others}
        if COVER in rows:
            single[COVER] = rows[COVER]
        states = self.merge(single, starts, np.ones(len(values), np.int64))
        if "squares" in self.ingredients:
            states["squares"] = _sums(values[None], starts, squares=True)
        if self.needs_order:
            met = hits(self._compared(values), limits)
            follows = factors.get(FOLLOWS, np.ones(len(values))) != 0
            for name in sorted(self.ingredients & SPELLS):
                states[name] = spells.fold(name, self.stage.min_length, met, follows, starts)
        return states

    def merge(self, states: States, starts: Ints, counts: Ints) -> States:
        """Joins the states from each of `starts` up to the next. `counts` are their inputs."""
        if len(starts) == len(counts):
            return states
        return {name: self._merged(name, own, starts, counts) for name, own in states.items()}

    def finish(self, states: States, counts: Ints) -> States:
        """Rows of results, from one state for each group."""
        found = [self._statistic(name, states, counts) for name in self.stage.statistics]
        return self._rows(found, states.get(COVER))

    def compute(
        self, rows: States, starts: Ints, factors: Factors, inputs: Ints | None = None
    ) -> States:
        """Rows of results, from all the inputs of each group, or from its `tails` of `inputs`."""
        values = rows[VALUES][0]
        limits = [
            (how, self._daily(values, starts, factors, q)) for how, q in self.stage.percentiles
        ]
        if RESULT in factors:
            starts, inputs = changes(factors[RESULT].astype(np.int64)), None
        states, counts = self.fold(rows, starts, factors, limits), lengths_from(starts, len(values))
        found = [
            self._statistic(name, states, counts)
            if name in _INGREDIENTS
            else self._of_all_inputs(name, values, starts, counts, factors, inputs)
            for name in self.stage.statistics
        ]
        if self.stage.rising:
            _refuse_falls(self.stage, found[0], rows, starts, factors)
        return self._rows(found, states.get(COVER))

    def sum_in_place(self, rows: States, takes: Ints, starts: Ints, factors: Factors) -> States:
        """As `compute` of the rows that `takes` names, without copying them. Empty if it cannot."""
        is_mean = self.stage.statistics == ("mean",) and not (self.direction or WEIGHTS in factors)
        name = "sum" if is_mean else self.stage.statistics[0]
        sums = self._one_sum(name, rows, takes, starts, factors, rounded=True)
        if sums is None:
            return {}
        if is_mean:
            sums /= lengths_from(starts, len(takes))[:, None, None]
        return self._rows([sums[0]], None)

    def running_sums(self, rows: States, takes: Ints, at: Ints) -> States:
        """As `sum_in_place` of the windows at these places, adding each row once. Empty if that
        is slower, or a value is missing."""
        size, values, [name, *others] = self.stage.window, rows[VALUES][0], self.stage.statistics
        is_plain = name in ("sum", "mean") and not (others or self.direction) and len(rows) == 1
        if not (is_plain and len(at) * size * (1 + 30 / values[0].size) > 50 * len(takes)):
            return {}
        if not np.abs(values := values[takes]).max() <= LARGEST:
            return {}

        def add_up(own: Floats) -> Floats:
            so_far = own.cumsum(axis=0)
            return so_far[at + size - 1] - so_far[at] + own[at]

        sums = rounded(sum_terms(values, len(values), add_up))
        return self._rows([sums / size if name == "mean" else sums], None)

    def _one_sum(
        self,
        name: str,
        rows: States,
        takes: Ints,
        starts: Ints,
        factors: Factors,
        *,
        rounded: bool,
    ) -> Floats | None:
        """The kernel's short cut, for a stage that is only a sum, a total or an excess."""
        others, stage, values = self.stage.statistics[1:], self.stage, rows[VALUES][0]
        is_plain = not (others or self.keeps_inputs) and len(rows) == values.shape[1] == 1
        if name not in _FACTOR_IN_SUM or stage.over != "time" or not is_plain:
            return None
        beyond = 0.0, 0.0
        if name in EXCESSES:
            [(how, limit)], values = stage.thresholds, self._compared(values)
            beyond = 1 if how in _UPWARDS else -1, limit
        factor = factors.get(_FACTOR_IN_SUM[name])
        if factor is None or (name == "total" and not self._are_rates.all()):
            factor = np.ones(len(takes))
        return term_sums(values, takes, factor, starts, beyond, rounded=rounded)

    def _daily(self, values: Floats, starts: Ints, factors: Factors, quantile: float) -> Floats:
        """Each value's threshold from the base period. A series begins at each of `starts`."""
        assert self.stage.base_period
        series = np.split(self._compared(values), starts[1:])
        found = [
            Samples(days.astype(np.int64), self.stage.base_period).thresholds(own, quantile)
            for own, days in zip(series, np.split(factors[DATE], starts[1:]), strict=True)
        ]
        return np.concatenate(found) if len(found) > 1 else found[0]

    def _rows(self, statistics: list[Floats], cover: Floats | None) -> States:
        if self.stage.from_zero:
            statistics = [
                own if name == "trend" else np.maximum(own, 0)
                for name, own in zip(self.stage.statistics, statistics, strict=True)
            ]
        rows = {VALUES: canonical(np.concatenate(statistics, axis=1))[None]}
        return rows if cover is None else rows | {COVER: cover}

    def _of_all_inputs(
        self,
        name: str,
        values: Floats,
        starts: Ints,
        counts: Ints,
        factors: Factors,
        inputs: Ints | None,
    ) -> Floats:
        if (quantile := quantile_of(name)) is None:
            return _of_pairs(name, values, starts, counts, factors)
        out = np.empty((len(starts), *values.shape[1:]))
        for which, block in equal_groups(values, starts, counts):
            out[which] = _quantile(block, quantile, (counts if inputs is None else inputs)[which])
            if self.stage.uneven:
                weights = factors[WEIGHTS][starts[which, None] + np.arange(block.shape[1])]
                applies = (weights != 1).any(axis=1)[:, None, None] & self._are_means
                out[which] = np.where(
                    applies, _weighted_quantile(block, weights, quantile), out[which]
                )
        return out

    def _compared(self, values: Floats) -> Floats:
        """As they are held against a threshold."""
        return np.maximum(values, 0) if self.stage.from_zero else values

    def _alone(self, ingredient: str, values: Floats, factors: Factors, limits: Limits) -> Floats:
        """That of each input by itself."""

        def factor(name: str, applies: Flags | bool = True) -> Floats:
            if name not in factors:
                return np.ones((len(values), 1, 1))
            return np.where(applies, factors[name][:, None, None], 1.0)

        match ingredient:
            case "weighted" if WEIGHTS in factors:
                values = values * factor(WEIGHTS, self._are_means)
            case "total" if SECONDS in factors:
                values = values * factor(SECONDS, self._are_rates)
            case "weight":
                values = factor(WEIGHTS, self._are_means)
            case "sine" | "cosine":
                values = component(ingredient, values) * factor(WEIGHTS)
            case "moment":
                values = values * factor(CENTRED)
            case "spread":
                values = factor(CENTRED) ** 2
            case "hits":
                values = hits(self._compared(values), limits)
            case "weighted_hits":
                values = hits(self._compared(values), limits) * factor(WEIGHTS, self._are_means)
            case "exactly_weighted" | "weighted_squares":
                terms = (
                    [values] if ingredient == "exactly_weighted" else products([values], [values])
                )
                return np.stack(products([factor(WEIGHTS, self._are_means)], terms))
            case "excess" | "degree_days":
                [(how, limit)], own = limits, self._compared(values)
                values = own - limit if how in _UPWARDS else limit - own
                np.maximum(values, 0, out=values)
                if ingredient == "degree_days":
                    values *= factor(DAYS_LONG)
        return values[None]

    def _merged(self, ingredient: str, own: Floats, starts: Ints, counts: Ints) -> Floats:
        area = self.stage.over == "area"  # where missing cells are left out
        match ingredient:
            case "min" | "cover":
                return by_group(np.fmin if area else np.minimum, own[0], starts)[None]
            case "max" | "slack":
                return by_group(np.fmax if area else np.maximum, own[0], starts)[None]
            case "hits" | "weighted_hits":
                return by_group(np.add, own[0], starts)[None]
            case name if name in SPELLS:
                return spells.merge(name, self.stage.min_length, own, starts, counts)
        return _sums(own, starts)

    def _statistic(self, name: str, states: States, counts: Ints) -> Floats:
        def exact(ingredient: str) -> Floats:
            return total_weight(states) if ingredient == "weight" else _total(states[ingredient])

        inputs = counts[:, None, None].astype(np.float64)
        match name:
            case "mean" if self.direction:
                degrees = np.degrees(np.arctan2(exact("sine"), exact("cosine"))) % 360 % 360
                return np.where(exact("weight") > 0, degrees, np.nan)
            case "mean":
                return exact("weighted") / exact("weight")
            case "sum" if self.stage.over == "area":
                return np.where(exact("weight") > 0, exact("weighted"), np.nan)
            case "count":
                return states["hits"][0]
            case "fraction" if self.stage.uneven:
                return states["weighted_hits"][0] / exact("weight")
            case "fraction":
                return states["hits"][0] / inputs
            case _ if name in SPELLS:
                return states[name][2]
            case "trend":
                return exact("moment") / exact("spread")
            case "std" if self.stage.uneven:
                sums = states["exactly_weighted"], states["weighted_squares"]
                return _deviation(exact("weight"), *sums)
            case "std":
                return _deviation(inputs, states["sum"], states["squares"])
        return exact(name)


def are_means(stages: tuple[Stage, ...]) -> Flags:
    """For each way through these stages, whether its results still count by their length."""
    return _free_of(_NO_LONGER_MEANS, stages)


def _free_of(statistics: set[str], stages: tuple[Stage, ...]) -> Flags:
    ways = [{how for stage, how in way if stage.over == "time"} for way in branches(stages)]
    return np.array([not way & statistics for way in ways])


def _deviation(weight: Floats, sums: Floats, squares: Floats) -> Floats:
    terms = products([weight], squares) + products(-sums, sums)
    return np.sqrt(rounded(list(fewest_terms(np.stack(terms))))) / weight


def _quantile(block: Floats, quantile: float, inputs: Ints) -> Floats:
    """NumPy's, of [group, input, ...]. Of so many inputs, the middle ones may be left out."""
    place, held = (inputs - 1) * quantile, block.shape[1]
    below = place.astype(np.int64)
    share, ordered = (place - below)[:, None, None], in_order(block)
    below, groups = below - (inputs - held) * (quantile >= 0.5), np.arange(len(block))
    low, high = (ordered[groups, ..., at] for at in (below, np.minimum(below + 1, held - 1)))
    found = np.where(share >= 0.5, high - (high - low) * (1 - share), low + (high - low) * share)
    return np.where(np.isnan(ordered[..., -1]), np.nan, found)


def in_order(block: Floats) -> Floats:
    """From [group, input, ...] to [group, ..., rank]. NaN comes last."""
    ordered = np.moveaxis(block, 1, -1).copy()
    ordered.sort()
    return ordered


def _weighted_quantile(block: Floats, weights: Floats, quantile: float) -> Floats:
    """Of [group, input, ...], as xarray weighs it. With equal weights it is NumPy's quantile.

    It is the mean of the sorted values over a window of the weight that one input has on average.
    """
    order, weights = block.argsort(axis=1, kind="stable"), weights[:, :, None, None]
    total = weights.sum(axis=1, keepdims=True)
    width = (weights**2).sum(axis=1, keepdims=True) / total**2
    shares = np.take_along_axis(np.broadcast_to(weights / total, block.shape), order, 1)
    reached = np.clip((shares.cumsum(axis=1) - quantile * (1 - width)) / width, 0, 1)
    inside, ordered = np.diff(reached, axis=1, prepend=0), np.take_along_axis(block, order, 1)
    # From the value with most say, so that equal values give their very number.
    middle = np.take_along_axis(ordered, inside.argmax(axis=1, keepdims=True), 1)
    return middle[:, 0] + ((ordered - middle) * inside).cumsum(axis=1)[:, -1]


def _refuse_falls(
    stage: Stage, added: Floats, rows: States, starts: Ints, factors: Factors
) -> None:
    """Raises BadRequest if a running total has lost more than the rounding of its two fields."""
    slack = rows[SLACK][0] + FLOAT_SLACK * np.abs(rows[VALUES][0])
    allowed = by_group(np.add, slack * np.abs(factors[SIGNS])[:, None, None], starts)
    fell = (added < -allowed) & (lengths_from(starts, len(slack)) > 1)[:, None, None]
    if fell.any() and not (stage.may_be_signed and (rows[VALUES][0] < -slack).any()):
        at = int(fell.any(axis=(1, 2)).argmax())
        when, fall = iso_time(int(factors[ENDS][starts[at]])), -added[at][fell[at]].min()
        raise BadRequest(
            f"reduce: the running total of {stage.rising} falls by {fall:.3g} at {when}, which is"
            " more than its packing explains. If the model emptied it there"
            " without saying so, ask for the steps before and after that time separately"
            + ". If it is a balance, ingest it with `--set param=` a known one"
            * stage.may_be_signed
        )


def total_weight(states: States) -> Floats:
    """With one row for all, if they are known to have the same."""
    terms = states["weight"]
    return _total(terms if terms.strides[1] else terms[:, :1])


def _total(terms: Floats) -> Floats:
    return terms[0] if len(terms) == 1 else rounded(list(terms))


def seconds_a_value(stage: Stage) -> float:
    """About what a node's core takes for each input."""
    slow = {"std": 4e-9, "wind_speed": 1.5e-8} | dict.fromkeys(SPELLS, 1.5e-8)
    return sum(2e-8 if quantile_of(n) is not None else slow.get(n, 2e-9) for n in stage.statistics)


def component(which: str, degrees: Floats) -> Floats:
    return (np.sin if which == "sine" else np.cos)(np.radians(degrees))


def hits(values: Floats, thresholds: Limits) -> Floats:
    """1 where a value meets all thresholds, 0 where it does not, and NaN where it is missing."""
    tests = [(*_COMPARISONS[how], limit) for how, limit in thresholds]
    met, step = np.empty(values.shape), 1 + COMPARED_AT_ONCE * len(values) // max(1, values.size)
    for first in range(0, len(values), step):
        part, each = slice(first, first + step), []
        for compare, share, limits in tests:
            limit = limits[part] if isinstance(limits, np.ndarray) else limits
            each.append(compare(values[part], limit + share * np.abs(limit)))
        met[part] = np.logical_and.reduce(each)
        met[part][np.isnan(values[part])] = np.nan
    return met


def joined(several: Sequence[States]) -> States:
    """End to end. A sum with fewer terms gets zeros."""
    if len(several) == 1:
        return several[0]
    stops = np.cumsum([next(iter(states.values())).shape[1] for states in several])
    out = {}
    for name in dict.fromkeys(name for states in several for name in states):
        shapes = [states[name].shape for states in several if name in states]
        terms, _, *each = np.max(shapes, axis=0)
        out[name] = whole = np.full((terms, stops[-1], *each), float(name == COVER))
        for states, stop in zip(several, stops, strict=True):
            if (own := states.get(name)) is not None:
                whole[: len(own), stop - own.shape[1] : stop] = own
    return out


def _sums(terms: Floats, starts: Ints, *, squares: bool = False) -> Floats:
    """Of [term, state, ...], or of its squares, over the states from each of `starts` on."""
    flat, starts = terms.swapaxes(0, 1).reshape(-1, *terms.shape[2:]), starts * len(terms)
    if (sums := group_sums(flat, starts, squares=squares)) is not None:
        return sums
    if squares:
        return _sums(np.stack(products([flat], [flat])), starts)
    longest = int(np.diff(starts, append=len(flat)).max())
    return np.stack(sum_terms(flat, longest, partial(by_group, np.add, starts=starts)))


def _of_pairs(name: str, values: Floats, starts: Ints, counts: Ints, factors: Factors) -> Floats:
    combine: Callable[[Floats, Floats], Floats] = _speed
    if name != "wind_speed":
        values, combine = values * factors[SIGNS][:, None, None], np.add
    first, last = values[starts], values[starts + counts - 1]
    found = np.where((counts == 1)[:, None, None], first, combine(first, last))
    if GRAIN not in factors:
        return found
    grain = factors[GRAIN][starts, None, None]
    near = np.rint(found / grain) * grain
    return np.where(abs(near - found) <= FLOAT_STEP * (abs(first) + abs(last)), near, found)


def _speed(u: Floats, v: Floats) -> Floats:
    return np.sqrt(u * u + v * v)
