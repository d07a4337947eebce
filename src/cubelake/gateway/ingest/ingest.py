"""Saves an upload at this site."""

import math
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from dataclasses import replace
from functools import cache, partial

from cubelake import grib
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN
from cubelake.config import Settings
from cubelake.errors import BadRequest, Conflict, Forbidden, Unavailable
from cubelake.gateway.federation.summaries import Summaries
from cubelake.gateway.ingest import deposits
from cubelake.gateway.ingest.committing.admissible import (
    by_calendar,
    refuse_a_second_calendar,
    refuse_twins,
    with_found_files,
)
from cubelake.gateway.ingest.committing.commit import Committer, Order
from cubelake.gateway.ingest.committing.declaring import admit_schedule, declare, schedules_of
from cubelake.gateway.ingest.committing.originals import Original
from cubelake.gateway.ingest.committing.owners import (
    accept_grid_files,
    admit_grid_files,
    find_owners,
    opened_by,
)
from cubelake.gateway.ingest.committing.parts import Parts
from cubelake.gateway.ingest.committing.restoring import Restorer
from cubelake.gateway.ingest.committing.staged import with_project_that_waits
from cubelake.gateway.ingest.fields import Recorded, Terms, UploadedField, key_of
from cubelake.gateway.ingest.placing.volumes import Volumes
from cubelake.gateway.ingest.upload import Upload
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.access import access_to
from cubelake.gateway.runs.owning import Registry
from cubelake.host.process import Background
from cubelake.membership.gateways import Gateways
from cubelake.membership.nodes import Nodes
from cubelake.model.arrays import Buffer
from cubelake.protocol.api import Receipt, check_attempt
from cubelake.protocol.deposits import Permit
from cubelake.query import parse_expiry
from cubelake.query.parse.schedules import read_schedule
from cubelake.query.parse.spelling import in_some_calendar
from cubelake.runtime import runtime
from cubelake.scheduling.decay import Decaying
from cubelake.scheduling.threads import Threads
from cubelake.security.tokens import check_project, is_member

LONGEST_NAME = 200
MOST_PARTS = 10_000
MEMORY = 15.0  # seconds over which the rate is averaged
PAUSE = 10.0  # between two writers sent away, so that the first shows in the rates
LARGE_STEP = 16 << 20
MARGIN, MARGIN_RATE = 1.2, 10e6  # A move costs a volume, so it must gain this much.


def check_name(kind: str, name: str) -> str:
    if not 0 < len(name) <= LONGEST_NAME or not name.isprintable():
        raise BadRequest(f"a {kind}'s name is 1 to {LONGEST_NAME} printable characters")
    return name


