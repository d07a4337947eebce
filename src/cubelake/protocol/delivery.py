"""The rows of SiteResults that are part of the answer, once omissions are taken out."""

from collections.abc import Iterable, Iterator
from operator import attrgetter

import msgspec
import numpy as np

from cubelake.model.arrays import Ints, distinct
from cubelake.model.moments import Moments
from cubelake.model.run_names import EACH_START, run_name
from cubelake.protocol.answer import Omission, SeriesRows, SiteResult


class Delivery(msgspec.Struct, frozen=True, gc=False):
    site_result: SiteResult
    series: SeriesRows
    moments: Moments
    rows: Ints  # of its grid's matrix, one for each moment

    @property
    def grid(self) -> str:
        return self.series.variable.key["gridspec"]


def sources_of(stream: str, timeline: bytes) -> set[str]:
    """The simulations that hold these moments of a series with that `stream`."""
    if (forecast := stream.removesuffix(EACH_START)) == stream:
        return {stream} if timeline else set()
    return {run_name(forecast, base) for base in distinct(Moments.unpack(timeline).base).tolist()}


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
