"""This site's side of a copy to another. It only reads, and holds no snapshot between calls."""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.state.hiding_codes import why_mixed
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Conflict, CubelakeError, Forbidden, Incomplete, NotFound, Unavailable
from cubelake.gateway.reading.batches import A_MESSAGE_BYTE
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.replication.calls import (
    CHUNK_BYTES,
    FIELDS_AN_OFFER,
    Echo,
    Listed,
    ListSteps,
    Offer,
    Offered,
    ReadChunk,
    ReadMessages,
)
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.calls import Place
from cubelake.gateway.runs.selecting import Chosen
from cubelake.grib.grids import gridfields
from cubelake.model.arrays import Buffer
from cubelake.model.field import GridSpec, key_text
from cubelake.model.moments import Moment
from cubelake.model.run_names import simulation_name
from cubelake.model.slices import ROW, VOLUME, Address, rows_of, slices_at
from cubelake.node.calls import Read
from cubelake.query.completeness.gaps import LOST
from cubelake.runs import doubt
from cubelake.runs.record import RunName
from cubelake.security.tokens import is_member
from cubelake.transport import Reply
from cubelake.transport.server import Handlers

READY_WAIT = 30.0  # seconds after a copy's last call, until what was read for it is dropped


@dataclass
class Ready:
    messages: list[Buffer]
    ends: np.ndarray
    unsent: int  # bytes


class CopySource:
    def __init__(self, site: str, catalog: Replica, reader: FieldReader) -> None:
        self._site, self._catalog, self._reader = site, catalog, reader
        self._ready: dict[str, Ready] = {}  # by ticket
        self._lapses: dict[str, asyncio.TimerHandle] = {}  # by the copy's part of a ticket
        self.handlers: Handlers = {
            ListSteps: self._list,
            ReadMessages: self._read,
            ReadChunk: self._send,
            Echo: self._echo,
        }

    async def _list(self, call: ListSteps, body: memoryview) -> Listed:
        await self._catalog.current()
        return list_steps(self._catalog.view.narrowed(call.steps.projects), call)

    async def _read(self, call: ReadMessages, body: memoryview) -> list[int]:
        with self._catalog.pinned():
            view = await self._catalog.current()
            addresses = [self._address_of(view, place) for place in call.places]
            live = [at for at, address in enumerate(addresses) if address]
            if not live:
                return [0] * len(addresses)
            cells = view.grids[view.variable(call.places[0].variable).key["gridspec"]].size
            read = Read("messages", b"", grid_cells=cells, analyst=call.analyst)
            cost = 2 * cells * A_MESSAGE_BYTE
            fetched = await self._reader.read(
                read, slices_at([*filter(None, addresses)]), cost, bulk=True
            )
        if lost := fetched.insist(LOST).gaps:
            place = call.places[live[int(lost[0][1][0, ROW])]]
            raise Incomplete(
                f"{self._site} has lost {_key_of(view, place)}: ingest it again, or withdraw it"
            )
        messages: list[Buffer] = [b""] * len(addresses)
        for reply in fetched.replies:
            tiles = reply.value.tiles
            rows = rows_of(b"".join(tile.spans for tile in tiles)).tolist()
            lengths = np.frombuffer(b"".join(tile.lengths for tile in tiles), "<i8")
            for row, length, end in zip(rows, lengths, lengths.cumsum(), strict=True):
                messages[live[row]] = reply.body[end - length : end]
        sizes = list(map(len, messages))
        self._ready[call.ticket] = Ready(messages, np.cumsum(sizes), sum(sizes))
        self._keep(call.ticket)
        return sizes

    def _address_of(self, view: View, place: Place) -> Address | None:
        """None if the field has expired."""
        stream, at = view.stream(place.stream), place.sequence
        if not stream or at > stream.last or stream.is_hidden(place.variable, at):
            raise NotFound(f"a field was hidden at {self._site} during the copy")
        return stream.address(place.variable, at) if stream.expiry(at) else None

    async def _send(self, call: ReadChunk, body: memoryview) -> Reply[None]:
        if not (ready := self._ready.get(call.ticket)):
            raise Unavailable(f"{self._site} no longer has the fields ready")
        self._keep(call.ticket)
        start, stop, parts = call.start, call.start + CHUNK_BYTES, []
        first, last = ready.ends.searchsorted([start + 1, stop])
        for message, end in zip(ready.messages[first : last + 1], ready.ends[first:], strict=False):
            begins = end - len(message)
            parts.append(message[max(0, start - begins) : stop - begins])
        ready.unsent -= sum(map(len, parts))
        if ready.unsent <= 0:
            del self._ready[call.ticket]
        return Reply(None, parts)

    def _keep(self, ticket: str) -> None:
        """Fields may wait long for a narrow link, so any call of their copy keeps them."""
        copy = ticket.partition(" ")[0]
        if lapse := self._lapses.get(copy):
            lapse.cancel()
        self._lapses[copy] = asyncio.get_running_loop().call_later(READY_WAIT, self._drop, copy)

    def _drop(self, copy: str) -> None:
        del self._lapses[copy]
        self._ready = {t: own for t, own in self._ready.items() if not t.startswith(copy + " ")}

    async def _echo(self, call: Echo, body: memoryview) -> None:
        return None


