"""Which runs each other site is known to hold, or to have begun to save. No I/O.

A site tells all that it can reach before it saves its first step of a run, and they note that in
their catalogs. The others learn it later, from the run's record or from the site's summary.
"""

import functools
from collections import defaultdict
from collections.abc import Iterator
from typing import cast

from cubelake.catalog.view import View
from cubelake.gateway.federation.summarizing import StreamReach, has_copies
from cubelake.model.run_names import SIMULATION_KEYS, words_for, words_in
from cubelake.query import Request
from cubelake.query.parse.spelling import fold
from cubelake.security.tokens import Projects, is_member


class _HeldRuns:
    """By their default names."""

    def __init__(self) -> None:
        self.summarized: dict[str, set[str]] = {}  # each one's streams
        self.only_recorded: dict[str, int] = {}  # an entry here by which its record named the site
        self._all: set[str] = set()
        self._by_word: defaultdict[str, set[str]] = defaultdict(set)

    def add(self, name: str) -> None:
        if name not in self._all:
            self._all.add(name)
            for word in set[str]().union(*map(_spellings, words_in(name))):
                self._by_word[word].add(name)

    def fitting(self, request: Request) -> set[str]:
        if not (found := self._all):
            return found
        for words in words_for({k: own.listed for k, own in request.keys.items() if not own.spans}):
            found = set[str]().union(*(found & self._by_word.get(word, set()) for word in words))
        return found


@functools.lru_cache(4096)
def _spellings(word: str) -> set[str]:
    """The words by which a request may ask for it, whichever key it is the value of."""
    values = {
        key: [
            fold(key, one.removeprefix(form.format(""))) for one in (word, word.replace("-", "_"))
        ]
        for key, form in SIMULATION_KEYS.items()
    }
    return {word}.union(*words_for(values))


class Holders:
    """It only grows, since a site that once had a run does not announce it again."""

    def __init__(self, here: str) -> None:
        self._here = here
        self._copied = _HeldRuns()  # of which any site has a copy
        self._by_site: defaultdict[str, _HeldRuns] = defaultdict(_HeldRuns)
        self._readers: defaultdict[str, set[str]] = defaultdict(set)  # projects, by default name
        self._view: View | None = None
        self._index = -1
        self._last_writer: tuple[str, str] | None = None

    def note_summarized(self, site: str, stream: str, reach: StreamReach, project: str) -> None:
        """`project` is empty if everyone may read the stream."""
        held = self._by_site[site]
        for name in reach.runs:
            held.add(name)
            held.summarized.setdefault(name, set()).add(stream)
            held.only_recorded.pop(name, None)
            self._readers[name].add(project)
            if reach.has_copies:
                self._copied.add(name)

    def follow(self, view: View) -> None:
        """Takes in what the catalog has learnt since the last call."""
        if view is not self._view:
            self._view, self._index, self._last_writer = view, -1, None
        if view.index == self._index:
            return
        for stream in view.streams_changed_since(self._index):
            for name in stream.default_names if has_copies(stream, self._here) else ():
                self._copied.add(name)
        for run in view.records_changed_since(self._index):
            record = view.record(run)
            for site in record.sites:
                (held := self._by_site[site]).add(run.name)
                self._readers[run.name].add("" if record.published else run.project)
                if run.name not in held.summarized:
                    held.only_recorded.setdefault(run.name, view.record_changed(run))
        writers = cast(dict[tuple[str, str], None], view.writers)
        if (last := next(reversed(writers), None)) != self._last_writer:
            for name, site in writers:
                self._by_site[site].add(name)
        self._index, self._last_writer = view.index, last

    def runs_at(self, site: str, request: Request, projects: Projects) -> Iterator[str]:
        """Those that the request may mean, as far as their names tell, and its reader may see."""
        for name in self._by_site[site].fitting(request):
            if any(is_member(projects, project) for project in self._readers.get(name, ())):
                yield name

    def copied(self, request: Request) -> set[str]:
        """The runs that the request may mean, and of which some site has had a copy."""
        return self._copied.fitting(request)

    def streams(self, site: str, run: str) -> set[str]:
        return self._by_site[site].summarized.get(run, set())

    def begun_since(self, site: str, entry: int) -> set[str]:
        """The runs that no summary of the site has had, and that it is said to have since then."""
        return {name for name, at in self._by_site[site].only_recorded.items() if at > entry}
