"""One subscriber at its entry gateway: asks every site, merges their logs, and waits for more."""

import asyncio
import contextlib
import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable
from contextlib import AbstractAsyncContextManager
from typing import TypeVar

import msgspec

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.simulations.bookmarks import Bookmark
from cubelake.catalog.state.veils import Ranges
from cubelake.catalog.summaries.listing import termination_notice
from cubelake.config import Settings
from cubelake.errors import BadRequest, Conflict, CubelakeError, NotFound, Unavailable
from cubelake.flow.tasks import abandon, all_of
from cubelake.gateway.following.calls import (
    AwaitChange,
    Followed,
    ForgetCursor,
    Look,
    Looked,
    SaveCursor,
)
from cubelake.gateway.following.logs import past_the_head
from cubelake.gateway.following.merging import Doubt, Log, differing_records, merge
from cubelake.gateway.following.position import Position
from cubelake.gateway.other_sites.routes import Routes
from cubelake.gateway.other_sites.summaries import Summaries
from cubelake.gateway.simulations.spreading import relay
from cubelake.protocol.api import Cursor, Event, Events
from cubelake.query.match.index import KEY_NAMES
from cubelake.runtime import runtime
from cubelake.security.tokens import Identity
from cubelake.transport import Call

R = TypeVar("R")
EVENTS_A_CALL = 1000
FURTHER = 8  # times as many changes are asked for, if the next event is not among them
RETRY_PAUSE = 0.25  # while something is held back
SILENT_WAIT = 2.0  # Then the client tries another gateway, which may be beyond the cut.
NUMBERS_A_REPLY = 20_000  # Every event has a position, with a number for each source.
UNHEARD_ATTEMPT = "a site has yet to hear of an attempt: try again"
GONE_KEPT = 64  # sources in a position that their site no longer has