def _key_of(view: View, place: Place) -> str:
    stream = view.stream(place.stream)
    assert stream
    return key_text(view.variable(place.variable).key_at(*stream.moment(place.sequence)))


def list_steps(view: View, call: ListSteps) -> Listed:
    listed = Listed(None, str(view.mark()))

    def refuse(error: CubelakeError) -> None:
        if not call.is_mirror:
            raise error
        listed.left_out = str(error)

    if due := view.may_yet_open():
        hidden = selecting.select(view.whole, call.steps)
        if any(one.stream.source in due for one in hidden):
            refuse(Unavailable(doubt.UNSETTLED))
    offers = (_first_offer(view, call, chosen, refuse) for chosen in _chosen(view, call))
    listed.offer = next(filter(None, offers), None)
    if call.is_mirror and not call.after:
        listed.grid_files = _grid_files(view, call)
    if call.is_mirror and not listed.offer:
        listed.released = _may_have_released(view, _entry_of(view, call.since))
    return listed


def _may_have_released(view: View, since: int) -> bool:
    """A step that has come and expired since counts too, as a copy of it may live elsewhere."""

    def has_released(stream: Stream) -> bool:
        later = stream.hidings[stream.count_hidings_by(since) :]
        return any(hiding.kind == "released" for hiding in later)

    def has_lost_new_steps(stream: Stream) -> bool:
        last = stream.last_at(since)  # It is too high if no earlier step is kept.
        new = np.arange(last, stream.last) + 1
        return last < stream.first_kept or not stream.are_live(new).all()

    return since < 0 or any(
        has_released(stream) or (stream.expired_at > since and has_lost_new_steps(stream))
        for stream in view.streams_changed_since(since)
    )


def _grid_files(view: View, call: ListSteps) -> list[tuple[GridSpec, str]]:
    """A file may come, or be replaced, long after the fields that it places."""
    entry, files = _entry_of(view, call.since), set[tuple[str, str]]()
    streams = ((grid, view.stream(gridfields.stream_of(grid))) for grid in view.grids)
    changed = {grid for grid, stream in streams if stream and stream.changed > entry}
    for one in selecting.select(view, call.steps) if changed else ():
        if len(one.readable) and _may_copy(view, call, one):
            numbers = one.variables or one.stream.schema.variables.tolist()
            grids = changed.intersection(view.variable(n).key["gridspec"] for n in numbers)
            files.update((grid, view.project_by_name(one.stream.source)) for grid in grids)
    return [
        (view.grids[grid], project)
        for grid, project in sorted(files)
        if _is_used(view, gridfields.stream_of(grid), project)
    ]


def _entry_of(view: View, since: str | None) -> int:
    """A mark from a history that the site has lost passes over nothing."""
    mark = since and Mark.parse(since)
    return mark.entry if mark and view.has_passed(mark) else -1


def _first_offer(
    view: View, call: ListSteps, chosen: list[Chosen], refuse: Callable[[CubelakeError], None]
) -> Offer | None:
    by_simulation = defaultdict(list)
    for one in chosen:
        for own in _readable_after(one, call.after):
            if _may_copy(view, call, own):
                by_simulation[own.stream.source].append(own)
            else:  # It is published, or the view would not have it.
                refuse(Forbidden(f"only the writers of its project may copy {own.stream.source!r}"))
    left = sum(_count(one) for own in by_simulation.values() for one in own)
    for name, groups in sorted(by_simulation.items()):
        is_unread = any(one.stream.name in view.unread for one in groups)
        if is_unread or doubt.is_stand_in(view.project_by_name(name)):
            refuse(Unavailable(f"the project or the keys of {name!r} are not settled yet"))
        elif groups := _without_mixed_steps(view, groups, refuse):
            return _offer_of(view, groups, left, chosen)
    return None


def _chosen(view: View, call: ListSteps) -> Iterable[list[Chosen]]:
    """Only the first offer of a mirror's pass counts all simulations, since there may be many."""
    if call.reinstated:
        return [[*map(selecting.reinstated, selecting.select(view, call.steps))]]
    if not call.is_mirror:
        return [selecting.select(view, call.steps)]
    in_turn = _not_passed(view, call)
    return in_turn if call.after else [[one for own in in_turn for one in own]]


def _not_passed(view: View, call: ListSteps) -> Iterator[list[Chosen]]:
    entry, first = _entry_of(view, call.since), call.after[0] if call.after else ""
    if entry >= 0 and not (call.again or view.streams_changed_since(entry)):
        return

    def is_wanted(stream: Stream) -> bool:
        has_news = stream.changed > entry or not call.again.keys().isdisjoint(stream.default_names)
        return has_news and stream.source >= first

    for own in selecting.select_in_turn(view, call.steps, is_wanted):
        # The old steps of another project's run may only now have been published.
        yield [_news(c, entry, call.again) if _may_copy(view, call, c) else c for c in own]


