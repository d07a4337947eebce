"""Makes a saved correction last as long as the fields that it hid, at whatever site.

A takeover that gives no expiry counts as a correction here.
Those may have been extended or copied while it was being saved, so each site is asked afterwards.
Until all have answered, the catalog keeps the correction: see catalog/rules/commits.py.
An extension that comes later still finds the correction: see `Amender.extend`.
"""

import math
from collections.abc import Collection, Iterator
from typing import NamedTuple

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import Commit, ConfirmCorrection, Correction, Lengthen
from cubelake.catalog.state.hiding_codes import SUPERSEDED, Hiding, sequences_in
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.view import View
from cubelake.gateway.federation.routes import Asker
from cubelake.gateway.runs.answering import has_run, known_writers
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions.table import lengthenings
from cubelake.membership.gateways import Gateways
from cubelake.model.arrays import Ints
from cubelake.model.field import Variable
from cubelake.model.moments import Moments
from cubelake.model.run_names import simulation_name
from cubelake.scheduling.tasks import answers_from
from cubelake.transport import Call
from cubelake.transport.server import Handlers

REPLACED, BY_ATTEMPT = "replaced by a correction", "replaced by attempt"


class Keys(NamedTuple):
    project: str
    variables: list[Variable]
    moments: bytes


class MatchExpiries(Call[list[list[float]]]):
    """Asks until when the site keeps the corrected fields of each moment, or 0 if it has none.

    It is infinity for held fields, even released ones, since it has yet to hear of an extension.
    Its part of those steps is to last until `expires`, so that no step expires by halves.
    """

    keys: list[Keys]
    expires: float
    of_attempts: bool = False  # as in Correction


class Outlaster:
    def __init__(self, catalog: Replica, asker: Asker) -> None:
        self._catalog, self._asker = catalog, asker
        self.handlers: Handlers = {MatchExpiries: self._match}

    async def outlast(
        self, keys: list[Keys], expires: float, others: list[str], *, of_attempts: bool = False
    ) -> tuple[list[str], bool]:
        """Lengthens this site's steps with these keys. Returns the sites that did not answer.

        It also returns whether any old field is held. `expires` is what the writer asked for, or 0.
        """
        told, silent = await self._ask(MatchExpiries(keys, 0.0, of_attempts), others)
        view, records, corrected = self._catalog.view, [], []
        is_held = any(math.inf in own for one in told for own in one)
        for place, own in enumerate(keys):
            moments, latest = Moments.unpack(own.moments), np.max([one[place] for one in told], 0)
            if latest.any():
                corrected.append(own._replace(moments=moments[latest > 0].pack()))
            latest[np.isinf(latest)] = 0.0
            for number, stream in _streams_with(view, own):
                steps = stream.unfreed(number, stream.steps_at(moments))
                records += _lengthenings(stream, steps, latest[_places(stream, steps, moments)])
        await self._propose(records)
        if expires and corrected:  # Only now is it known which steps had a field corrected.
            silent += (await self._ask(MatchExpiries(corrected, expires), others))[1]
        return silent, is_held

    async def _ask(
        self, call: MatchExpiries, others: list[str]
    ) -> tuple[list[list[list[float]]], list[str]]:
        """Returns the answers of this site and the others, and the sites that gave none."""
        answers = await answers_from(others, lambda site: self._asker.ask(site, call))
        told = [await self._match(call, memoryview(b"")), *answers.values()]
        return told, [site for site in others if site not in answers]

    async def _match(self, call: MatchExpiries, body: memoryview) -> list[list[float]]:
        view, found, records = await self._catalog.sync(), [], []
        for keys in call.keys:
            moments = Moments.unpack(keys.moments)
            latest = np.zeros(len(moments))
            for number, stream in _streams_with(view, keys):
                if len(steps := _corrected(stream, number, moments, call.of_attempts)):
                    places = _places(stream, steps, moments)
                    until = np.where(stream.are_held(steps), math.inf, stream.expiries_of(steps))
                    latest[places] = np.maximum(latest[places], until)
                if view.holds:
                    steps = _released(view, stream, number, stream.steps_at(moments))
                    latest[_places(stream, steps, moments)] = math.inf
            found.append(latest.tolist())
            for source in _sources(view, keys) if call.expires else ():
                records += _for_whole_steps(view, source, moments, call.expires)
        await self._propose(records)
        return found

    async def _propose(self, records: list[Lengthen]) -> None:
        if unique := {(one.stream, one.first, one.last, one.expires): one for one in records}:
            await self._catalog.propose(Commit([], list(unique.values()), {}))


