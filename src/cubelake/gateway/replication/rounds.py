"""One round of a copy: some steps of one simulation are read, saved and committed."""

import asyncio
import functools
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from cubelake import grib
from cubelake.catalog.log.replica import Replica
from cubelake.gateway.ingest.committing.originals import Original, OriginalGone
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.ingest.ingest import Ingest
from cubelake.gateway.ingest.upload import Named, Upload
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.replication.calls import FIELDS_AN_OFFER, Offer
from cubelake.gateway.replication.link import Link
from cubelake.gateway.runs.calls import Place
from cubelake.kernel.layers import LAYER_ROWS
from cubelake.model.field import FieldHeader, GridSpec, Identity, Variable
from cubelake.model.moments import Moment, Moments
from cubelake.protocol.api import Copied, CopyPosition
from cubelake.runs.orders import Version
from cubelake.runtime import runtime
from cubelake.scheduling.tasks import abandon, all_of

COMMIT_BYTES, COMMIT_FIELDS = 128 << 20, 5000  # unless one step, or one sealed layer, has more
READ_BYTES = 32 << 20  # unless one field has more
ROUND = 60.0  # seconds after which it begins no further commit
SHARED_ROUND = 2.0  # likewise, while other copies or mirrors wait for a turn
AHEAD_BYTES = 3 * COMMIT_BYTES  # read, and not yet handed to an upload
LEAST_AHEAD = 3  # reads
END_OF_TIME = 2**53


class Wanted(NamedTuple):
    """A field, and where it is taken from."""

    moment: Moment
    variable: Variable
    identity: Identity
    grid: GridSpec
    site: str
    place: Place
    version: Version


