"""One subscriber at its entry gateway: merges the sites' logs into events, and waits for more."""

import math
from collections.abc import Hashable

import msgspec

from cubelake.catalog.runs.bookmarks import Begun, Bookmark
from cubelake.catalog.summaries.listing import termination_notice
from cubelake.errors import BadRequest, Conflict, CubelakeError, NotFound, Unavailable
from cubelake.gateway.subscriptions.calls import ForgetCursor, SaveCursor
from cubelake.gateway.subscriptions.counting import (
    Count,
    check_none_left,
    check_single,
    lost_in_rescue,
)
from cubelake.gateway.subscriptions.logs import past_the_head
from cubelake.gateway.subscriptions.merging import Silence, changes, merge
from cubelake.gateway.subscriptions.poller import SILENT_WAIT, Lookout, Simulations
from cubelake.gateway.subscriptions.position import Position, Trail
from cubelake.gateway.subscriptions.site_log import Log
from cubelake.protocol.api import Cursor, Event, Events
from cubelake.query.match.index import KEY_NAMES
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of

EVENTS_A_CALL = 1000
RETRY_PAUSE = 0.25  # while something is held back
POSITIONS_A_POLL = 512 << 10  # characters
EXCHANGES = 2  # of records in a row. The second passes on what the first made a site find.
MOVES_AT_ONCE = 256  # of the parts of one cursor
UNHEARD_ATTEMPT = "a site has yet to hear of an attempt, or of another's steps: try again"