class Follower:
    """Serves one call of a subscriber, who may have named a site as `named_site`."""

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
        self.has_looked = False
        self.quiet: Events | None = None  # its answer, while it waits and holds nothing back
        self._turn = turn
        self._catalog, self._routes, self._settings = catalog, routes, settings
        self._summaries, self._followed = summaries, followed
        self._reader, self._named_site = reader, named_site and routes.check_site(named_site)
        asked = followed.request and followed.request.sites
        names = dict.fromkeys(map(routes.check_site, asked or routes.sites))
        self._names = sorted(names, key=lambda name: name != named_site)
        self._looks: dict[str, Looked] = {}
        self._settled: dict[tuple[str, str], int] = {}
        self._awaited: list[str] = []  # the silent sites that hold events back
        self._doubt = Doubt()
        self._in_full = False
        self._limit = 1  # of the changes that each site sends
        self._exchanged = False  # whether the sites swapped records just before the last look

    def key(self, after: int | Position, cursor: str | None) -> Hashable:
        """Equal for followers whose polls give the same. A cursor only says where to start."""
        has_started = isinstance(after, Position) and all(s in after.marks for s in self._names)
        named = (self._reader.subject, cursor) if cursor and not has_started else None
        facts = self._followed, self._reader.sees, self._named_site, after, named
        return msgspec.msgpack.encode(facts)

    async def poll(
        self, after: int | Position, cursor: str | None, wait: float, most: int = EVENTS_A_CALL
    ) -> Events:
        """The next events. If a silent site may have some, it raises Unavailable."""
        began, kept = runtime().monotonic(), None
        position = after if isinstance(after, Position) else await self._find(after)
        self._limit = most
        while True:
            met = len(position.marks)
            simulations = await self._look(position, cursor)
            logs = [log for own in simulations for log in own]
            if cursor and len(position.marks) > met:  # A site has given its part of the cursor.
                if position.bookmarks and not met:
                    self._insist_on_all(logs)
                reached = (looked.sequence for looked in self._looks.values())
                position.sequence = max([position.sequence, *reached])
                kept = kept if met else position.text()
            start = position.sequence
            events, moved = self._tell(simulations, position, most)
            unread = [log for log in logs if not log.is_heard]
            if not events and (moved or not all(log.is_settled for log in unread)):
                self._exchanged = False
                continue
            if not events and unread and await self._unblock(simulations, unread):
                continue
            longest = min(wait, SILENT_WAIT) if self._awaited else wait
            left = began + longest - runtime().monotonic()
            notice = None if logs else self._notice()
            alone = self._followed.name and sum(map(len, position.bookmarks.values())) <= 1
            batch = Events(start, events, position.text(), notice, bool(alone), kept)
            if not events:
                self._refuse_if_ended(logs, unread)
                # That nothing matches is said at once, or soon to one who may not look for it.
                if not (logs or self._awaited or isinstance(after, Position)):
                    left -= wait - (0 if self._followed.request else min(wait, SILENT_WAIT))
                if left > 0:
                    held = bool(unread or self._awaited)
                    self.quiet = None if held else batch
                    await self._wait(min(left, RETRY_PAUSE) if held else left)
                    continue
                self._refuse_if_held(unread)
            return batch

    async def save_cursor(self, name: str, to: int | Position, since: Position | None) -> int:
        """Moves the cursor at each site that has a part of it. Returns its sequence."""
        try:
            position = to if isinstance(to, Position) else await self._find(to)
        except Conflict as error:
            raise BadRequest(f"there is no step {to}: {error}") from None
        if to == 0 and not await self._look(Position(), None):
            raise NotFound(self._notice())
        name, before = self._followed.cursor_name(name), since.bookmarks if since else {}
        moves = [
            self._save(Cursor(site, source, name, heard.after), heard.ahead, position.sequence)
            for site in [*map(self._routes.check_site, position.bookmarks)]
            for source, heard in position.bookmarks[site].items()
            if heard != before.get(site, {}).get(source)
        ]
        reached = await all_of(moves) if moves else []
        return max([position.sequence, *reached])

    async def forget_cursor(self, name: str) -> None:
        followed = self._followed
        call = ForgetCursor(followed.cursor_name(name), self._reader.subject, followed.name)

        async def forget(site: str) -> None:
            try:
                await self._routes.ask(site, call, 1.0)
            except Unavailable:
                if not self._named_site or site == self._named_site or await self._may_hold(site):
                    raise

        await all_of([forget(site) for site in self._names])

    async def _save(self, cursor: Cursor, ahead: Ranges = (), events: int = 0) -> int:
        call = SaveCursor(cursor, self._reader.subject, self._reader.sees, ahead, events)
        return (await self._routes.ask(cursor.site, call, 1.0)).sequence

    async def _find(self, sequence: int) -> Position:
        """The position of a subscriber that has heard so many events."""
        position, self._limit = Position(), 1
        while position.sequence < sequence:
            simulations = await self._look(position, None)
            self._limit = max(self._limit, EVENTS_A_CALL)
            logs = [log for own in simulations for log in own]
            self._insist_on_all(logs)
            if all(log.is_heard for log in logs):
                raise self._beyond(sequence, position.sequence)
            if len(logs) == 1:
                (log,) = logs
                if sequence > log.source.last:
                    raise self._beyond(sequence, log.source.last)
                return Position(sequence, {log.site: {log.source.name: Bookmark(sequence)}})
            if len(simulations) > 1:
                raise BadRequest(
                    f"{self._described()} has several simulations, so a sequence does not say what"
                    " was heard of each: resume with the `position` of an event"
                )
            for log in logs:
                log.settled = log.source.last
            for _ in merge(logs, position, Doubt(), exchanged=True):  # when they were heard
                if position.sequence == sequence:
                    break
            if all(log.heard == log.source.heard for log in logs) and not self._look_further(logs):
                raise Unavailable(UNHEARD_ATTEMPT)
        return position

    async def _look(self, position: Position, cursor: str | None) -> list[list[Log]]:
        """Asks every site. Returns the logs of each simulation, from the position on."""
        named = (self._reader.subject, self._followed.cursor_name(cursor)) if cursor else None

        async def look(site: str) -> Looked | None:
            heard, mark = position.bookmarks.get(site, {}), position.marks.get(site)
            call = Look(self._followed, self._reader.sees, heard, mark or "", self._limit)
            call.in_full, call.cursor = self._in_full, named if mark is None else None
            return await self._ask(site, call, 0.0)

        self._settled = {
            (site, source.name): source.last
            for site, looked in self._looks.items()
            for source in looked.sources
        }
        async with self._turn(self._reader.subject):
            self.has_looked = True
            replies = await all_of([look(site) for site in self._names])
        self._looks = {site: got for site, got in zip(self._names, replies, strict=True) if got}
        await self._weigh_silence(position)
        simulations = self._group()
        several = [own for own in simulations if len(own) > 1 or self._awaited]
        wanted = any(log.entries for own in several for log in own)
        if self._followed.request:  # A backfill may be the latest step that the selector has.
            entries = (e for own in simulations for log in own for e in log.entries)
            wanted = wanted or any(e.kind == "backfill" and e.selected for e in entries)
        if wanted and not self._in_full:
            self._in_full = True
            return await self._look(position, cursor)
        for site, looked in self._looks.items():
            marked = position.bookmarks.pop(site, {})
            if len(marked) > len(looked.sources) + GONE_KEPT:
                marked = {}
            if marked := marked | {s.name: s.heard for s in looked.sources if s.heard.furthest}:
                position.bookmarks[site] = marked
            position.marks.setdefault(site, looked.mark if marked else "")
        return simulations

    def _group(self) -> list[list[Log]]:
        named = self._looks.get(self._named_site or "")
        at_named_site = named.sources if named else []
        defaults = {name for source in at_named_site for name in source.default_names}
        known = [source.simulation for looked in self._looks.values() for source in looked.sources]
        simulations: defaultdict[str, list[Log]] = defaultdict(list)
        for site, looked in self._looks.items():
            if self._followed.name and at_named_site and site != self._named_site:
                # A namesake with other keys is no part of the run that was asked for.
                looked.sources = [s for s in looked.sources if defaults & set(s.default_names)]
            for source in looked.sources:
                settled = self._settled.get((site, source.name), 0)
                settled = source.last if len(self._names) == 1 else settled
                if source.in_doubt:
                    owned = (one for one in known if one.startswith(f"{source.simulation} of "))
                    source.simulation = next(owned, source.simulation)
                simulations[source.simulation].append(Log(site, source, looked.mark, settled))
        return sorted(simulations.values(), key=lambda own: min(k.source.began or 0 for k in own))

    async def _weigh_silence(self, position: Position) -> None:
        silent = [site for site in self._names if site not in self._looks]
        holders = [
            site
            for site in silent
            if site == self._named_site or site in position.bookmarks or await self._may_hold(site)
        ]
        unknown = [] if self._named_site else silent
        self._awaited = sorted({*holders, *unknown})
        heard = min((self._summaries.last_heard(site) for site in unknown), default=0.0)
        unheard = any(self._has_unheard(site, position) for site in holders)
        self._doubt = Doubt(bool(self._awaited), bool(holders), heard, unheard)

    def _has_unheard(self, site: str, position: Position) -> bool:
        """Whether the records show a withdrawal at the site that the position has not reached."""
        heard = position.bookmarks.get(site, {})
        sources = (source for looked in self._looks.values() for source in looked.sources)
        return any(
            heard.get(name, Bookmark()).after <= last
            for source in sources
            for name, last in source.changed_after.get(site, {}).items()
        )

    async def _may_hold(self, site: str) -> bool:
        followed, projects = self._followed, self._reader.sees
        sources = [source for looked in self._looks.values() for source in looked.sources]
        if any(site in source.written_at for source in sources):
            return True
        defaults = {name for source in sources for name in source.default_names}
        if any(self._catalog.view.is_written_at(name, site) for name in defaults):
            return True
        if followed.request:
            return bool(await self._summaries.last_known(site, followed.request, projects))
        return self._summaries.holds(site, followed.name or "", projects)

    async def _unblock(self, simulations: list[list[Log]], unread: list[Log]) -> bool:
        """Does what may let changes be told that are held back. Returns whether to look again."""
        if self._awaited:
            self._exchanged = False
            return False
        self._exchanged = not self._exchanged and await self._exchange_records(simulations)
        return self._exchanged or self._look_further(unread)

    def _look_further(self, logs: list[Log]) -> bool:
        """Has the next look bring more changes, if one that must go first has not been sent."""
        if is_short := any(k.is_short and self._limit < len(logs) * k.source.last for k in logs):
            self._limit *= FURTHER
        return is_short

    async def _exchange_records(self, simulations: list[list[Log]]) -> bool:
        """Has sites that differ on a simulation tell each other. Returns whether they did."""
        ask = functools.partial(self._routes.ask, expected=1.0)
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

    def _tell(
        self, simulations: list[list[Log]], position: Position, most: int
    ) -> tuple[list[Event], bool]:
        """The events, and whether the position moved at all."""
        most = min(most, max(1, NUMBERS_A_REPLY // max(sum(map(len, simulations)), 1)))
        events, moved = list[Event](), False
        merged = (
            merge(logs, position, self._doubt, exchanged=self._exchanged) for logs in simulations
        )
        for event in itertools.chain.from_iterable(merged):
            moved = True
            if event:
                event.position = position.text()
                events.append(event)
                if len(events) == most:
                    break
        return events, moved

    async def _wait(self, seconds: float) -> None:
        """Waits until any site that answered has news, or fails."""
        calls = {
            site: AwaitChange(
                self._followed,
                self._reader.sees,
                looked.index,
                {source.name: source.last for source in looked.sources},
                seconds,
            )
            for site, looked in self._looks.items()
        }
        waits = [asyncio.create_task(self._ask(s, call, seconds)) for s, call in calls.items()]
        pause = seconds if len(calls) == len(self._names) else min(seconds, SILENT_WAIT)
        waits.append(asyncio.create_task(asyncio.sleep(pause)))
        try:
            await asyncio.wait(waits, return_when=asyncio.FIRST_COMPLETED)
        finally:
            abandon(waits)

    async def _ask(self, site: str, call: Call[R], wait: float) -> R | None:
        """The site's reply, or None if it is silent."""
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(wait + self._settings.site_deadline):
                return await self._routes.ask(site, call, wait + 0.2)
        return None

    def _beyond(self, sequence: int, last: int) -> CubelakeError:
        """The error for a sequence past the end, unless a silent site may have the rest."""
        if self._awaited:
            return self._unavailable()
        return past_the_head(sequence, self._described(), last)

    def _insist_on_all(self, logs: list[Log]) -> None:
        """Raises if a silent site may have had some events, as they cannot be counted then."""
        if self._awaited and not (logs and all(self._doubt.spares(k.source.began) for k in logs)):
            raise self._unavailable()

    def _refuse_if_ended(self, logs: list[Log], unread: list[Log]) -> None:
        if self._named_site in self._awaited:
            raise self._unavailable()
        if self._followed.name and logs and not unread and all(k.source.terminated for k in logs):
            raise Conflict(termination_notice(logs[0].source.name, logs[0].source.last))

    def _refuse_if_held(self, unread: list[Log]) -> None:
        if self._awaited:
            raise self._unavailable()
        if unread:
            raise Unavailable(UNHEARD_ATTEMPT)

    def _unavailable(self) -> Unavailable:
        way_on = "" if self._doubt.holder else ". To go on without, name the run's `site`"
        sites = ", ".join(self._awaited)
        return Unavailable(f"{sites} cannot be reached, and may hold the next step{way_on}")

    def _described(self) -> str:
        return f"{self._followed.name[:200]!r}" if self._followed.name else "the selector"

    def _notice(self) -> str:
        if not (request := self._followed.request):
            return f"no site has a simulation named {self._described()} yet"
        offers = [looked.alternatives for looked in self._looks.values()]
        hints = []
        for key in request.keys:
            if key != KEY_NAMES and all(key in offer for offer in offers):
                stored = list(dict.fromkeys(value for offer in offers for value in offer[key]))
                hints.append(f"{key} is {'/'.join(stored[:8])}" if stored else f"no key is {key}")
        held = f". In what is stored, {'; '.join(hints)}" if hints else ""
        return f"no site has a simulation that fits the selector yet{held}"
