"""Which sources a selector fits at a site, and what it sends of each to a subscriber. No I/O.

If a selector fits many, it sends only some runs with unheard changes. A run is merged from all its
logs, so the subscriber's gateway then asks every site for those. See journal/many-runs.md.
"""

import heapq
from collections.abc import Collection, Iterator
from dataclasses import dataclass

import msgspec
from cachetools import LRUCache

from cubelake.catalog.eras import Mark
from cubelake.catalog.runs.bookmarks import Bookmark, CursorPart
from cubelake.catalog.runs.numbering import continued_by
from cubelake.catalog.view import View
from cubelake.gateway.subscriptions.calls import GONE_KEPT, Focus, Followed, Look
from cubelake.gateway.subscriptions.sources import forecast_start, merged_as, names_of, runs_in
from cubelake.model.run_names import base_in_name
from cubelake.security.tokens import Projects

FEW = 32  # sources are all sent
SHARE = 16  # Of more, one in so many is. Sending those costs about as much as finding them.
START = Bookmark()
SOURCES_KEPT = 200_000  # for all selectors together
BYTES_A_SOURCE, SOURCES_A_SELECTOR = 100, 8  # A selector takes room too.


class Choice:
    """Which of its sources a site sends a subscriber, and from where on. No I/O."""

    def __init__(self, view: View, call: Look, heads: dict[str, Bookmark]) -> None:
        self._view, self._call = view, call
        # The sources whose bookmarks are not at their heads. Nothing is done for each of the rest.
        self.differing = {name for name, _ in heads.items() ^ call.bookmarks.items()}
        narrows = call.runs is not None and len(heads) > FEW
        self.cursor_parts = _cursor_parts(view, heads, call)
        self.forgotten = view.forgotten_withdrawals(self.differing.union(() if narrows else heads))
        self._moved: dict[str, Bookmark] = {}
        for name, part in self.cursor_parts.items():
            self._moved[name] = self.heard(name).union(part.bookmark)
        for name in self.forgotten.keys() & heads.keys():
            self._moved[name] = self.heard(name).union(Bookmark(self.forgotten[name]))
        self.unheard = {
            name for name in self.differing if self.heard(name).after < heads.get(name, START).after
        }
        sent: Collection[str] = heads
        self.focus: Focus | None = None
        if narrows:
            runs, sent = _narrowed(view, call, heads, self.unheard)
            is_stale = len(call.bookmarks) > len(heads) + GONE_KEPT
            gone = [*call.bookmarks.keys() - heads.keys()] if is_stale else []
            self.focus = Focus(runs, not self.unheard.issubset(sent), self._moved, gone)
        self.sent = sorted(sent)

    def heard(self, name: str) -> Bookmark:
        return self._moved.get(name) or self._call.bookmarks.get(name, START)

    def limits(self) -> dict[str, int]:
        """Shares the look's entries among the runs. Forecasts take theirs one after another."""
        unheard = self.unheard.intersection(self.sent)
        limits = dict.fromkeys(unheard, max(1, self._call.limit // max(len(unheard), 1)))
        forecasts = _forecasts(self._view, unheard)
        left = sum(limits[name] for _, name in forecasts)
        for _, name in forecasts:
            limits[name] = max(1, left)
            left -= self._view.last_change(name) - self.heard(name).after
        return limits

    def mark(self) -> str:
        """Of the catalog, once it had all the changes that the subscriber may now hear or have."""
        view, given = self._view, self._call.mark
        changed = [view.streams_in(name).last_changed for name in {*self.sent, *self._moved}]
        if self.focus and given:
            changed.append(Mark.parse(given).entry)
        return str(view.mark(max(changed))) if any(changed) else ""


def _cursor_parts(view: View, names: Collection[str], call: Look) -> dict[str, CursorPart]:
    if not call.cursor:
        return {}
    subject, stored = call.cursor
    return {name: view.cursor(subject, name, *stored) for name in sorted(names)}


def _narrowed(
    view: View, call: Look, names: Collection[str], unheard: Collection[str]
) -> tuple[set[str], set[str]]:
    """Returns the names of some runs, and all the followed sources that are part of them."""
    runs, sources = set(call.runs or _first_runs(view, call, len(names), unheard)), set[str]()
    runs |= _earlier_forecasts(view, runs, unheard)
    waiting = list(runs)
    while waiting:
        run = waiting.pop()
        for name in {
            *view.continuations(run),
            *view.streams_by_default_name(run).sources,
        } - sources:
            if name in names and run in (own := _runs_of(view, name)):
                sources.add(name)
                waiting += set(own) - runs
                runs.update(own)
    return runs, sources


def _earlier_forecasts(view: View, runs: set[str], unheard: Collection[str]) -> set[str]:
    """Returns those that must be told before these runs, which this site need not have."""
    # A forecast's name ends with its start, written so that it sorts.
    ends = (run.rpartition("_") for run in runs)
    last = max((end for _, _, end in ends if base_in_name("_" + end, "") is not None), default="")
    earlier = (name for name in (unheard if last else ()) if name.rpartition("_")[2] < last)
    return {continued_by(name) for _, name in _forecasts(view, set(earlier) - runs)}


def _forecasts(view: View, names: Collection[str]) -> list[tuple[int, str]]:
    """Returns the starts and names of those that are forecasts, in order."""
    starts = ((forecast_start(n, (run.name for run in runs_in(view, n))), n) for n in names)
    return sorted((start, name) for start, name in starts if start is not None)


def _first_runs(view: View, call: Look, followed: int, unheard: Collection[str]) -> Iterator[str]:
    count = max(FEW, min(followed // SHARE, call.limit))
    for _, name in heapq.nsmallest(count, ((view.stamps(name).first, name) for name in unheard)):
        yield from _runs_of(view, name)


def _runs_of(view: View, name: str) -> list[str]:
    return merged_as(name, [run.name for run in runs_in(view, name)])


@dataclass
class _Kept:
    heads: dict[str, Bookmark]
    index: int  # of the catalog
    room: int


class Heads:
    """The sources that a selector fits at this site, and how far each has come.

    They are kept between calls, so a call goes only through the sources that have changed.
    """

    def __init__(self) -> None:
        self._kept = LRUCache[bytes, _Kept](SOURCES_KEPT, lambda kept: kept.room)
        self._view: View | None = None
        self._forgotten = 0

    def of(self, whole: View, followed: Followed, projects: Projects) -> dict[str, Bookmark]:
        """Returns the bookmarks of a subscriber that has heard all. The next call changes them."""
        if whole is not self._view or len(whole.forgotten) != self._forgotten:
            self._view, self._forgotten = whole, len(whole.forgotten)
            self._kept.clear()
        view, key = whole.narrowed(projects), msgspec.msgpack.encode((followed, projects))
        if followed.request and (kept := self._kept.get(key)):
            changed = {stream.source for stream in view.streams_changed_since(kept.index)}
            heads, names = kept.heads, view.select_among(changed, followed.request)
            for name in changed.difference(names):
                heads.pop(name, None)
        else:
            heads, names = {}, names_of(view, followed)
        heads |= {name: Bookmark(view.last_change(name)) for name in names}
        if followed.request:
            room = len(heads) + len(key) // BYTES_A_SOURCE + SOURCES_A_SELECTOR
            self._kept[key] = _Kept(heads, view.index, min(room, SOURCES_KEPT))
        return heads
