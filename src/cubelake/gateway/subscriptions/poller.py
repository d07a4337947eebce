"""Reads every site's logs for one call of a subscriber, and knows which must be waited for."""

import asyncio
import contextlib
import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.runs.bookmarks import Bookmark
from cubelake.config import Settings
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.federation.routes import Routes
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.runs.spreading import relay
from cubelake.gateway.subscriptions.calls import (
    GONE_KEPT,
    AwaitChange,
    CompareSteps,
    Followed,
    KeepCursors,
    ListRuns,
    Look,
    Looked,
)
from cubelake.gateway.subscriptions.merging import Silence, differing_records
from cubelake.gateway.subscriptions.position import Position
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.gateway.subscriptions.sources import merged_as
from cubelake.model.moments import Moment, Moments
from cubelake.scheduling.tasks import abandon, all_of
from cubelake.security.tokens import Identity
from cubelake.transport import Call

R = TypeVar("R")
FURTHER = 8  # times as many changes are asked for, if the next event is not among them
SILENT_WAIT = 2.0  # Then the client tries another gateway, which may be beyond the cut.
COMPARING = 5.0  # seconds that a site is expected to need for the steps of one look
Simulations = list[list[Log]]


class Lookout:
    def __init__(
        self,
        catalog: Replica,
        routes: Routes,
        settings: Settings,
        summaries: Summaries,
        followed: Followed,
        reader: Identity,
        named_site: str | None,
        turn: Callable[[str], AbstractAsyncContextManager[object]] = contextlib.nullcontext,
    ) -> None:
        """Each look at the sites is made in a `turn` of the subject's."""
        self._catalog, self._settings, self._summaries = catalog, settings, summaries
        self.routes, self.followed, self.reader, self._turn = routes, followed, reader, turn
        self.named_site = named_site and routes.check_site(named_site)
        self.sites = self._sites_now()
        self.has_looked = False
        self.looks: dict[str, Looked] = {}  # the latest of each site that answered
        self.silence = Silence()
        self.limit = 1  # of the changes that each site sends
        self._in_full = False
        self._runs, self._saved_twice = set[str](), set[Moment]()  # as in Look
        self._position = Position()  # of the last look
        self._compared = defaultdict[tuple[str, str], set[int]](set)  # as in each Log
        # By site: how far all logs were known to go when it was last asked.
        self._known: dict[str, dict[tuple[str, str], int]] = {}

    def _sites_now(self) -> list[str]:
        asked = self.followed.request and self.followed.request.sites
        names = dict.fromkeys(map(self.routes.check_site, asked or self.routes.sites))
        return sorted(names, key=lambda name: name != self.named_site)

    @property
    def holders(self) -> list[str]:
        """The sites that answered, and have had any of what is followed."""
        return sorted(site for site, own in self.looks.items() if own.sources or own.focus)

    @property
    def is_narrowed(self) -> bool:
        return any(looked.focus for looked in self.looks.values())

    async def look(
        self,
        position: Position,
        cursor: str | None,
        only: Collection[str] = (),
        *,
        every: bool = False,
    ) -> Simulations:
        """Returns simulations' logs, from the position on.

        Unless asked for `every` one, it may leave some out, though never all with unheard changes.
        With `only`, the last replies of the other sites are used again. The position must not have
        moved since then.
        """
        if (sites := self._sites_now()) != self.sites:  # The config was reloaded during the call.
            self.sites, self._known, only = sites, {}, ()
        asked = [site for site in self.sites if site in only or not only]
        known = {(site, s.name): s.last for site, own in self.looks.items() for s in own.sources}
        self._known |= dict.fromkeys(asked, known)
        may_narrow = self.followed.request and not every
        runs, self._position = self._runs if may_narrow else None, position
        async with self._turn(self.reader.subject):
            self.has_looked = True
            replies = await all_of([self._look_at(site, cursor, runs, every) for site in asked])
        latest = self.looks | dict(zip(asked, replies, strict=True))
        self.looks = {site: looked for site in self.sites if (looked := latest.get(site))}
        await self._weigh_silence(position)
        self._refuse_if_forgotten(position)
        simulations = self._group()
        lacks_logs = not self._in_full and self._needs_whole_logs(simulations, position)
        if self._refocus(simulations) or lacks_logs or self._lacks_checksums(simulations):
            self._in_full |= lacks_logs
            return await self.look(position, cursor, every=every)
        await self._refuse_if_moves_lost()
        self._take_bookmarks(position)
        return simulations

    def _refocus(self, simulations: Simulations) -> bool:
        """Keeps to the runs with unheard changes. Says whether sites have left out too much."""
        if not (focuses := [looked.focus for looked in self.looks.values() if looked.focus]):
            return False
        unread = (logs for logs in simulations if not all(log.is_heard for log in logs))
        sources = (log.source for logs in unread for log in logs)
        self._runs = {run for one in sources for run in merged_as(one.name, one.default_names)}
        return any(self._runs - one.runs if self._runs else one.has_more for one in focuses)

    def _lacks_checksums(self, simulations: Simulations) -> bool:
        """Has the next look bring those of the steps that may have equal bytes at two sites."""
        pairs = (pair for logs in simulations for pair in itertools.permutations(logs, 2))
        twice = {moment for own, other in pairs for moment in own.saved_too(other)}
        if lacks := not twice <= self._saved_twice:
            self._saved_twice |= twice
        return lacks

    def look_further(self, logs: list[Log]) -> bool:
        """Has the next look bring more changes, if one that must go first has not been sent."""
        if is_short := any(k.is_short and self.limit < len(logs) * k.source.last for k in logs):
            self.limit *= FURTHER
        return is_short

    async def exchange_records(self, simulations: Simulations) -> bool:
        """Has sites that differ on a simulation tell each other. Returns whether they did."""
        ask = functools.partial(self.routes.ask, expected=1.0)
        relays = [
            relay(ask, runs, source, target)
            for logs in simulations
            if (runs := differing_records(logs))
            for source, target in itertools.permutations(
                sorted({log.site for log in logs if log.source.seen}), 2
            )
        ]
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(self._settings.site_deadline):
                return bool(await all_of(relays))
        return False

    async def compare_rivals(self, logs: list[Log]) -> bool:
        """Has sites compare the versions that they saved unseen by each other. Says if they did."""
        calls = []
        for log in (waiting := [one for one in logs if one.to_compare]):
            moments = Moments.of(sorted({one.moment for one in log.entries if one.moment})).pack()
            pairs = sorted((own.place, other.site) for own, other in log.to_compare)
            calls += [(site, CompareSteps(name, other, moments)) for (site, name), other in pairs]
        with contextlib.suppress(Unavailable):
            await all_of([self.routes.ask(site, call, COMPARING) for site, call in calls])
            for log in waiting:
                self._compared[log.place].update(entry.number for entry in log.entries)
            return bool(waiting)
        return False

    async def wait(self, seconds: float) -> list[str]:
        """Waits until any site that answered has news, or fails. Returns those that have."""
        self._runs = set()  # Those that are held back must not hold up the others.
        waits = {site: asyncio.create_task(self._await_news(site, seconds)) for site in self.looks}
        pause = seconds if len(waits) == len(self.sites) else min(seconds, SILENT_WAIT)
        tasks = [*waits.values(), asyncio.create_task(asyncio.sleep(pause))]
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return [site for site, task in waits.items() if task.done() and not tasks[-1].done()]
        finally:
            abandon(tasks)

    async def hand_over(self, site: str, call: KeepCursors) -> None:
        """Gives a cursor's move to a followed site, whose copies would otherwise come again."""
        if site not in self.sites:
            return
        try:
            async with asyncio.timeout(self._settings.site_deadline):
                await self.routes.ask(site, call, 1.0)
        except (Unavailable, TimeoutError):
            raise Unavailable(
                f"{site} holds the run and cannot be reached, so the cursor's move would be lost"
                f" with {call.site}: try again"
            ) from None

    async def may_hold(self, site: str) -> bool:
        """Whether a silent site is known to have had any of what is followed."""
        followed, projects = self.followed, self.reader.sees
        sources = [source for looked in self.looks.values() for source in looked.sources]
        if site == self.named_site or any(site in source.written_at for source in sources):
            return True
        defaults = {name for source in sources for name in source.default_names}
        if self.named_site and self.is_narrowed:  # Otherwise it is waited for anyway.
            call = ListRuns(followed, projects)
            for runs in await all_of([self._ask(other, call, 0.0) for other in self.holders]):
                if runs is None or any(site in writers for writers in runs.values()):
                    return True
                defaults.update(runs)
        view = self._catalog.view
        if any(view.is_written_at(name, site) for name in defaults):
            return True
        if site == view.site and any(map(view.streams_by_default_name, defaults)):
            return True
        if followed.request:
            return bool(await self._summaries.last_known(site, followed.request, projects))
        return self._summaries.holds(site, followed.name or "", projects)

    async def _look_at(
        self, site: str, cursor: str | None, runs: set[str] | None, counting: bool
    ) -> Looked | None:
        heard, mark = self._position.bookmarks.get(site, {}), self._position.marks.get(site)
        call = Look(self.followed, self.reader.sees, heard, mark or "", self.limit, self._in_full)
        call.runs, call.counting = runs, counting
        call.saved_twice = Moments.of(sorted(self._saved_twice)).pack()
        if cursor and mark is None:
            call.cursor = self.reader.subject, self.followed.stored_cursor_names(cursor)
        return await self._ask(site, call, 0.0)

    async def _await_news(self, site: str, seconds: float) -> None:
        looked = self.looks[site]
        left_out = self._position.bookmarks.get(site, {}) if looked.focus else {}
        lasts = {name: heard.after for name, heard in left_out.items()}
        lasts |= {source.name: source.last for source in looked.sources}
        call = AwaitChange(self.followed, self.reader.sees, looked.index, lasts, seconds)
        await self._ask(site, call, seconds)

    async def _ask(self, site: str, call: Call[R], wait: float) -> R | None:
        """Returns the site's reply, or None if it is silent."""
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(wait + self._settings.site_deadline):
                return await self.routes.ask(site, call, wait + 0.2)
        return None

    async def _weigh_silence(self, position: Position) -> None:
        silent = [site for site in self.sites if site not in self.looks]
        holders = [s for s in silent if s in position.bookmarks or await self.may_hold(s)]
        unknown = [] if self.named_site else silent
        heard = min((self._summaries.last_heard(site) for site in unknown), default=0.0)
        self.silence = Silence(sorted({*holders, *unknown}), bool(holders), heard)

    def _needs_whole_logs(self, simulations: Simulations, position: Position) -> bool:
        """Whether a change's kind may depend on steps that its own log does not show with it."""
        if any(log.entries for logs in simulations if len(logs) > 1 for log in logs):
            return True
        # The originals of copies may have been heard in a log that is no longer there.
        every = [log for logs in simulations for log in logs]
        gone = {place for log in every for place in log.source.origins}
        for site, name in gone.difference(log.place for log in every):
            is_kept = any((site, name) in looked.kept for looked in self.looks.values())
            if is_kept or name in position.bookmarks.get(site, ()):
                return True
        # A backfill may be the latest step that a selector has, and a key must spare other fields.
        entries = (entry for log in every for entry in log.entries)
        return any(
            entry.partial or (self.followed.request and entry.kind == "backfill")
            for entry in entries
            if entry.selected
        )

    def _refuse_if_forgotten(self, position: Position) -> None:
        """Raises if a site has forgotten withdrawals in a log that the subscriber has begun."""
        lost = {
            (site, name): heard.union(Bookmark(last))
            for site, looked in self.looks.items()
            for name, last in looked.forgotten.items()
            if (heard := position.bookmarks.get(site, {}).get(name)) and 0 < heard.after < last
        }
        if lost:
            beyond = Position.parse(position.text())
            for (site, name), heard in lost.items():
                beyond.sequence += heard.after - beyond.bookmarks[site][name].after
                beyond.bookmarks[site][name] = heard
            raise Conflict(
                f"{', '.join(sorted({repr(name) for _, name in lost})[:20])} has expired and been"
                " forgotten, with withdrawals that came after this position: take the steps that"
                f" you have of it for doubtful, and resume with {beyond.text()}"
            )

    async def _refuse_if_moves_lost(self) -> None:
        """Raises if a site has lost moves of the named cursor that another site has kept."""
        heard = functools.cache(lambda site: _heard_in(self.looks[site]))
        checks: dict[tuple[str, str], Look] = {}
        for (site, name), part in (one for own in self.looks.values() for one in own.kept.items()):
            own = heard(site).get(name, Bookmark()) if site in self.looks else part.bookmark
            if own != own.union(part.bookmark):
                # A part of format 5 has no mark, and shows a loss only by passing its log's end.
                followed, ends = (None, {}) if part.mark else (name, {name: part.bookmark})
                check = Look(Followed(followed), self.reader.sees, ends, part.mark, 1)
                checks[site, part.mark or name] = check
        for (site, _), check in checks.items():
            try:
                await self.routes.ask(site, check)
            except Conflict:
                raise Conflict(
                    f"{site} has been restored or created again since this cursor moved, so steps"
                    " that you have finished would come again: to start from the first step,"
                    " delete the cursor or use a new name"
                ) from None

    def _take_bookmarks(self, position: Position) -> None:
        """Starts the position where the sites say that it is, which a named cursor moves."""
        for site, looked in self.looks.items():
            marked = position.bookmarks.pop(site, {})
            heard = _heard_in(looked)
            if not looked.sequence:  # A cursor's has counted the changes that were passed over.
                new = (name for name in heard if not marked.get(name, (0,))[0])
                position.sequence += sum(looked.forgotten.get(name, 0) for name in new)
            if looked.focus:
                for name in looked.focus.gone:
                    marked.pop(name, None)
            elif len(marked) > len(heard) + GONE_KEPT:
                marked = {}
            if marked := marked | {name: own for name, own in heard.items() if own.furthest}:
                position.bookmarks[site] = marked
            for name in looked.begun.keys() & heard.keys():
                begun = position.begun_in(site, name) + looked.begun[name]
                position.begin(site, name, heard[name].unfinished(begun))
            for (other, name), part in looked.kept.items():
                if other not in self.sites:  # It has left the lake, or this call leaves it out.
                    own = position.bookmarks.setdefault(other, {})
                    own[name] = part.bookmark.union(own.get(name, Bookmark()))
                    looked.sequence = max(looked.sequence, part.sequence)
            position.marks.setdefault(site, looked.mark if marked else "")

    def _group(self) -> Simulations:
        named = self.looks.get(self.named_site or "")
        at_named_site = named.sources if named else []
        defaults = {name for source in at_named_site for name in source.default_names}
        known = [source.simulation for looked in self.looks.values() for source in looked.sources]
        named_logs = list[tuple[list[str], Log]]()
        for site, looked in self.looks.items():
            if self.followed.name and at_named_site and site != self.named_site:
                # A namesake with other keys is no part of the run that was asked for.
                looked.sources = [s for s in looked.sources if defaults & set(s.default_names)]
            others = [own for other, own in self._known.items() if other != site]
            for source in looked.sources:
                lasts = (own.get((site, source.name), 0) for own in others)
                owned = (one for one in known if one.startswith(f"{source.simulation} of "))
                name = next(owned, source.simulation) if source.in_doubt else source.simulation
                log = Log(site, source, looked.mark, min(lasts, default=source.last))
                log.compared = self._compared[log.place]
                named_logs.append((_parts_of(name, source.default_names), log))
        simulations, joined = defaultdict[str, list[Log]](list), _joined(n for n, _ in named_logs)
        for names, log in named_logs:
            simulations[joined[names[0]]].append(log)
        return sorted(simulations.values(), key=_turn_of)


def _heard_in(looked: Looked) -> dict[str, Bookmark]:
    heard = {source.name: source.heard for source in looked.sources}
    return heard | (looked.focus.heard if looked.focus else {})


def _turn_of(logs: list[Log]) -> tuple[float, float]:
    start = logs[0].forecast_start
    return -math.inf if start is None else start, min(log.source.began or 0 for log in logs)


def _parts_of(simulation: str, defaults: list[str]) -> list[str]:
    """A source that is named by several default names is part of the simulation of each."""
    name, of, project = simulation.partition(" of ")
    return [one + of + project for one in defaults] if name == "+".join(defaults) else [simulation]


def _joined(groups: Iterable[list[str]]) -> dict[str, str]:
    """Maps each name to the first of all that it shares a group with, directly or not."""
    together: dict[str, frozenset[str]] = {}
    for names in groups:
        own = frozenset(names).union(*(together.get(name, ()) for name in names))
        together |= dict.fromkeys(own, own)
    return {name: min(own) for name, own in together.items()}
