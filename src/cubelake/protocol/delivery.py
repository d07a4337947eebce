"""The rows of SiteResults that are part of the answer, once omissions are taken out."""

from collections.abc import Iterable, Iterator
from operator import attrgetter

import msgspec
import numpy as np

from cubelake.model.arrays import Ints
from cubelake.model.moments import Moments
from cubelake.protocol.answer import Omission, SeriesRows, SiteResult


class Delivery(msgspec.Struct, frozen=True, gc=False):
    site_result: SiteResult
    series: SeriesRows
    moments: Moments
    rows: Ints  # of its grid's matrix, one for each moment

    @property
    def grid(self) -> str:
        return self.series.variable.key["gridspec"]


def deliveries(
    results: Iterable[SiteResult], omissions: Iterable[Omission] = ()
) -> Iterator[Delivery]:
    """One for each series that has a row left."""
    omitted: dict[tuple[str, int], list[bytes | None]] = {}
    for omission in omissions:
        omitted.setdefault((omission.site, omission.series), []).append(omission.rows)
    for result in results:
        timelines = [Moments.unpack(packed) for packed in result.timelines]
        last_start = max(map(attrgetter("row"), result.series), default=0)
        numbered = np.arange(last_start + max(map(len, timelines), default=0))
        for number, series in enumerate(result.series):
            moments = timelines[series.timeline]
            rows = numbered[series.row : series.row + len(moments.base)]
            if omitted and (cuts := omitted.get((result.site, number))):
                kept = np.ones(len(moments), bool)
                for cut in cuts:
                    kept[slice(None) if cut is None else np.frombuffer(cut, "<i8")] = False
                moments, rows = moments[kept], rows[kept]
            if len(rows):
                yield Delivery(result, series, moments, rows)