class Ingest:
    def __init__(
        self,
        catalog: Replica,
        nodes: Nodes,
        gateways: Gateways,
        reader: FieldReader,
        settings: Settings,
        upload_threads: Threads,
        background: Background,
        registry: Registry,
        summaries: Summaries,
        volumes: Volumes,
        committer: Committer,
        restorer: Restorer,
    ) -> None:
        self.volumes, self.committer, self.intake = volumes, committer, Intake()
        self._catalog, self._nodes, self._gateways = catalog, nodes, gateways
        self._settings, self._upload_threads = settings, upload_threads
        self._uploads: set[Upload] = set()
        self._new_upload = partial(
            Upload, catalog, nodes, reader, settings, upload_threads, background, volumes
        )
        self._admit_grid_files = partial(admit_grid_files, catalog, registry)
        self._admit_schedule = partial(admit_schedule, catalog, registry, committer.comparer)
        self._find_owners = partial(find_owners, catalog, registry, summaries)
        self._new_parts = partial(
            Parts, catalog, nodes, reader, committer, restorer, self._find_owners
        )

    def lag(self) -> float:
        return max((runtime().monotonic() - upload.began for upload in self._uploads), default=0.0)

    async def save(
        self, chunks: AsyncIterator[bytes], terms: Terms, schedule: str | None = None
    ) -> Receipt:
        return await self.take(lambda new: new.receive(self._counted(chunks)), terms, schedule)

    async def take(
        self,
        receive: Callable[[Upload], Awaitable[list[UploadedField]]],
        terms: Terms,
        schedule: str | None = None,
        originals: Sequence[Original] = (),
    ) -> Receipt:
        """A copy gives the original of each field that `receive` returns."""
        self._check(terms)
        receipt, parts_in = None, cache(partial(read_schedule, schedule))
        if schedule is not None:
            in_some_calendar(parts_in)
        upload = self._new_upload(terms, self._uploads)
        self._uploads.add(upload)
        brought, order = self.intake.total, None
        try:
            fields = await receive(upload)
            if terms.running:
                self._check_one_step(fields)
            calendars = by_calendar(fields)
            refuse_a_second_calendar(self._catalog.view, calendars)
            declared = [
                (parts_in(one), own) for one, own in calendars.items() if schedule is not None
            ]
            if upload.is_from_a_rescue:
                terms = replace(terms, has_rescued=True)
            if not originals:
                terms = with_found_files(self._catalog.view, fields, terms)
            await self._admit_grid_files(fields, terms)
            terms = await with_project_that_waits(self._catalog, fields, terms)
            owners = await self._find_owners(fields, terms)
            for parts, own in declared:
                await self._admit_schedule(parts, own, owners, terms)
            if terms.replace and not terms.stream:
                named = await self.committer.name_corrections(fields, owners, terms.upload)
                if named != fields:
                    fields, owners = named, await self._find_owners(named, terms)
            if terms.part is not None:  # It would wait for the others, and be refused only then.
                refuse_twins(self._catalog.view, fields)
            opened = opened_by(self._catalog.view, fields, terms, owners)
            with self._catalog.pinned():
                order = Order(fields, terms, owners, self.expiry(terms.expires))
                order.originals = dict(zip(fields, originals, strict=False))
                if terms.part is None and not originals:
                    order.find_owners = lambda named: self._find_owners(named, terms)
                if terms.dry_run:
                    return self._with_access(await self._rehearse(order), order, opened)
                receipt = await self._commit(order)
            assert receipt
            if terms.part is None:
                await accept_grid_files(self._catalog, fields, terms)
            for parts, own in declared:
                again = all(step.status == "replayed" for step in receipt.steps)
                await declare(self._catalog, self._nodes, parts, own, owners, is_repeat=again)
            receipt.schedules = schedules_of(self._catalog.view, fields)
            if terms.running:
                receipt.lighter_gateway = self.intake.lighter(
                    receipt.bytes, self.intake.total - brought, self._intakes_elsewhere()
                )
            return self._with_access(receipt, order, opened)
        finally:
            self._uploads.remove(upload)
            upload.finish(committed=receipt is not None, named=order.named if order else Recorded())

    async def _rehearse(self, order: Order) -> Receipt:
        if order.terms.part is None:
            return await self.committer.rehearse(order)
        return await self._new_parts(order).rehearse()

    async def _commit(self, order: Order) -> Receipt | None:
        """Another try, or another part's writer, may save the upload while it is being judged.

        Whatever replaces its fields after that is no reason to refuse it.
        """
        upload = order.terms.upload
        while True:
            saved = self._catalog.view.steps_of_upload(upload)
            try:
                if order.terms.part is None:
                    return await self.committer.commit(order)
                return await self._new_parts(order).commit()
            except Conflict:
                if self._catalog.view.steps_of_upload(upload) == saved:
                    raise

    def _with_access(self, receipt: Receipt, order: Order, opened: list[str]) -> Receipt:
        for name in sorted({step.stream for step in receipt.steps}):
            owner = self._catalog.view.owner_by_name(name) or order.owners.by_name.get(name, OPEN)
            receipt.access[name] = access_to(owner, order.terms.projects)
        receipt.opened = opened
        return receipt

    async def permit(self, header: Buffer, size: int, terms: Terms) -> Permit:
        """Lets a writer send a field to the node that suits its header. It is named later."""
        named = await self._upload_threads.run(grib.describe, header, terms.overrides)
        source = (terms.stream or named.stream, terms.part, terms.share)
        nodes = self.volumes.likely_nodes(source, named.variable.identity, size)
        runtime().random.shuffle(nodes)
        return await deposits.permit(nodes, size, self._nodes.write_hedges)

    async def _counted(self, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
        async for chunk in chunks:
            self.intake.count(len(chunk))
            yield chunk

    def _intakes_elsewhere(self) -> dict[str, float]:
        return {
            self._gateways.config.url(link.address[0]): link.presence.intake
            for link in self._gateways.siblings
            if link.serving and link.presence and link.presence.intake is not None
        }

    def expiry(self, text: str | None) -> float:
        now = self._nodes.now()
        if text is None:
            return now + self._settings.default_expiry
        try:
            return parse_expiry(text, now)
        except BadRequest:
            parse_expiry(text, self._nodes.clock.passed_by_most() or 0)  # Or else a clock is wrong.
            raise Unavailable("too few nodes answer to tell whether `expires` has passed") from None

    def _check(self, terms: Terms) -> None:
        self.expiry(terms.expires)
        project = terms.project
        if project is not None and not is_member(terms.projects, check_project(project)):
            raise Forbidden(f"this token is not a member of the project {project}")
        if terms.stream is not None:
            check_name("stream", terms.stream)
        check_attempt(terms.attempt or 0)
        if terms.replace and terms.part is not None:
            raise BadRequest("`replace` corrects single fields, so it takes no `part`")
        if terms.part is None and terms.of is None:
            return
        if terms.part is None or terms.of is None:
            raise BadRequest("`part` and `of` go together")
        if not (0 <= terms.part <= terms.of and 0 < terms.of <= MOST_PARTS):
            raise BadRequest(f"there is no part {terms.part} of {terms.of} (at most {MOST_PARTS})")
        if terms.attempt is None:
            raise BadRequest(
                "a part must name its `attempt`, so that a dead job's parts cannot join those of"
                " its restart. Give all of a job's parts one number, and a higher one at a restart"
            )

    def _check_one_step(self, fields: list[UploadedField]) -> None:
        first, view = fields[0], self._catalog.view
        for other in fields:
            if (other.moment, other.stream) != (first.moment, first.stream):
                cause = "time" if other.moment != first.moment else "simulation, or a named stream"
                raise BadRequest(
                    f"a step has one {cause}, but this one holds {key_of(view, first)}"
                    f" and {key_of(view, other)}"
                )


class Intake:
    """Counts the bytes that uploads bring, to send writers of large steps to a lighter gateway."""

    def __init__(self) -> None:
        self.total = 0
        self._rate = Decaying(MEMORY * math.log(2))
        self._advised = -math.inf

    def rate(self) -> float:
        return self._rate.at(runtime().monotonic())

    def count(self, size: int) -> None:
        self.total += size
        self._rate.set(self.rate() + size / MEMORY, runtime().monotonic())

    def lighter(self, step: int, meanwhile: int, rates: Mapping[str, float]) -> str | None:
        """A gateway that is less busy than this one would be without the step's writer.

        `meanwhile` is what all uploads brought while the step's bytes came.
        """
        if step < LARGE_STEP or runtime().monotonic() - self._advised < PAUSE:
            return None
        others = max(0.0, 1 - step / meanwhile)
        rest = self.rate() * others
        choices = [url for url, rate in rates.items() if MARGIN * rate + MARGIN_RATE < rest]
        if not choices:
            return None
        self._rate.set(rest, runtime().monotonic())
        self._advised = runtime().monotonic()
        return runtime().random.choice(choices)  # Busy gateways would all choose the lightest.
