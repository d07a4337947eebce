"""Which of its sources a site sends a subscriber, and from where on. No I/O.

If a selector fits many, it sends only some runs with unheard changes. A run is merged from all its
logs, so the subscriber's gateway then asks every site for those. See journal/many-runs.md.
"""

import heapq
from collections.abc import Collection, Iterator

from cubelake.catalog.eras import Mark
from cubelake.catalog.simulations.bookmarks import Bookmark, CursorPart
from cubelake.catalog.view import View
from cubelake.gateway.following.calls import GONE_KEPT, Focus, Look
from cubelake.gateway.following.sources import merged_as, runs_in

FEW = 32  # sources are all sent
SHARE = 16  # Of more, one in so many is. Sending those costs about as much as finding them.
START = Bookmark()


class Choice:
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
    subject, cursor = call.cursor
    return {name: view.cursor(subject, name, cursor) for name in sorted(names)}


def _narrowed(
    view: View, call: Look, names: Collection[str], unheard: Collection[str]
) -> tuple[set[str], set[str]]:
    """Returns the names of some runs, and all the followed sources that are part of them."""
    runs, sources = set(call.runs or _first_runs(view, call, len(names), unheard)), set[str]()
    waiting = list(runs)
    while waiting:
        run = waiting.pop()
        for name in {run, *view.streams_by_default_name(run).sources} - sources:
            if name in names and run in (own := _runs_of(view, name)):
                sources.add(name)
                waiting += set(own) - runs
                runs.update(own)
    return runs, sources


def _first_runs(view: View, call: Look, followed: int, unheard: Collection[str]) -> Iterator[str]:
    count = max(FEW, min(followed // SHARE, call.limit))
    for _, name in heapq.nsmallest(count, ((view.stamps(name).first, name) for name in unheard)):
        yield from _runs_of(view, name)


def _runs_of(view: View, name: str) -> list[str]:
    return merged_as(name, [run.name for run in runs_in(view, name)])
