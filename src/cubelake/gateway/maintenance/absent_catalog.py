"""The catalog of a site in maintenance, as this gateway reads and changes it on its behalf."""

import asyncio
import contextlib
import itertools
import math
import struct
from collections.abc import Callable, Iterator
from typing import cast

import numpy as np

from cubelake.catalog import records as r
from cubelake.catalog.accounts import OpenAccount
from cubelake.catalog.log.pins import Pin
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.maintenance.backlogs import CHANGES_A_RECORD
from cubelake.gateway.maintenance.calls import LogAccount, LogBacklog
from cubelake.gateway.reading.fetching.reader import DIGEST_BYTES, FieldReader
from cubelake.gateway.runs import sparing
from cubelake.gateway.subscriptions.sources import runs_in
from cubelake.host.process import Pacer
from cubelake.model.arrays import Ints, without
from cubelake.model.slices import Address
from cubelake.runs.record import RunRecord, news_until
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import all_of

MOST_DIGESTS = 250_000  # They take about 5 MB in every other site's catalog.
FIELDS_A_READ = 5000
_ADDRESS = struct.Struct(">3q")  # Big-endian, so that rows sort by their addresses.
_ROW = np.dtype([("address", f"V{_ADDRESS.size}"), ("digest", f"V{DIGEST_BYTES}")])


def in_maintenance(site: str) -> Unavailable:
    return Unavailable(f"{site} is in maintenance")


class AbsentCatalog:
    """It has the methods of a `Replica` that answering a call takes."""

    def __init__(
        self,
        own: Replica,
        asker: Asker,
        site: str,
        period: int,
        account: OpenAccount,
        in_service: Callable[[], list[str]],
    ) -> None:
        self._own, self._asker, self._site, self._period = own, asker, site, period
        self.account, self.view = account, account.view
        self.reader = cast(FieldReader, AbsentFields(self.view))
        self._followed: tuple[View | None, int] = None, -1  # how far in this site's own catalog
        self._deferred: tuple[r.Deferrable, ...] = ()
        self._changes: tuple[r.Deferral, ...] = ()
        self._in_service = in_service
        self._confirmed = set[tuple[float, int]]()  # changes that every site in service has
        self._following = asyncio.Lock()

    async def current(self) -> View:
        """Raises Unavailable unless the account is in force at some moment during the call."""
        own = await self._own.current()
        async with self._following:
            account, reached = own.accounts.get(self._site), own.index
            if not (account and account.in_force and account.period == self._period):
                raise Unavailable(f"{self._site} is returning from maintenance")
            (view, index), pacer = self._followed, Pacer()
            changes = own.backlog(self._site, self._period).changes
            for change in self._from_first_new(changes):
                for run, seen in change.follows:
                    await self._learn(news_until(own.record(run), self.view.record(run).seen, seen))
                self.account.apply(change.records)
                await pacer.rest()
            for run in own.records_changed_since(index if view is own else -1):
                await self._learn(own.record(run))
                await pacer.rest()
            if account.deferred is not self._deferred:
                applied = set(map(id, self._deferred))
                self.account.apply([one for one in account.deferred if id(one) not in applied])
            self._followed, self._deferred = (own, reached), account.deferred
            self._changes = changes
        return self.view

    sync = current

    async def _learn(self, record: RunRecord) -> None:
        await self.account.learn(record, lambda news: sparing.judged(self.view, self.reader, news))

    def _from_first_new(self, changes: tuple[r.Deferral, ...]) -> list[r.Deferral]:
        if changes is self._changes:
            return []
        applied = {one.place for one in self._changes}
        return list(itertools.dropwhile(lambda one: one.place in applied, changes))

    async def until_ended(self) -> None:
        while self._own.view.sites_in_maintenance.get(self._site) == self._period:
            await self._own.changed.wait()

    def pinned(self) -> Pin:
        return Pin(set(), 0)

    async def propose(self, record: r.Record) -> int:
        """Keeps the change for the site's return."""
        match record:
            case r.Commit(appends=[], facts=[]):
                await self._defer([*record.lengthen])
            case r.MoveCursor() | r.DropCursor():
                await self._defer([record])
            case r.NoteWriter() | r.NoteRivals():
                await self._log(LogAccount(r.Defer(self._site, self._period, [record])), list)
            case r.Learn():
                await self._own.propose(record)
            case r.NoteInquiry():  # It has no uploads to hold back.
                pass
            case _:
                raise in_maintenance(self._site)
        await self.current()
        return 1

    async def confirm(self) -> None:
        """Passes on the changes of calls that failed half way, since a retry finds them made."""
        changes = self._own.view.backlog(self._site, self._period).changes
        unsure = [
            one
            for one in changes
            if one.place not in self._confirmed and not isinstance(one.records[0], r.MoveCursor)
        ]
        for at in range(0, len(unsure), CHANGES_A_RECORD):
            await self._share(some := unsure[at : at + CHANGES_A_RECORD])
            self._confirmed.update(one.place for one in some)

    async def _defer(self, records: list[r.Deferrable]) -> None:
        """What a user was promised goes to every site, since any of them may be stopped."""
        if records:
            await self._share([self._stamped(records)])

    def _stamped(self, records: list[r.Deferrable]) -> r.Deferral:
        view, earlier = self.view, self._own.view.backlog(self._site, self._period).changes
        after = math.nextafter(earlier[-1].place[0], math.inf) if earlier else 0.0
        place = max(runtime().wall_time(), after), runtime().random.getrandbits(62)
        names = {one.stream for one in records if isinstance(one, r.Lengthen)}
        sources = {stream.source for name in names if (stream := view.stream(name))}
        runs = sorted({run for source in sources for run in runs_in(view, source)})
        return r.Deferral(place, records, [(run, view.record(run).seen) for run in runs])

    async def _share(self, changes: list[r.Deferral]) -> None:
        call = LogBacklog(r.AddToBacklog(self._site, self._period, changes))
        await self._log(call, self._in_service)

    async def _log(self, call: LogAccount | LogBacklog, others: Callable[[], list[str]]) -> None:
        """This site logs it first, so that a returning one fetches it or is sent it."""
        if not (
            await self._own.propose(call.record)
            and all(await all_of([self._asker.ask(site, call) for site in others()]))
        ):
            raise Unavailable(f"{self._site} is returning from maintenance")


