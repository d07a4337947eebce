"""Divides a source's variables between lanes, each of which appends to one volume at a time."""

from dataclasses import dataclass
from typing import NamedTuple

from cubelake.catalog.state.extents import EXTENT, IN_VOLUME
from cubelake.catalog.view import View
from cubelake.model.field import Identity

MOST_LANES = 1024  # So each large variable has volumes of its own, and its stripes are deep.


class LastSaved(NamedTuple):
    """Where a variable was last saved."""

    volume: int = 0  # none
    step_bytes: float = 0.0  # of the stream, on average


def past_of(view: View, name: str, variable: Identity) -> LastSaved:
    """Looks in the stream of that name, or else in the newest one that has the variable."""
    number = view.numbers.get(variable)
    if number is None or not view.streams_of(number):
        return LastSaved()
    for stream in (view.stream(name), view.streams_of(number)[-1]):
        if stream and stream.expiries and (seat := stream.roster.seat(number)):
            last_extent = EXTENT.unpack(stream.tracks[seat.track][-EXTENT.size :])
            return LastSaved(last_extent[IN_VOLUME], stream.live_bytes / len(stream.expiry_array()))
    return LastSaved()


@dataclass(eq=False)
class Lane:
    continues: int  # the volume that its first variable was last saved in, or 0
    step_bytes: int = 0


class Lanes:
    """A variable keeps its lane, and so its column. Those that shared a volume go on sharing."""

    def __init__(self, lane_bytes: int) -> None:
        self.of: dict[Identity, Lane] = {}
        self._lane_bytes = lane_bytes
        self._all: list[Lane] = []
        self._continuing: dict[int, Lane] = {}

    def add(self, variable: Identity, size: int, past: LastSaved) -> None:
        lane = self._continuing.get(past.volume)
        if not lane or lane.step_bytes >= max(self._lane_bytes, 2 * past.step_bytes / MOST_LANES):
            lane = self._with_room(past, is_first=lane is None)
        if past.volume:
            self._continuing[past.volume] = lane
        lane.step_bytes += size
        self.of[variable] = lane

    def _with_room(self, past: LastSaved, *, is_first: bool) -> Lane:
        """The lightest lane, or a new one if that is full or whole steps will need more."""
        lanes = self._all
        lightest = min(lanes, key=lambda lane: lane.step_bytes, default=None)
        needs_more = is_first and len(lanes) * self._lane_bytes < past.step_bytes
        if lightest and (
            len(lanes) == MOST_LANES or (lightest.step_bytes < self._lane_bytes and not needs_more)
        ):
            return lightest
        lanes.append(Lane(past.volume if is_first else 0))
        return lanes[-1]
