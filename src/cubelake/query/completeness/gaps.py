"""Fields that a site announced and then could not read: they leave the answer, and are listed."""

from collections import defaultdict
from collections.abc import Collection, Iterator

import msgspec
import numpy as np

from cubelake.errors import Missing
from cubelake.model.arrays import Flags
from cubelake.model.field import SOFT_KEYS
from cubelake.model.moments import Moments
from cubelake.model.reduction import UNCOVERED
from cubelake.model.slices import rows_of
from cubelake.protocol.answer import Omission, SeriesRows, SiteResult
from cubelake.query.completeness.compact import boxes, merge_missing
from cubelake.query.completeness.verdict import Verdict
from cubelake.query.match.rows import Duplicate
from cubelake.query.selection import column

LOST, UNREACHABLE, MAINTENANCE = "lost", "unreachable", "maintenance"
Place = tuple[str, int]  # a site, and a series of its SiteResult


class Gap(msgspec.Struct, array_like=True):
    """Rows of one grid's matrix."""

    grid: str
    spans: bytes
    reason: str  # lost, uncovered, maintenance, or unreachable if their nodes did not answer


def with_gaps(
    verdict: Verdict,
    results: list[SiteResult],
    gaps: dict[str, list[Gap]],
    silent: Collection[str] = (),
) -> Verdict:
    """`gaps` are by site. Another site's copy of a key takes a gap's place.

    What one site could not read, the `silent` ones may hold too.
    """
    if not any(gaps.values()):
        return verdict
    rows = _Rows(results, gaps)
    for one in verdict.omitted:
        which = slice(None) if one.rows is None else np.frombuffer(one.rows, "<i8")
        rows.omitted((one.site, one.series))[which] = True
    for duplicate in verdict.duplicates:
        rows.take_readable_copies(duplicate)
    missing = merge_missing(rows.omit_unread())
    keys = [entry.key for entry in missing if entry.reason != UNCOVERED]
    missing += [Missing(key, UNREACHABLE, None, site) for site in silent for key in keys]
    return Verdict(verdict.missing + missing, rows.omissions(), [], verdict.hints)


class _Rows:
    """Of each series, which rows could not be read, and which are left out of the answer."""

    def __init__(self, results: list[SiteResult], gaps: dict[str, list[Gap]]) -> None:
        self._results = {result.site: result for result in results}
        self._omitted: dict[Place, Flags] = {}
        self._unread: dict[Place, dict[str, Flags]] = defaultdict(dict)  # by reason
        for result in results:
            found = list(_by_series(result, gaps.get(result.site, [])))
            for number, reason, rows in [*found, *_rest_of_steps(result, found)]:
                self._unread[result.site, number][reason] = rows

    def omitted(self, place: Place) -> Flags:
        if place not in self._omitted:
            result = self._results[place[0]]
            self._omitted[place] = np.zeros(len(_moments(result, result.series[place[1]])), bool)
        return self._omitted[place]

    def take_readable_copies(self, one: Duplicate) -> None:
        """If neither copy of a key could be read, both are kept, so that both sites are named."""
        a, b = (one.site_a, one.series_a), (one.site_b, one.series_b)
        lacks_a, lacks_b = self._are_unread(a)[one.rows_a], self._are_unread(b)[one.rows_b]
        swap, neither = lacks_a & ~self.omitted(a)[one.rows_a] & ~lacks_b, lacks_a & lacks_b
        self.omitted(a)[one.rows_a[swap]] = True
        self.omitted(a)[one.rows_a[neither]] = False
        self.omitted(b)[one.rows_b[swap | neither]] = False

    def omit_unread(self) -> list[Missing]:
        """Returns those that were not left out anyway. A lost field is listed as that alone."""
        missing = []
        for (site, number), reasons in self._unread.items():
            omitted = self.omitted((site, number))
            for reason, rows in sorted(reasons.items()):
                missing += _spell(self._results[site], number, rows & ~omitted, reason)
                omitted[rows] = True
        return missing

    def omissions(self) -> list[Omission]:
        return [
            Omission(*place, None if rows.all() else np.flatnonzero(rows).astype("<i8").tobytes())
            for place, rows in self._omitted.items()
            if rows.any()
        ]

    def _are_unread(self, place: Place) -> Flags:
        none = np.zeros_like(self.omitted(place))
        return np.any([none, *self._unread.get(place, {}).values()], axis=0)


def _by_series(result: SiteResult, gaps: list[Gap]) -> Iterator[tuple[int, str, Flags]]:
    """Each series that has a gap, the reason, and which of its rows."""
    spans: dict[tuple[str, str], list[bytes]] = defaultdict(list)
    for gap in gaps:
        spans[gap.grid, gap.reason].append(gap.spans)
    for (grid, reason), own in spans.items():
        unread = np.zeros(result.rows[grid], bool)
        unread[rows_of(b"".join(own))] = True
        for number, series in enumerate(result.series):
            if series.variable.key["gridspec"] == grid:
                rows = unread[series.row :][: len(_moments(result, series))]
                if rows.any():
                    yield number, reason, rows


def _rest_of_steps(
    result: SiteResult, found: list[tuple[int, str, Flags]]
) -> Iterator[tuple[int, str, Flags]]:
    """A step is seen whole or not at all, so one unreachable field takes its step with it."""
    steps: dict[str, list[np.ndarray]] = defaultdict(list)
    for number, reason, rows in found:
        if reason == UNREACHABLE:
            series = result.series[number]
            steps[series.stream].append(_moments(result, series).sortable()[rows])
    for number, series in enumerate(result.series):
        if series.stream in steps:
            taken = np.concatenate(steps[series.stream])
            yield number, UNREACHABLE, np.isin(_moments(result, series).sortable(), taken)


def _moments(result: SiteResult, series: SeriesRows) -> Moments:
    return Moments.unpack(result.timelines[series.timeline])


def _spell(result: SiteResult, number: int, rows: Flags, reason: str) -> list[Missing]:
    if not rows.any():
        return []
    series = result.series[number]
    moments = _moments(result, series)[rows]
    key = {name: value for name, value in series.variable.key.items() if name not in SOFT_KEYS}
    times = boxes({axis: column(axis, moments) for axis in series.variable.axes})
    return [Missing(key | box.key, reason, box.moments, result.site) for box in times]