def commits_of(offers: dict[str, Offer]) -> list[list[Wanted]]:
    """Takes offers of one simulation. A field that several sites have comes from the first.

    A commit is in the order of its steps, as a job would send it, if it fits in memory.
    """
    until = min((offer.until for offer in offers.values() if offer.until), default=None)
    steps: defaultdict[Moment, dict[Identity, Wanted]] = defaultdict(dict)
    for site, offer in offers.items():
        known = {
            n: (v, v.identity, offer.grids[v.key["gridspec"]]) for n, v in offer.variables.items()
        }
        for stream, numbers, sequences, moments, origin, logged in offer.steps:
            times, versions = Moments.unpack(moments).pairs(), (Version(origin, n) for n in logged)
            for sequence, moment, version in zip(sequences, times, versions, strict=True):
                for number in numbers if until is None or moment <= until else ():
                    place = Place(stream, sequence, number)
                    one = Wanted(moment, *known[number], site, place, version)
                    steps[moment].setdefault(one.identity, one)
    most = min(COMMIT_FIELDS, COMMIT_BYTES // field_bytes(offers))
    commits: list[list[Wanted]] = []
    for _, step in sorted(steps.items()):
        own = [*step.values()]
        if not commits or _is_full(commits[-1], own, most, offers[own[0].site].is_sealed):
            commits.append([])
        commits[-1] += own
    return [own if len(own) <= most else _by_variable(own) for own in commits]


def _is_full(commit: list[Wanted], step: list[Wanted], most: int, is_sealed: bool) -> bool:
    """One sealed field costs as much to read as its whole layer, so a commit ends with a layer."""
    layers = {
        (one.place.stream, (one.place.sequence - 1) // LAYER_ROWS) for one in (commit[-1], step[0])
    }
    count = len(commit) + len(step)
    return count > most and (not is_sealed or len(layers) > 1 or count > FIELDS_AN_OFFER)


def _by_variable(fields: list[Wanted]) -> list[Wanted]:
    return sorted(fields, key=lambda one: (one.site, one.place.variable))


def field_bytes(offers: dict[str, Offer]) -> int:
    return max(offer.field_bytes for offer in offers.values())


def reads_of(fields: list[Wanted], size: int) -> list[list[Wanted]]:
    """Keeps a variable's steps together, since sealed neighbours are read for the price of one."""
    by_site, most = defaultdict(list), max(1, READ_BYTES // size)
    for one in _by_variable(fields):
        by_site[one.site].append(one)
    return [own[at : at + most] for own in by_site.values() for at in range(0, len(own), most)]


@dataclass
class Batch:
    """The fields of one commit."""

    new: list[Wanted]
    present: list[tuple[Wanted, UploadedField]]  # that this site has already
    reads: list[list[Wanted]]
    begun: asyncio.Queue[asyncio.Task[list[memoryview]]] = field(default_factory=asyncio.Queue)
    expired: set[tuple[str, Moment]] = field(default_factory=set)  # steps, before they were read

    @property
    def fields(self) -> list[Wanted]:
        return [*self.new, *(one for one, _ in self.present)]

    def is_copied(self, one: Wanted) -> bool:
        return (one.site, one.moment) not in self.expired


class AllExpired(Exception):
    """Nothing is left of a commit."""


class Round:
    """Reading runs ahead of saving, and saving ahead of committing. Each keeps the steps' order."""

    def __init__(
        self,
        catalog: Replica,
        reader: FieldReader,
        ingest: Ingest,
        links: dict[str, Link],
        offers: dict[str, Offer],
        terms: Terms,
        done: Copied,
    ) -> None:
        self._catalog, self._reader, self._ingest = catalog, reader, ingest
        self._links, self._offers, self._terms, self._done = links, offers, terms, done
        self._simulation = next(iter(offers.values())).simulation
        self._rivals = {
            site: [(one.site, set(Moments.unpack(one.found).pairs())) for one in offer.rivals]
            for site, offer in offers.items()
        }
        self._size = field_bytes(offers)
        ahead = AHEAD_BYTES // max(self._size, READ_BYTES)
        self._room = asyncio.Semaphore(max(LEAST_AHEAD, ahead))
        self._batches: asyncio.Queue[Batch | None] = asyncio.Queue(1)
        self._saving, self._committing = asyncio.Lock(), asyncio.Lock()
        self._reads: set[asyncio.Task[list[memoryview]]] = set()

    async def run(self, is_awaited: Callable[[], bool]) -> None:
        commits = deque(commits_of(self._offers))
        try:
            await all_of([self._read_ahead(commits, is_awaited), self._save(), self._save()])
        finally:
            abandon(self._reads)
        if not (commits or any(offer.until for offer in self._offers.values())):
            # Otherwise it would follow a running job for ever.
            self._done.after = CopyPosition(self._done.sources, self._simulation, END_OF_TIME, 0)

    async def _read_ahead(
        self, commits: deque[list[Wanted]], is_awaited: Callable[[], bool]
    ) -> None:
        began = runtime().monotonic()
        while commits and runtime().monotonic() - began < (SHARED_ROUND if is_awaited() else ROUND):
            await self._batches.put(batch := await self._batch_of(commits.popleft()))
            for own in batch.reads:
                await self._room.acquire()
                read = asyncio.create_task(self._links[own[0].site].read([f.place for f in own]))
                self._reads.add(read)
                batch.begun.put_nowait(read)
        for _ in range(2):
            await self._batches.put(None)

    async def _batch_of(self, fields: list[Wanted]) -> Batch:
        """A field of which no node here has a sound copy is new, and so is restored."""
        view = await self._catalog.current()
        numbers = ((one, view.numbers.get(one.identity)) for one in fields)
        saved = [
            (one, number, found.address)
            for one, number in numbers
            if number is not None and (found := view.locate(number, one.moment))
        ]
        digests = await self._reader.digests([address for *_, address in saved], verify=True)
        present = [
            (one, UploadedField(number, self._simulation, one.moment, None, 0, digest))
            for (one, number, _), digest in zip(saved, digests, strict=True)
            if digest
        ]
        held = {(one.site, one.place) for one, _ in present}
        new = [one for one in fields if (one.site, one.place) not in held]
        return Batch(new, present, reads_of(new, self._size))

    async def _save(self) -> None:
        """Two of these take turns. A failure ends the round, so it need not free the locks."""
        while await self._saving.acquire() and (batch := await self._batches.get()):
            originals: list[Original] = []
            receive = functools.partial(self._receive, batch, originals)
            try:
                size = (await self._ingest.take(receive, self._terms, originals=originals)).bytes
            except AllExpired:
                size = 0
            self._note(batch, size)
            self._committing.release()
        self._saving.release()

    async def _receive(
        self, batch: Batch, originals: list[Original], upload: Upload
    ) -> list[UploadedField]:
        """Returns the fields of the steps that have arrived whole, and fills in their originals."""
        fields = await upload.receive_named(self._messages(batch))
        await self._committing.acquire()
        self._saving.release()
        numbers = self._catalog.view.numbers
        wanted = {(numbers.get(one.identity), one.moment): one for one in batch.new}
        pairs = [(wanted[one.key], one) for one in fields if batch.is_copied(wanted[one.key])]
        if not (pairs := pairs + batch.present):
            raise AllExpired
        originals += [
            Original(one.site, one.version, self._offers[one.site].records, self._rivals_of(one))
            for one, _ in pairs
        ]
        return [one for _, one in pairs]

    def _rivals_of(self, one: Wanted) -> tuple[str, ...]:
        noted = self._rivals[one.site]
        return tuple(site for site, moments in noted if one.moment in moments)

    async def _messages(self, batch: Batch) -> AsyncIterator[Named]:
        arrived, reads = dict[tuple[str, Place], memoryview](), iter(batch.reads)
        for one in batch.new:
            while (one.site, one.place) not in arrived:
                read = await batch.begun.get()
                arrived.update(
                    zip(((f.site, f.place) for f in next(reads)), await read, strict=True)
                )
                self._reads.remove(read)
                self._room.release()
            message = arrived.pop((one.site, one.place))
            self._done.arrived += 1
            if not message:
                self._give_up(batch, one)
                continue
            packing = grib.packing_of(message, one.grid.size)
            yield (
                message,
                FieldHeader(one.variable, *one.moment, self._simulation, one.grid, packing),
            )

    def _give_up(self, batch: Batch, expired: Wanted) -> None:
        """Leaves out a step that has expired at its site, unless another may still have it."""
        others = (offer for site, offer in self._offers.items() if site != expired.site)
        times = (Moments.unpack(own.moments).sortable() for one in others for own in one.steps)
        if batch.is_copied(expired) and any(complex(*expired.moment) in own for own in times):
            raise OriginalGone(f"a field expired at {expired.site} during the copy")
        batch.expired.add((expired.site, expired.moment))

    def _note(self, batch: Batch, size: int) -> None:
        done, saved = self._done, list(filter(batch.is_copied, batch.new))
        done.steps += len({one.moment for one in saved})
        done.fields, done.present = done.fields + len(saved), done.present + len(batch.present)
        done.bytes, done.left = done.bytes + size, max(0, done.left - len(batch.fields))
        done.arrived -= len(batch.new)
        last = max(one.moment for one in batch.fields)
        done.after = CopyPosition(done.sources, self._simulation, *last)