class Follower:
    """Serves one call of a subscriber."""

    def __init__(self, lookout: Lookout) -> None:
        self.lookout, self._followed, self._reader = lookout, lookout.followed, lookout.reader
        self.quiet: Events | None = None  # its answer, while it waits and holds nothing back
        self._start: str | None = None  # where a named cursor stood

    def key(self, after: int | Position, cursor: str | None) -> Hashable:
        """Equal for followers whose polls give the same. A cursor only says where to start."""
        sites = self.lookout.sites
        has_started = isinstance(after, Position) and all(site in after.marks for site in sites)
        named = (self._reader.subject, cursor) if cursor and not has_started else None
        facts = self._followed, self._reader.sees, self.lookout.named_site, after, named
        return msgspec.msgpack.encode(facts)

    async def poll(
        self, after: int | Position, cursor: str | None, wait: float, most: int = EVENTS_A_CALL
    ) -> Events:
        """Returns the next events. If a silent site may have some, it raises Unavailable."""
        began, woken = runtime().monotonic(), list[str]()
        position = after if isinstance(after, Position) else await self._find(after)
        self.lookout.limit = most
        while True:
            batch, logs = await self._read_on(position, cursor, most, woken)
            if batch.events:
                return batch
            self._refuse_if_ended(logs)
            held = bool(self.lookout.silence.sites) or not all(log.is_heard for log in logs)
            has_begun = bool(self.lookout.holders) or isinstance(after, Position)
            longest = self._longest_wait(wait, has_begun=has_begun)
            if (left := began + longest - runtime().monotonic()) > 0:
                self.quiet = None if held else batch
                woken = await self.lookout.wait(min(left, RETRY_PAUSE) if held else left)
            elif woken:  # That there is nothing new takes the word of every site.
                woken = []
            elif awaited := [log.site for log in logs if log.is_awaited]:
                raise Unavailable(
                    f"{awaited[0]} is in maintenance, and alone holds the version that the next"
                    " step replaces. To go on without, list the others in the selector's `site`"
                )
            elif held:
                raise self._unavailable()
            else:
                return batch

    async def save_cursor(self, name: str, to: int | Position, since: Position | None) -> int:
        """Moves the cursor at each site that has a part of it. Returns its sequence."""
        try:
            position = to if isinstance(to, Position) else await self._find(to)
        except Conflict as error:
            raise BadRequest(f"there is no step {to}: {error}") from None
        if to == 0 and not await self.lookout.look(Position(), None):
            raise NotFound(self._notice())
        name, before = self._followed.cursor_name(name), since.parts() if since else {}
        moves = [
            (Cursor(site, source, name, heard.after), heard, begun)
            for (site, source), (heard, begun) in position.parts().items()
            if (heard, begun) != before.get((site, source)) and site in self.lookout.sites
        ]
        reached = [position.sequence]
        for first in range(0, len(moves), MOVES_AT_ONCE):
            some = moves[first : first + MOVES_AT_ONCE]
            reached += await all_of([self._save(*move, position) for move in some])
        return max(reached)

    async def forget_cursor(self, name: str) -> None:
        followed, lookout = self._followed, self.lookout
        call = ForgetCursor(followed.stored_cursor_names(name), self._reader.subject, followed.name)

        async def forget(site: str) -> None:
            try:
                await lookout.routes.ask(site, call, 1.0)
            except Unavailable:
                is_awaited = site in lookout.sites and not lookout.named_site
                if is_awaited or await lookout.may_hold(site):
                    raise

        await all_of([forget(site) for site in lookout.routes.sites])

    async def _save(self, cursor: Cursor, heard: Bookmark, begun: Begun, to: Position) -> int:
        reader, routes = self._reader, self.lookout.routes
        call = SaveCursor(cursor, reader.subject, reader.sees, heard.ahead, to.sequence, begun)
        call.holders = [site for site, own in to.bookmarks.items() if cursor.stream in own]
        moved = await routes.ask(cursor.site, call, 1.0)
        await all_of([self.lookout.hand_over(*owed) for owed in moved.owed.items()])
        return moved.sequence

    async def _read_on(
        self, position: Position, cursor: str | None, most: int, asked: list[str]
    ) -> tuple[Events, list[Log]]:
        """Looks until it has events, or can only wait. It first asks those sites, or else all."""
        lookout, exchanges = self.lookout, 0
        while True:
            simulations = await self._look(position, cursor, asked)
            start, logs = position.sequence, [log for own in simulations for log in own]
            events, moved = self._tell(simulations, position, most, exchanges > 0)
            unread, asked = [log for log in logs if not log.is_heard], []
            unsettled = {log.site for log in unread if not log.is_settled}
            if not events and (moved or unsettled):
                exchanges = 0
                if not moved and len(unsettled) == 1:  # The others may have something before it.
                    asked = [site for site in lookout.sites if site not in unsettled]
                continue
            if not events and unread and not lookout.silence.sites:
                if await lookout.compare_rivals(unread):
                    continue
                exchanged = exchanges < EXCHANGES and await lookout.exchange_records(simulations)
                exchanges = exchanges + 1 if exchanged else 0
                if exchanged or lookout.look_further(unread):
                    continue
            notice = None if (sites := lookout.holders) else self._notice()
            end = position.linked_text()
            return Events(start, events, end, notice, self._start, sites), logs

    async def _look(self, position: Position, cursor: str | None, asked: list[str]) -> Simulations:
        """Also takes up the parts of a named cursor, as their sites answer."""
        met = len(position.marks)
        simulations = await self.lookout.look(position, cursor, asked)
        if cursor and len(position.marks) > met:
            if position.bookmarks and not met:
                self._insist_on_all([log for own in simulations for log in own])
            reached = (looked.sequence for looked in self.lookout.looks.values())
            position.sequence = max([position.sequence, *reached])
            self._start = self._start if met else position.text()
        return simulations

    def _tell(
        self, simulations: Simulations, position: Position, most: int, exchanged: bool
    ) -> tuple[list[Event], bool]:
        """Returns the events, and whether the position moved at all."""
        events, moved, silence = list[Event](), False, self.lookout.silence
        trail, room = Trail(position), POSITIONS_A_POLL
        unfinished = math.inf  # The start of a forecast, for which all later ones wait.
        for logs in simulations:
            if (start := logs[0].forecast_start) is not None and start > unfinished:
                break
            for event in merge(logs, position, silence, exchanged=exchanged, moved=trail.moved):
                moved = True
                if event:
                    event.position = trail.text()
                    events.append(event)
                    if (room := room - len(event.position)) < 0 or len(events) == most:
                        return events, moved
            if start is not None and not all(log.is_heard for log in logs):
                unfinished = start
        return events, moved

    async def _find(self, sequence: int) -> Position:
        """Returns the position of a subscriber that has heard so many changes."""
        count, lookout = Count(sequence), self.lookout
        lookout.limit = 1
        while sequence:
            simulations = await self._look_back(count.position)
            logs = [log for own in simulations for log in own]
            if not count.found and len(logs) != 1 and all(log.is_heard for log in logs):
                raise self._beyond(sequence, count.position.sequence)
            await self._refuse_if_rescued(sequence, logs)
            check_none_left(logs, lookout.routes.sites, lookout.looks)
            if len(logs) == 1:
                return await self._find_in(logs[0], sequence)
            if len(simulations) > 1:
                raise BadRequest(
                    f"{self._described()} has several simulations, so a sequence does not say what"
                    " was heard of each: resume with the `position` of an event"
                )
            if any(looked.forgotten for looked in lookout.looks.values()):
                raise Conflict(
                    f"withdrawals of {self._described()} have been forgotten, so its changes can no"
                    " longer be counted: resume with the `position` of an event"
                )
            if count.go_on(logs):
                break
            if lookout.limit < EVENTS_A_CALL:
                lookout.limit = EVENTS_A_CALL
            elif all(k.heard == k.source.heard for k in logs) and not lookout.look_further(logs):
                raise Unavailable(UNHEARD_ATTEMPT)
        return count.found or Position()

    async def _refuse_if_rescued(self, sequence: int, logs: list[Log]) -> None:
        """Raises if a rescue may have lost a whole log of the run. Count checks those it ended."""
        for site in (site for site, looked in self.lookout.looks.items() if looked.rescued):
            own = [log.source.terminated for log in logs if log.site == site]
            if not any(own) and (own or await self.lookout.may_hold(site)):
                raise Conflict(
                    f"a rescue of {site} may have lost earlier steps of this run, so {sequence} may"
                    " now be the sequence of another: resume with the `position` of an event"
                )

    async def _find_in(self, log: Log, sequence: int) -> Position:
        """With one log, a sequence is the number of a change."""
        if sequence > log.source.last:
            raise self._beyond(sequence, log.source.last)
        if sequence > log.last_before_rescue:
            raise lost_in_rescue(log.site, sequence, log.last_before_rescue)
        before, after = (
            Position(number, {log.site: {log.source.name: Bookmark(number)}})
            for number in (sequence - 1, sequence)
        )
        is_kept = sequence > log.source.heard.after  # It begins after any forgotten withdrawal.
        for logs in await self._look_back(before) if is_kept else ():
            change = next(changes(logs, before, Silence(), exchanged=True), None)
            if change and change.log.entries[0].number == sequence:
                check_single(change, after)
        return after

    async def _look_back(self, position: Position) -> Simulations:
        """Returns logs to count in. What a subscriber has heard was settled when it did."""
        simulations = await self.lookout.look(position, None, every=True)
        logs = [log for own in simulations for log in own]
        self._insist_on_all(logs)
        for log in logs:
            log.settled, log.compared = log.source.last, None
        return simulations

    def _longest_wait(self, wait: float, *, has_begun: bool) -> float:
        """That nothing matches is said at once, or soon to one who may not look for it."""
        if self.lookout.silence.sites or not (has_begun or self._followed.request):
            return min(wait, SILENT_WAIT)
        return wait if has_begun else 0.0

    def _beyond(self, sequence: int, last: int) -> CubelakeError:
        """Returns the error for a sequence past the end, unless a silent site may have the rest."""
        if self.lookout.silence.sites:
            return self._unavailable()
        return past_the_head(sequence, self._described(), last)

    def _insist_on_all(self, logs: list[Log]) -> None:
        """Raises if a silent site may have had some events, as they cannot be counted then."""
        began = [] if self.lookout.is_narrowed else [log.source.began for log in logs]
        if not all(map(self.lookout.silence.spares, began or [None])):
            raise self._unavailable()

    def _refuse_if_ended(self, logs: list[Log]) -> None:
        if self.lookout.named_site in self.lookout.silence.sites:
            raise self._unavailable()
        if not ((name := self._followed.name) and logs and all(log.is_heard for log in logs)):
            return
        if moved := next((log for log in logs if log.source.goes_on), None):
            notice = termination_notice(name, moved.last_before_rescue)
            raise Conflict(f"{notice}. To hear those too, subscribe with the selector `source`")
        if all(log.source.terminated for log in logs):
            raise Conflict(termination_notice(name, logs[0].last_before_rescue))

    def _unavailable(self) -> Unavailable:
        if not (silence := self.lookout.silence).sites:
            return Unavailable(UNHEARD_ATTEMPT)
        way_on = "list the other sites in the selector's `site`"
        way_on = way_on if silence.holder else "pass the run's site as `site=`"
        return Unavailable(
            f"{', '.join(silence.sites)} cannot be reached, and may hold the next step."
            f" To go on without, {way_on}"
        )

    def _described(self) -> str:
        return f"{self._followed.name[:200]!r}" if self._followed.name else "the selector"

    def _notice(self) -> str:
        if not (request := self._followed.request):
            return f"no site has a simulation named {self._described()} yet"
        offers = [looked.alternatives for looked in self.lookout.looks.values()]
        hints = []
        for key in request.keys:
            if key != KEY_NAMES and all(key in offer for offer in offers):
                stored = list(dict.fromkeys(value for offer in offers for value in offer[key]))
                hints.append(f"{key} is {'/'.join(stored[:8])}" if stored else f"no key is {key}")
        held = f". In what is stored, {'; '.join(hints)}" if hints else ""
        return f"no site has a simulation that fits the selector yet{held}"