class Confirmer:
    """Finishes the corrections whose uploads could not, as after a cut or a crash."""

    def __init__(
        self, catalog: Replica, gateways: Gateways, asker: Asker, spreader: Spreader
    ) -> None:
        self._catalog, self._gateways, self._asker = catalog, gateways, asker
        self._spreader, self._outlaster = spreader, Outlaster(catalog, asker)
        self._waiting: set[int] = set()  # at its last look. Newer ones are left to their uploads.
        self._asked: dict[int, set[str]] = {}  # the lake's other sites, if only removed ones remain

    async def confirm_corrections(self) -> None:
        view = self._catalog.view
        if self._catalog.ready and self._gateways.leads() and view.maintenance.stage == "over":
            due = [one for name, one in view.corrections.items() if name in self._waiting]
            self._waiting, silent = set(view.corrections), set[str]()
            for correction in due:
                is_in_vain = self._asked.get(correction.id) == set(self._asker.others)
                if silent.isdisjoint(correction.sites) and not is_in_vain:
                    silent |= await self._confirm(correction)

    async def _confirm(self, correction: Correction) -> set[str]:
        """Returns the sites that it must still wait for."""
        view, others = self._catalog.view, self._asker.others
        keys = [*_keys_in(view, correction)]
        runs = runs_of(keys)
        asked = {*known_writers(view, runs, others), *correction.sites}.intersection(others)
        records = sorted({run.of_record for run in runs})
        silent = asked.intersection(await self._spreader.spread(records) if records else ())
        if silent:
            return silent
        unheard, is_held = await self._outlaster.outlast(
            keys, correction.expires, sorted(asked), of_attempts=correction.of_attempts
        )
        if unheard or is_held:
            return set(unheard)
        if removed_writers(view, runs, others):
            self._asked[correction.id] = set(others)
        else:
            await self._catalog.propose(ConfirmCorrection(correction.id))
            self._asked.pop(correction.id, None)
        return set()


def removed_writers(view: View, runs: Collection[Run], others: Collection[str]) -> list[str]:
    """Returns the sites that had steps of the runs and have left the config. They may return."""
    sites = {site for _, site in view.writers}
    sites.update(*(view.record(run.of_record).sites for run in runs))
    return known_writers(view, runs, sites - {view.site, *others})


def awaits_removed_site(view: View, correction: Correction, others: Collection[str]) -> bool:
    return bool(removed_writers(view, runs_of([*_keys_in(view, correction)]), others))


def runs_of(keys: list[Keys]) -> set[Run]:
    return {Run(simulation_name(v), None, one.project) for one in keys for v in one.variables}


def _keys_in(view: View, correction: Correction) -> Iterator[Keys]:
    """Leaves out the fields that have gone, as after a withdrawal with `free`."""
    for one in correction.fields:
        stream, steps = view.stream(one.stream), sequences_in(one.steps)
        if stream and len(steps := steps[stream.are_live(steps)]):
            yield _keys_of(view, stream, sorted(one.variables or ()), steps)


def released_while_held(view: View, extension: Lengthen) -> list[Keys]:
    """Returns the keys of those of its fields that other sites now keep in this one's place."""
    if not ((stream := view.stream(extension.stream)) and view.holds):
        return []
    steps = np.arange(extension.first, min(extension.last, stream.last) + 1)
    return [
        _keys_of(view, stream, alike, own)
        for alike in stream.alike(stream.schema.variables.tolist())
        if len(own := _released(view, stream, alike[0], steps))
    ]


def _released(view: View, stream: Stream, variable: int, steps: Ints) -> Ints:
    """Returns the steps whose field of the variable was released during a hold that still lasts."""
    steps = stream.in_state(SUPERSEDED, variable, steps)
    hidings, places = stream.hidings_of(variable, steps)

    def last_held(hiding: Hiding) -> int:
        entries = [one.entry for one in view.holds.values() if one.entry < hiding.entry]
        return stream.last_at(max(entries)) if entries and hiding.kind == "released" else 0

    return steps[steps <= np.array([*map(last_held, hidings)], int)[places]]


def _keys_of(view: View, stream: Stream, numbers: list[int], steps: Ints) -> Keys:
    project = view.project_by_name(stream.name)
    return Keys(project, [*map(view.variable, numbers)], stream.moments(steps).pack())


def _streams_with(view: View, keys: Keys) -> Iterator[tuple[int, Stream]]:
    """Yields each variable's number here, with each stream that may have its keys."""
    ends = Moments.unpack(keys.moments).ends()
    for variable in keys.variables:
        number = view.numbers.get(variable.identity)
        if number is not None and has_run(view, Run(simulation_name(variable), None, keys.project)):
            for stream in view.streams_of(number).reaching(*ends, 0):
                yield number, stream


def _corrected(stream: Stream, variable: int, moments: Moments, of_attempts: bool) -> Ints:
    """Returns the live steps in which a correction took the variable's field out of answers."""
    steps = stream.in_state(SUPERSEDED, variable, stream.steps_at(moments))
    hidings, places = stream.hidings_of(variable, steps := steps[stream.are_live(steps)])
    reasons = (REPLACED, BY_ATTEMPT) if of_attempts else (REPLACED,)
    are_meant = [one.reason.startswith(reasons) and not one.again for one in hidings]
    return steps[np.array(are_meant, bool)[places]]


def _sources(view: View, keys: Keys) -> list[str]:
    """Returns the names under which the site has the keys' runs."""
    names = {simulation_name(variable) for variable in keys.variables}
    own = (name for name in names if has_run(view, Run(name, None, keys.project)))
    return sorted({one for name in own for one in view.streams_by_default_name(name).sources})


def _for_whole_steps(view: View, source: str, moments: Moments, expires: float) -> list[Lengthen]:
    records = []
    for stream in view.streams_in(source).reaching(*moments.ends(), HIDDEN):
        steps = stream.readable(None, stream.steps_at(moments))
        records += _lengthenings(stream, steps, np.full(len(steps), expires))
    return records


def _lengthenings(stream: Stream, steps: Ints, expiries: np.ndarray) -> list[Lengthen]:
    short = stream.expiries_of(steps) < expiries
    places = ((stream.name, step) for step in steps[short].tolist())
    return lengthenings(zip(places, expiries[short].tolist(), strict=True))


def _places(stream: Stream, steps: Ints, moments: Moments) -> Ints:
    return np.searchsorted(moments.sortable(), stream.moments(steps).sortable())
