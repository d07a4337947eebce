"""Answers many requests for one point of the same few fields as one request for many points.

A step's subscribers all ask at once. A request waits for others only if one like it has just
begun. The joint request begins after all of its members have arrived, so it is as fresh as each
one's own would be. Unless its answer is whole, each member then asks by itself.
"""

import asyncio
import contextlib
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import TTLCache
from msgspec.structs import replace

from cubelake import kernel
from cubelake.errors import CubelakeError
from cubelake.gateway.coordinator.admission import Opening, current_opening
from cubelake.gateway.coordinator.answer import Answer
from cubelake.gateway.coordinator.shared import Shared
from cubelake.gateway.coordinator.site_stream import SiteOrder
from cubelake.gateway.reading.arrival import arrival
from cubelake.gateway.reading.masks import Collector
from cubelake.gateway.timing import Stopwatch, stopwatch
from cubelake.geometry import Points
from cubelake.host.process import Background
from cubelake.model.arrays import Buffer
from cubelake.protocol.answer import Cells, End, SiteResult, Values, frame_head
from cubelake.runtime import runtime

MOST_FIELDS, MOST_MEMBERS = 256, 200
GATHERING = 0.03  # seconds for which members are waited for
CROWD, CROWDED_FOR = 3, 0.25  # So many answers, each within so many seconds, make a crowd.
KNOWN_SELECTIONS = 256
_ONLY_COLUMN = np.zeros(1, np.int64).tobytes()


class OwnPart(NamedTuple):
    """One member's, of a joint answer that has been closed."""

    joint: Answer
    frames: list[Buffer]
    end: End


_Members = list[tuple[SiteOrder, asyncio.Future[OwnPart | None]]]


class JointPoints:
    def __init__(self, shared: Shared) -> None:
        self._shared, self._tasks = shared, Background()
        self._answered = TTLCache[bytes, set[str]](
            KNOWN_SELECTIONS, CROWDED_FOR, runtime().monotonic
        )
        self._gathering: dict[bytes, _Members] = {}

    def note(self, order: SiteOrder, answer: Answer) -> None:
        """Of one that has been opened. A crowd is of several analysts, who do not ask in turn."""
        fields = sum(sum(own.rows.values()) for own in answer.site_results())
        if fields <= MOST_FIELDS and (key := _selection(order)) and not answer.is_partial:
            analysts = self._answered[key] = self._answered.get(key, set())
            if len(analysts) < CROWD:
                analysts.add(order.analyst)

    async def join(self, order: SiteOrder, opening: Opening) -> OwnPart | None:
        """None if it is to be answered by itself."""
        key = _selection(order) if self._answered else b""
        if len(self._answered.get(key, ())) < CROWD:
            return None
        if not 0 < len(members := self._gathering.get(key, [])) < MOST_MEMBERS:
            members = self._gathering[key] = []
            self._tasks.spawn(self._answer(key, members))
        members.append((order, part := asyncio.get_running_loop().create_future()))
        opening.await_other_sites()
        return await part

    async def _answer(self, key: bytes, members: _Members) -> None:
        arrival.set(None)  # These were its first member's.
        current_opening.set(None)
        stopwatch.set(Stopwatch())
        parts: list[OwnPart] = []
        try:
            await asyncio.sleep(GATHERING)
            if self._gathering.get(key) is members:
                del self._gathering[key]
            with contextlib.suppress(CubelakeError):
                parts = await self._parts([order for order, _ in members])
        finally:
            analysts = self._answered.pop(key, None)
            if analysts and len(parts) > 1:
                self._answered[key] = analysts
            for number, (_, part) in enumerate(members):
                if not part.done():
                    part.set_result(parts[number] if parts else None)

    async def _parts(self, orders: list[SiteOrder]) -> list[OwnPart]:
        places = b"".join(own.request.feature.packed for own in orders if own.request.feature)
        request = replace(orders[0].request, feature=Points("timeseries", places))
        order = replace(orders[0], request=request, partial=False, keeping=None)
        await (joint := Answer(self._shared, order)).open()
        with contextlib.closing(joint):
            (sent := Collector()).write(joint.whole() or [])
            end = joint.end()
        end.read_bytes, end.site_bytes = (
            end.read_bytes // len(orders),
            end.site_bytes // len(orders),
        )
        frames: list[list[Buffer]] = [[] for _ in orders]
        cells: dict[tuple[str, str], Cells] = {}
        for frame, body in sent.frames():
            if isinstance(frame, SiteResult):
                cells |= {(frame.site, grid): own for grid, own in frame.cells.items()}
                for number, own in enumerate(frames):
                    alone = {grid: _cell_of(every, number) for grid, every in frame.cells.items()}
                    own.append(frame_head(replace(frame, cells=alone)))
            elif isinstance(frame, Values):
                columns = np.frombuffer(cells[frame.site, frame.grid].order or b"", "<i8")
                for own, values in zip(frames, kernel.values_of(body).T[columns], strict=True):
                    tile = kernel.float_tile(values[:, None])
                    own += frame_head(frame, len(tile)), tile
        return [OwnPart(joint, own, replace(end)) for own in frames if own]


def _selection(order: SiteOrder) -> bytes:
    """All that its answer follows from, but the place. Empty if it cannot be a member."""
    request, place = order.request, order.request.feature
    if not (order.is_plain and isinstance(place, Points) and len(place.coordinates) == 1):
        return b""
    is_chained = request.as_of or (order.keeping and order.keeping.is_chained)
    if is_chained or place.takes_valid or request.interpolation or order.size != "small":
        return b""
    terms = replace(request, feature=None), order.projects, order.may_fill_in
    return msgspec.msgpack.encode(terms)


def _cell_of(cells: Cells, point: int) -> Cells:
    at = 8 * int(np.frombuffer(cells.order or b"", "<i8")[point])
    index, north, east = (
        own[at : at + 8] for own in (cells.index, cells.latitude, cells.longitude)
    )
    return Cells(1, index, north, east, _ONLY_COLUMN)
