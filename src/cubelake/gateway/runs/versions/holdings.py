"""This site's versions of some fields, as other sites are told of them."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Iterable, Iterator

import numpy as np

from cubelake.catalog.eras import Mark
from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Correction, Release
from cubelake.catalog.runs.apply_orders import record_for
from cubelake.catalog.runs.overtaking import apart_from
from cubelake.catalog.state.hiding_codes import KINDS, Hiding, ranges_of, sequences_in
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Forbidden, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs import selecting
from cubelake.gateway.runs.answering import has_run
from cubelake.gateway.runs.calls import Place, Run
from cubelake.gateway.runs.checksums import CompareLost, compare_lost
from cubelake.gateway.runs.correction_expiry import awaits_removed_site
from cubelake.gateway.runs.selecting import Chosen
from cubelake.gateway.runs.versions.calls import (
    DigestFields,
    FindHoldings,
    Holding,
    Holdings,
    Keys,
    LogMove,
    SelectHoldings,
)
from cubelake.gateway.runs.versions.whole_steps import readable_twins
from cubelake.geometry import needs_coordinates
from cubelake.model.arrays import Ints, distinct, without
from cubelake.model.field import GRID_FILE_KEY
from cubelake.model.moments import Moments, ends_of
from cubelake.model.run_names import simulation_name
from cubelake.model.slices import Address
from cubelake.runs.orders import Fields, OrderName
from cubelake.runs.record import FieldSelection, RunName
from cubelake.transport.server import Handlers


class HoldingsServer:
    def __init__(
        self,
        catalog: Replica,
        reader: FieldReader,
        site: str,
        extend_mirrored: Callable[[], Awaitable[None]] | None = None,
        others: Callable[[], Collection[str]] = tuple,
    ) -> None:
        self._catalog, self._reader, self._here = catalog, reader, site
        self._extend_mirrored, self._others = extend_mirrored, others
        self.handlers: Handlers = {
            SelectHoldings: self._select,
            FindHoldings: self._find,
            DigestFields: self._digest,
            CompareLost: self._compare_lost,
            LogMove: self._log,
        }

    async def _select(self, call: SelectHoldings, body: memoryview) -> Holdings:
        view = await self._catalog.sync()
        found = selected(view.narrowed(call.steps.projects), self._here, call)
        found.corrections = [*view.corrections.values(), *_held_among(view, found.holdings)]
        return found

    async def _find(self, call: FindHoldings, body: memoryview) -> Holdings:
        return with_keys(await self._catalog.sync(), self._here, call)

    async def _digest(self, call: DigestFields, body: memoryview) -> list[bytes | None]:
        with self._catalog.pinned():
            view = await self._catalog.current()
            addresses = [_live_address(view, place) for place in call.places]
            found = iter(await self._reader.digests([*filter(None, addresses)], verify=call.verify))
        return [next(found) if address else None for address in addresses]

    async def _compare_lost(self, call: CompareLost, body: memoryview) -> list[tuple[Place, bool]]:
        with self._catalog.pinned():
            view, digests = await self._catalog.current(), dict(call.digests)
            lost = {
                place: Saved(stream, place.sequence, address)
                for place in digests
                if (stream := view.stream(place.stream))
                and (address := stream.address(place.variable, place.sequence))
            }
            sent = {one.address: digests[place] for place, one in lost.items()}
            known = await compare_lost(self._reader, [*lost.values()], sent)
        return [(place, known[one.address]) for place, one in lost.items() if one.address in known]

    async def _log(self, call: LogMove, body: memoryview) -> bool:
        """A release is turned down if its steps last longer than their keepers were told."""
        if self._extend_mirrored and isinstance(call.record, Release):
            await self._extend_mirrored()
            _refuse_unconfirmed(self._catalog.view, call.record, self._others())
        return bool(await self._catalog.propose(call.record))


def _held_among(view: View, holdings: list[Holding]) -> Iterator[Correction]:
    """Held steps have yet to learn their whole expiry, just as an unconfirmed correction has."""
    for name in sorted({one.stream for one in holdings}):
        if (stream := view.stream(name)) and stream.held:
            yield Correction(0, (FieldSelection(name, stream.held, None),), (), 0.0)


def _refuse_unconfirmed(view: View, release: Release, others: Collection[str]) -> None:
    for correction in view.corrections.values():
        if awaits_removed_site(view, correction, others):
            continue  # That site may never return.
        for one, other in itertools.product(correction.fields, release.fields):
            if (
                one.stream == other.stream
                and np.isin(sequences_in(one.steps), sequences_in(other.steps)).any()
            ):
                raise Unavailable(
                    "nothing was released, since a moved field or a correction among those fields"
                    " must first hear from every site how long it is to last: try again later"
                )


def selected(view: View, site: str, call: SelectHoldings) -> Holdings:
    chosen = selecting.select(view, call.steps, hidden=True)
    if selecting.is_foreign(view, chosen, call.steps.projects):
        raise Forbidden("only the writers of its project may change a simulation")
    if not view.has_passed(mark := Mark.parse(call.mark) if call.mark else view.mark()):
        raise Conflict(f"{site} has no such snapshot")
    chosen = selecting.saved_by(chosen, mark)
    holdings = _describe(view, site, chosen, mark)
    numbers = sorted({number for one in holdings for number in one.variables.values()})
    stated = [own for own in map(view.variable, numbers) if own.cell_methods is not None]
    found = Holdings(str(view.mark()), holdings, [], selecting.run_keys(view, chosen), stated)
    found.rivals = view.rivals_of({one.run.name for one in holdings})
    placed = {name for name, grid in view.grids.items() if needs_coordinates(grid)}
    grids = {
        (one.run.name, view.variable(number).key["gridspec"])
        for one in (holdings if placed else ())
        for number in one.variables.values()
    }
    found.grids = [(run, view.grids[name]) for run, name in sorted(grids) if name in placed]
    return found


def with_keys(view: View, site: str, call: FindHoldings) -> Holdings:
    since = Mark.parse(mark) if (mark := call.marks.get(site)) else view.mark()
    holdings = _describe(view, site, _chosen_by(view, call.keys), since)
    runs = sorted({record_for(*run) for run, _, _ in call.keys})
    seen = [(run, view.record(run).seen) for run in runs]
    return Holdings(str(view.mark()), holdings, seen, twins=[*readable_twins(view, call)])


def _chosen_by(view: View, keys: list[Keys]) -> list[Chosen]:
    """Each field is chosen once, however many of the keys name it."""
    codes, asked = view.variable_codes(), defaultdict[str, list[Chosen]](list)
    for (name, project), variables, packed in keys:
        if view.project_by_keys(name) is None or has_run(view, Run(name, None, project)):
            for stream in view.streams_of_run(name).reaching(*ends_of(packed), 0):
                if len(steps := stream.steps_at(Moments.unpack(packed))):
                    numbers = frozenset(codes.among(stream, variables))
                    asked[stream.name].append(Chosen(stream, numbers, steps))
    chosen = []
    for own in asked.values():
        stream, groups = own[0].stream, defaultdict(list)
        for number in sorted(frozenset[int]().union(*(one.variables or () for one in own))):
            groups[*(at for at, one in enumerate(own) if number in (one.variables or ()))].append(
                number
            )
        for places, alike in groups.items():
            steps = distinct(np.concatenate([own[at].steps for at in places]))
            chosen += selecting.held_in(stream, alike, steps)
    return chosen


def _describe(view: View, site: str, chosen: list[Chosen], since: Mark) -> list[Holding]:
    codes, holdings = view.variable_codes(), []
    for run, stream, numbers, held, ordered in _by_orders(view, _by_run(view, chosen), since):
        variables = {codes[number]: number for number in numbers}
        for hiding, is_repeated, alike in _by_state(stream, numbers[0], held, since):
            holdings += [
                Holding(
                    site,
                    run,
                    stream.source,
                    stream.name,
                    stream.axes,
                    Fields.of(origin, variables, stream.moments(steps), logged),
                    variables,
                    ranges_of(steps),
                    stream.expiries_of(steps[stream.are_live(steps)]).tolist(),
                    stream.live_bytes // max(1, stream.live_fields),
                    "shown" if not hiding or hiding.kind == "reinstated" else hiding.kind,
                    (hiding.order or OrderName(0, hiding.at, "")) if hiding else None,
                    is_recent=ordered or bool(hiding and hiding.entry > since.entry),
                    is_grid_file=GRID_FILE_KEY in view.variable(numbers[0]).key,
                    is_repeated=is_repeated,
                    was_withdrawn=bool(hiding and hiding.kind == "superseded" and hiding.again),
                )
                for origin, steps, logged in stream.versions_of(numbers[0], alike)
            ]
    return holdings


def _by_run(
    view: View, chosen: Iterable[Chosen]
) -> Iterator[tuple[RunName, Stream, list[int], Ints]]:
    """Yields variables of one run that are alike, and the chosen steps that have them."""
    for stream, variables, steps in chosen:
        project, by_name = view.project_by_name(stream.name), defaultdict(list)
        for number in sorted(variables or stream.schema.variables.tolist()):
            variable = view.variable(number)
            is_grid = GRID_FILE_KEY in variable.key
            by_name[stream.source if is_grid else simulation_name(variable)].append(number)
        for name, numbers in by_name.items():
            for alike in stream.alike(numbers):
                yield RunName(name, project), stream, alike, stream.steps_of(alike[0], steps)


def _by_orders(
    view: View, groups: Iterable[tuple[RunName, Stream, list[int], Ints]], since: Mark
) -> Iterator[tuple[RunName, Stream, list[int], Ints, bool]]:
    """Parts the groups by whether an order since the mark has asked for the state they are in."""
    ordered = functools.cache(view.ordered_since)
    for run, stream, numbers, steps in groups:
        shown, rest = stream.unhidden(numbers[0], steps), list[FieldSelection]()
        for kind, own in ("reinstated", shown), ("withdrawn", without(steps, shown)):
            some = [FieldSelection(stream.name, ranges_of(own), frozenset(numbers))]
            rest += apart_from(some * bool(len(own)), ordered(record_for(*run), since.entry, kind))
        whole = FieldSelection(stream.name, ranges_of(steps), frozenset(numbers))
        for one in *rest, *apart_from([whole], rest):
            yield run, stream, sorted(one.variables or ()), sequences_in(one.steps), one not in rest


def _by_state(
    stream: Stream, variable: int, steps: Ints, since: Mark
) -> Iterator[tuple[Hiding | None, bool, Ints]]:
    """Groups the fields by their last hiding, whether they were repeated since, and expiry."""
    repeated = np.isin(steps, stream.repeats.steps_since(since.entry, variable))
    numbers = stream.codes_at(variable, steps) // KINDS
    groups = 4 * numbers + 2 * repeated + stream.are_live(steps)
    for group in np.unique(groups).tolist():
        hiding = stream.hidings[group // 4 - 1] if group > 3 else None
        yield hiding, bool(group & 2), steps[groups == group]


def _live_address(view: View, place: Place) -> Address | None:
    stream = view.stream(place.stream)
    if stream and place.sequence <= stream.last and stream.expiry(place.sequence):
        return stream.address(place.variable, place.sequence)
    return None
