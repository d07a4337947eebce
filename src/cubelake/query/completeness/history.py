"""What is known of one series' times."""

from collections.abc import Sequence
from functools import cached_property

from cubelake.model.arrays import distinct
from cubelake.model.dating import Dating
from cubelake.model.moments import DAY, Moments
from cubelake.query.completeness.cadence import Cadence
from cubelake.query.completeness.schedule import Expected, Undeclared
from cubelake.query.match.table import Stock
from cubelake.query.match.timelines import Timelines


class History:
    """`siblings` and `others` are the timelines of its family, and of its simulation."""

    def __init__(
        self,
        axes: tuple[str, ...],
        dating: Dating,
        stocks: Sequence[Stock],
        timelines: Timelines,
        siblings: tuple[bytes, ...] = (),
        others: tuple[bytes, ...] = (),
    ) -> None:
        self.axes, self.dating, self._timelines = axes, dating, timelines
        self._answering = [stock for stock in stocks if not stock.silent]
        self._live = tuple(stock.timeline for stock in stocks)
        self._gone = tuple(stock.expired for stock in stocks)
        self._siblings, self._others = siblings, others
        self.delivered, self.expired = timelines.union(self._live), timelines.union(self._gone)
        # At the sites that answered; and with what the silent ones held when last heard.
        self.held = timelines.cadence(tuple(stock.cadence for stock in self._answering))
        merged = timelines.cadence(tuple(stock.cadence for stock in stocks))
        self.cadence: Cadence = merged.as_far_as_shown(
            axes, dating, lambda: self.nearby or self.stored
        )

    @cached_property
    def stored(self) -> Moments:
        """Of the times asked, those that were ever written."""
        return self._timelines.union(self._live + self._gone) if any(self._gone) else self.delivered

    @cached_property
    def nearby(self) -> Moments:
        """All that it has held at and around the times asked. Empty unless every site says."""
        contexts = [stock.context for stock in self._answering]
        known = tuple(context.own for context in contexts if context)
        return self._timelines.scattered(known if len(known) == len(contexts) else ())

    @cached_property
    def beside(self) -> Moments:
        """The times of the variables that are written with it, where those differ."""
        written = tuple(stock.context.others for stock in self._answering if stock.context)
        return self._timelines.scattered((*written, *set(self._others).difference(self._live)))

    @cached_property
    def of_siblings(self) -> Moments:
        """Times of other members and levels, from its first run to its last."""
        moments = self._timelines.union(tuple(set(self._siblings).difference(self._live)))
        return moments[(moments.base >= self.cadence.first) & (moments.base <= self.cadence.last)]

    def expected(self, low: int, high: int) -> Expected:
        """By its schedule, on the days from `low` to `high`."""
        cadence = self.cadence
        times = cadence.times if len(cadence.times) == 1 else distinct(self.stored.base % DAY)
        stored = Undeclared(cadence.first, times, cadence.leads, distinct(self.stored.base))
        return cadence.schedule.expected(low, high, stored)