async def read_digests(view: View, reader: FieldReader) -> bytes:
    """The digests in an account, by which other sites compare bytes with those of a closed site.

    A site may close although some of its nodes are down, and then gives fewer digests.
    """
    addresses, found = itertools.islice(_addresses(view), MOST_DIGESTS), set[bytes]()
    while some := list(itertools.islice(addresses, FIELDS_A_READ)):
        with contextlib.suppress(Unavailable):
            digests = zip(some, await reader.digests(some), strict=True)
            found.update(_ADDRESS.pack(*address) + digest for address, digest in digests if digest)
    return b"".join(sorted(found))


def _addresses(view: View) -> Iterator[Address]:
    """First come the hidden fields of readable steps, without which no checksum can be used.

    The other fields follow from the latest back, since a job that moves repeats its last steps.
    """
    streams, given = view.streams_changed_since(-1)[::-1], set[Address]()
    for stream in (one for one in streams if one.hiding_codes):
        readable = stream.unhidden(None, _live_steps(stream))
        for alike in stream.alike(stream.schema.variables.tolist()):
            steps = stream.steps_of(alike[0], readable)
            for address in _of(stream, alike, without(steps, stream.unhidden(alike[0], steps))):
                given.add(address)
                yield address
    for stream in streams:
        every = _of(stream, stream.schema.variables.tolist(), _live_steps(stream))
        yield from (address for address in every if address not in given)


def _live_steps(stream: Stream) -> Ints:
    steps = np.arange(stream.first_kept, stream.last + 1)
    return steps[stream.are_live(steps)]


def _of(stream: Stream, variables: list[int], steps: Ints) -> Iterator[Address]:
    fields = itertools.product(steps[::-1].tolist(), variables)
    return filter(None, (stream.address(number, step) for step, number in fields))


class AbsentFields:
    """In place of a `FieldReader`. A field whose digest the account lacks seems lost."""

    def __init__(self, view: View) -> None:
        self._rows = np.frombuffer(view.account_digests, _ROW)
        self._addresses = self._rows["address"].copy()

    async def digests(
        self, addresses: list[Address], *, verify: bool = False
    ) -> list[bytes | None]:
        if verify or not len(self._rows):  # Nobody can vouch that the bytes are still sound.
            return [None] * len(addresses)
        asked = np.frombuffer(b"".join(_ADDRESS.pack(*one) for one in addresses), _ROW["address"])
        rows = self._rows.take(self._addresses.searchsorted(asked), mode="clip")
        found = zip(rows["digest"].tolist(), (rows["address"] == asked).tolist(), strict=True)
        return [digest if is_known else None for digest, is_known in found]
