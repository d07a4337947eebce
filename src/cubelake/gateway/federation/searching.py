"""Finds a request's variables in one site's summary."""

import asyncio
import functools
import math
import zlib

import msgspec
from msgspec.structs import replace

from cubelake.catalog.summaries.times import unpack_members
from cubelake.gateway.federation.heard import Heard
from cubelake.model.calendars import Calendar
from cubelake.protocol.api import LastKnownVariable
from cubelake.query import Request, Schedule, VariableIndex
from cubelake.security.tokens import Projects

Variables = dict[int, LastKnownVariable]  # by their numbers at the site
_decode_page = msgspec.msgpack.Decoder(Variables).decode


def read_page(page: bytes) -> Variables:
    return _decode_page(zlib.decompress(page))


class SummarySearch:
    """Its index is large, and so is built only when a site is silent."""

    def __init__(self, heard: Heard) -> None:
        self.heard = heard
        self._pages_taken = -1
        self._index: asyncio.Future[tuple[VariableIndex, Variables]]

    async def known(self, request: Request, projects: Projects) -> Variables:
        heard = self.heard
        if self._pages_taken != heard.pages_taken:
            work = asyncio.to_thread(_index_of, list(heard.last_known.values()))
            self._pages_taken, self._index = heard.pages_taken, asyncio.ensure_future(work)
        index, last_known = await asyncio.shield(self._index)
        schemas = {heard.members[stream] for stream in heard.hidden_from(projects)}
        hidden = {number for members in schemas for number in unpack_members(members).tolist()}
        # A variable can come in an earlier reply than the stream that would hide it.
        known = (
            {n for own in set(heard.members.values()) for n in unpack_members(own).tolist()}
            if heard.unfinished
            else last_known
        )
        return {n: last_known[n] for n in index.match(request) if n in known and n not in hidden}

    async def live(self, request: Request, projects: Projects) -> list[LastKnownVariable]:
        """Those that had live steps. Their schedules go on to the last of those.

        A site tells a growing run's schedule only now and then, but its last step at once.
        """

        @functools.cache
        def lengthened(cadence: bytes, last: float, calendar: Calendar) -> bytes:
            schedule, asked = Schedule.unpack(cadence), next(request.in_each([calendar]), None)
            last = max(schedule.last, min(last, asked.base_bounds()[1])) if asked else schedule.last
            return cadence if schedule.empty else replace(schedule, last=int(last)).pack()

        found = await self.known(request, projects)
        lasts = self.heard.last_bases(list(found)).tolist() if found else []
        return [
            LastKnownVariable(one.variable, lengthened(one.cadence, last, one.variable.calendar))
            for one, last in zip(found.values(), lasts, strict=True)
            if last > -math.inf
        ]


def _index_of(pages: list[bytes]) -> tuple[VariableIndex, Variables]:
    index = VariableIndex()
    last_known = {
        number: LastKnownVariable(seen.variable.with_shared_texts(), seen.cadence)
        for page in pages
        for number, seen in read_page(page).items()
    }
    index.add_all({number: seen.variable for number, seen in last_known.items()})
    return index, last_known
