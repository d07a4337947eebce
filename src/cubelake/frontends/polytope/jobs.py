"""Submitted requests, and their results while they are kept."""

import asyncio
import contextlib
import logging
import secrets
import time
import uuid
from dataclasses import dataclass, field

from cubelake.config import Settings
from cubelake.errors import CubelakeError, NotFound, Overloaded, Unavailable
from cubelake.frontends.conversion.converter import Converter
from cubelake.frontends.conversion.orders import Order, Product
from cubelake.host.process import Background
from cubelake.security.tokens import Projects

log = logging.getLogger(__name__)
MOST_JOBS, MOST_JOBS_EACH = 100_000, 1000  # remembered; the oldest finished ones make way
UNAVAILABLE_WAIT = 10.0


@dataclass(eq=False)
class QueuedRequest:
    subject: str
    token: str
    collection: str
    projects: Projects
    id: str = field(default_factory=lambda: str(uuid.uuid4()))
    key: str = field(default_factory=lambda: secrets.token_urlsafe(24))  # lets its bearer fetch
    submitted: float = field(default_factory=time.time)
    status: str = "queued"  # then processing, and processed or failed
    outcome: Product | CubelakeError | None = None
    settled: asyncio.Event = field(default_factory=asyncio.Event)
    task: asyncio.Task[None] | None = None

    def is_for(self, projects: Projects) -> bool:
        """Another token of the same subject may have fewer projects."""
        return projects is None or (self.projects is not None and {*self.projects} <= {*projects})


class Jobs:
    def __init__(self, settings: Settings, background: Background, converter: Converter) -> None:
        self._settings, self._background = settings, background
        self._converter = converter
        self._by_id: dict[str, QueuedRequest] = {}
        self._by_subject: dict[str, dict[str, QueuedRequest]] = {}
        converter.evict = self._evict

    def submit(
        self, subject: str, collection: str, order: Order, projects: Projects
    ) -> QueuedRequest:
        admission = contextlib.ExitStack()
        admission.enter_context(self._converter.admitting(subject, order))
        own = self._by_subject.get(subject, {})
        for jobs, most in ((own, MOST_JOBS_EACH), (self._by_id, MOST_JOBS)):
            if len(jobs) >= most:
                self.forget(next(job for job in jobs.values() if job.outcome))
        job = QueuedRequest(subject, order.token, collection, projects)
        self._by_id[job.id] = self._by_subject.setdefault(subject, {})[job.id] = job
        job.task = self._background.spawn(self._run(job, order, admission))
        job.task.add_done_callback(lambda _: admission.close())  # It may never have begun.
        return job

    def of(self, subject: str, projects: Projects = None) -> list[QueuedRequest]:
        return [job for job in self._by_subject.get(subject, {}).values() if job.is_for(projects)]

    def find(self, id: str, subject: str | None = None, projects: Projects = None) -> QueuedRequest:
        job = self._by_id.get(id)
        if job is None or subject not in (None, job.subject) or not job.is_for(projects):
            raise NotFound(
                "no such request: it was revoked, its result is no longer kept, "
                "or another gateway took it"
            )
        return job

    def forget(self, job: QueuedRequest) -> None:
        if self._by_id.pop(job.id, None) is None:
            return
        del self._by_subject[job.subject][job.id]
        if not self._by_subject[job.subject]:
            del self._by_subject[job.subject]
        if isinstance(job.outcome, Product):
            self._converter.discard(job.outcome)
        if job.task:
            job.task.cancel()
        job.settled.set()

    async def _run(self, job: QueuedRequest, order: Order, admission: contextlib.ExitStack) -> None:
        with admission:
            try:
                job.outcome, job.status = await self._convert(job, order), "processed"
            except CubelakeError as error:
                job.outcome, job.status = CubelakeError.from_problem(error.to_problem()), "failed"
            except Exception:  # or its client would poll for ever
                log.exception("a Polytope request failed")
                job.outcome, job.status = CubelakeError("the gateway failed"), "failed"
        del order  # Its body can be large.
        job.settled.set()
        await asyncio.sleep(self._settings.result_lifetime)
        self.forget(job)

    async def _convert(self, job: QueuedRequest, order: Order) -> Product:
        """Waits out what a native client would try again, since this client is polling anyway."""

        def started() -> None:
            job.status = "processing"

        began = time.monotonic()
        while True:
            try:
                return await self._converter.convert(job.subject, order, started)
            except (Overloaded, Unavailable) as error:
                busy = isinstance(error, Overloaded)
                time_limit = self._settings.request_deadline if busy else UNAVAILABLE_WAIT
                if time.monotonic() > began + time_limit:
                    raise
                job.status = "queued"
                await asyncio.sleep(error.retry_after or 1.0)

    def _evict(self, subject: str) -> bool:
        oldest = next((job for job in self.of(subject) if isinstance(job.outcome, Product)), None)
        if oldest:
            self.forget(oldest)
        return oldest is not None
