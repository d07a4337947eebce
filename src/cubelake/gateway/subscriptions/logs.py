"""This site's side of subscriptions: its logs of changes."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Callable

from cubelake.catalog.eras import ERAS_KEPT, Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.runs import cursors
from cubelake.catalog.runs.bookmarks import CursorPart
from cubelake.catalog.runs.whole_log import LogName
from cubelake.catalog.view import View
from cubelake.config import Settings
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.subscriptions.calls import AwaitChange, ListRuns, Look, Looked
from cubelake.gateway.subscriptions.choosing import Choice, Heads
from cubelake.gateway.subscriptions.sources import SourceReader, checksums_at, names_of, runs_in
from cubelake.host.process import Pacer, until_tick
from cubelake.model.moments import Moments
from cubelake.runs import doubt
from cubelake.runtime import runtime
from cubelake.scheduling.turnstile import Turnstile
from cubelake.transport.server import Handlers

LOOK_EVERY = 0.05  # for steps that another gateway commits


def past_the_head(after: int, name: str, last: int) -> Conflict:
    return Conflict(
        f"step {after} is past the head of {name}, which has {last} steps. Either the position is"
        " of another simulation, or a site was restored from an older copy"
    )


def _kept_for_others(view: View, call: Look) -> dict[LogName, CursorPart]:
    subject, stored = call.cursor or ("", [])
    logs = {stream: cursors.log_of(stream) for stream in view.streams_with_cursor(subject, *stored)}
    return {
        (site, name): view.cursor(subject, stream, *stored)
        for stream, (site, name) in logs.items()
        if site and call.followed.name in (None, name)
    }


def _add_eras(view: View, looked: Looked) -> None:
    looked.eras = {era.name for era in view.eras} if len(view.eras) < ERAS_KEPT else set()
    for source in looked.sources:
        origins = {o for one in view.streams_in(source.name) for o in one.versions.origins}
        source.origin_eras = {(o.site, o.era) for o in origins if o.era and o.site != view.site}


class Logs:
    def __init__(
        self,
        site_name: str,
        catalog: Replica,
        settings: Settings,
        reader: FieldReader | None = None,
    ) -> None:
        """A closed site's account has no `reader`."""
        self._reader = reader
        self._site_name, self._catalog, self._settings = site_name, catalog, settings
        self._waiting = 0
        self._heads = Heads()
        self._turnstile = Turnstile()
        self._awaited = asyncio.Event()
        self.handlers: Handlers = {
            Look: self._look,
            ListRuns: self._list_runs,
            AwaitChange: self._await_change,
        }

    async def follow_catalog(self) -> None:
        """Keeps this gateway's catalog near the head, and nearer while subscribers wait."""
        await self._catalog.current()
        began = runtime().monotonic()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_tick(self._settings.heartbeat)):
                await self._awaited.wait()
            await asyncio.sleep(max(0.0, began + LOOK_EVERY - runtime().monotonic()))

    async def _look(self, call: Look, body: memoryview) -> Looked:
        current = await self._catalog.current()
        await self._turnstile.enter()
        view = current.narrowed(call.projects)
        if (due := view.may_yet_open()) and due.intersection(names_of(current, call.followed)):
            raise Unavailable(doubt.UNSETTLED)  # Its steps would come after later ones.
        heads = self._heads.of(current, call.followed, call.projects)
        pacer, choice = Pacer(), Choice(view, call, heads)
        if call.in_full and not all(view.whole_log(name)[1] for name in choice.sent):
            for name in choice.sent:
                while not view.whole_log(name)[1]:  # The first look at a long log takes turns.
                    await pacer.rest()
            heads = self._heads.of(current, call.followed, call.projects)
            choice = Choice(view, call, heads)
        self._check_position(view, call, choice.differing)
        reader = SourceReader(view, call.followed, in_full=call.in_full)
        limits = choice.limits()
        request, parts = call.followed.request, choice.cursor_parts
        looked = Looked(
            [reader.read(name, choice.heard(name), limits.get(name, 1)) for name in choice.sent],
            choice.mark(),
            view.index,
            view.alternatives(request) if request and not heads else {},
            max((part.sequence for part in parts.values()), default=0),
            {name: part.begun for name, part in parts.items() if part.begun},
            choice.forgotten,
            view.may_lack_runs,
            _kept_for_others(view, call),
            choice.focus,
        )
        if call.counting:
            _add_eras(view, looked)
        for source in looked.sources if call.saved_twice else ():
            with self._catalog.pinned():
                moments = Moments.unpack(call.saved_twice)
                source.checksums = await checksums_at(view, self._reader, source.name, moments)
        return looked

    def _check_position(self, view: View, call: Look, differing: set[str]) -> None:
        """Raises Conflict if the subscriber has heard changes that this site does not have."""
        for name in sorted(call.bookmarks.keys() & differing):
            heard, last = call.bookmarks[name], view.last_change(name)
            if heard.furthest > last and (last or name == call.followed.name):
                raise past_the_head(heard.furthest, f"{name!r} at {self._site_name}", last)
        if call.mark and not view.has_passed(Mark.parse(call.mark)):
            raise Conflict(
                f"{self._site_name} was restored from an older copy since this position was given,"
                " so it may now name other steps: subscribe again from an earlier one"
            )

    async def _list_runs(self, call: ListRuns, body: memoryview) -> dict[str, set[str]]:
        view = (await self._catalog.current()).narrowed(call.projects)
        writers = defaultdict[str, set[str]](set)
        for name in names_of(view, call.followed):
            for run in runs_in(view, name):
                writers[run.name] |= view.record(run).sites
        return writers

    async def _await_change(self, call: AwaitChange, body: memoryview) -> None:
        seen, unrelated, request = call.index, set[tuple[str, int]](), call.followed.request

        def has_news(whole: View) -> bool:
            nonlocal seen
            view = whole.narrowed(call.projects)
            streams, seen = view.streams_changed_since(seen), max(seen, view.index)
            if any(view.last_change(s.source) != call.lasts.get(s.source, 0) for s in streams):
                # Matching a selector is the dear part, and only new variables change its outcome.
                shapes = {(s.name, len(s.schema.variables)) for s in streams}
                known = any(s.source in call.lasts for s in streams)
                if known or not shapes <= unrelated:
                    heads = self._heads.of(whole, call.followed, call.projects)
                    names = heads.keys() & {s.source for s in streams} if request else heads
                    unrelated.update(shapes)
                    return any(view.last_change(n) > call.lasts.get(n, 0) for n in names)
            return False

        await self._wait_until(has_news, call.wait)

    async def _wait_until(self, condition: Callable[[View], bool], wait: float) -> None:
        self._waiting += 1
        self._awaited.set()
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(wait):
                    while not condition(self._catalog.view):
                        await self._catalog.changed.wait()
                        await self._turnstile.enter()
        finally:
            self._waiting -= 1
            if not self._waiting:
                self._awaited.clear()