def _news(one: Chosen, entry: int, again: dict[str, Moment]) -> Chosen:
    stream, news = one.stream, selecting.shown_since(one, entry)
    if not (firsts := [again[name] for name in stream.default_names if name in again]):
        return news
    later = one.steps[one.steps >= stream.first_from(min(firsts))]
    return one._replace(steps=np.union1d(news.steps, later))


def _may_copy(view: View, call: ListSteps, one: Chosen) -> bool:
    return is_member(call.steps.projects, view.project_by_name(one.stream.source))


def _offer_of(view: View, groups: list[Chosen], left: int, chosen: list[Chosen]) -> Offer:
    project = view.project_by_name(name := groups[0].stream.source)
    until = _end_of_offer(groups)
    numbers = sorted({number for one in groups for number in one.variables or ()})
    variables = {number: view.variable(number) for number in numbers}
    grids = {one.key["gridspec"]: view.grids[one.key["gridspec"]] for one in variables.values()}
    sizes = [one.stream.live_bytes // max(1, one.stream.live_fields) for one in groups]
    runs = {RunName(simulation_name(one), project) for one in variables.values()}
    return Offer(
        name,
        project,
        [steps for one in groups for steps in _offered(one, until)],
        until,
        left,
        max(1, *sizes, *(2 * grid.size for grid in grids.values())),
        any(_begins_sealed(view, one) for one in groups),
        variables,
        {number: view.cadence(number) for number in numbers},
        grids,
        [file for file in map(gridfields.stream_of, grids) if _is_used(view, file, project)],
        selecting.count(view, chosen),
        [replace(view.record(run), withdrawals={}, orders={}) for run in sorted(runs)],
        rivals=view.rivals_of({run.name for run in runs}),
    )


def _without_mixed_steps(
    view: View, groups: list[Chosen], refuse: Callable[[CubelakeError], None]
) -> list[Chosen]:
    """The other site would serve copies of left-over fields as part of a whole step."""
    mixed = []
    for one in (one for one in groups if one.stream.leftovers):
        for number in sorted(one.variables or ()):
            for leftover, steps in one.stream.left_over(number, None):
                if len(chosen := steps[np.isin(steps, one.steps)]):
                    key = _key_of(view, Place(one.stream.name, int(chosen[0]), number))
                    reason = why_mixed(leftover.attempt.number)
                    refuse(Conflict(f"{key} cannot be copied, since {reason}"))
                    mixed.append(one.stream.moments(chosen).sortable())
    if not mixed:
        return groups
    times = np.concatenate(mixed)
    rest = (one.steps[~np.isin(one.stream.moments(one.steps).sortable(), times)] for one in groups)
    return [one._replace(steps=own) for one, own in zip(groups, rest, strict=True) if len(own)]


def _readable_after(one: Chosen, after: tuple[str, Moment] | None) -> list[Chosen]:
    stream, steps = one.stream, one.steps
    if after and stream.source <= after[0]:
        is_later = stream.moments(steps).sortable() > complex(*after[1])
        steps = steps[is_later & (stream.source == after[0])]
    groups = stream.alike(sorted(one.variables or stream.schema.variables.tolist()))
    found = (Chosen(stream, frozenset(own), stream.readable(own[0], steps)) for own in groups)
    return [own for own in found if len(own.steps)]


def _begins_sealed(view: View, one: Chosen) -> bool:
    address = one.stream.address(one.sample or 0, int(one.steps[0]))
    return bool(address and view.are_sealed(np.array([address[VOLUME]]))[0])


def _count(one: Chosen) -> int:
    return len(one.steps) * len(one.variables or ())


def _end_of_offer(groups: list[Chosen]) -> Moment | None:
    times = np.concatenate([one.stream.moments(one.steps).sortable() for one in groups])
    fields = np.concatenate([np.full(len(one.steps), len(one.variables or ())) for one in groups])
    order = np.argsort(times)
    place = fields[order].cumsum().searchsorted(FIELDS_AN_OFFER)
    if place >= len(order):
        return None
    return int(times[order[place]].real), int(times[order[place]].imag)


def _offered(one: Chosen, until: Moment | None) -> Iterator[Offered]:
    stream, variables, steps = one.stream, sorted(one.variables or ()), one.steps
    if until:
        steps = steps[stream.moments(steps).sortable() <= complex(*until)]
    for origin, own, numbers in stream.versions_of(one.sample, steps):
        moments = stream.moments(own).pack()
        yield Offered(stream.name, variables, own.tolist(), moments, origin, numbers.tolist())


def _is_used(view: View, grid_file: str, project: str) -> bool:
    """Whether the site has that file, and places the project's fields by it."""
    if not (stream := view.stream(grid_file)):
        return False
    accepting = view.projects_accepting(gridfields.version_name(grid_file, stream.ends[1]))
    return not project or accepting is None or project in accepting
