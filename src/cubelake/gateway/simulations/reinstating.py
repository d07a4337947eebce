"""Which version of a key a reinstatement brings back, where several sites have had that key.

A version that can still be read stays the only one. Otherwise the one that was withdrawn last comes
back, at every site that has those bytes, unless the key was saved again and that has expired since.
Each site applies this rule to its own fields.

A site that is not reinstating offers no version, but one that it saved since still keeps the older
one out. That matters only behind a cut, since an upload otherwise supersedes the older one itself.

A lost version is taken for the best sound one, unless its step's checksum shows other bytes, or it
was saved after that one's withdrawal and could not be compared with it.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import OPEN
from cubelake.catalog.simulations.numbering import numbers_of
from cubelake.catalog.state.spans import SUPERSEDED
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.veils import KINDS, SHOWN, sequences_in
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.flow.tasks import answers_from
from cubelake.gateway.other_sites.asking import Asker
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.simulations.answering import has_run
from cubelake.gateway.simulations.calls import Place, Run
from cubelake.gateway.simulations.lost_fields import LOST, are_same
from cubelake.gateway.simulations.selecting import selections_of
from cubelake.gateway.simulations.spreading import relay
from cubelake.grib.naming.streams import simulation_name
from cubelake.model.arrays import Ints, without
from cubelake.model.field import Variable
from cubelake.model.moments import Moment, Moments
from cubelake.simulations.record import FieldSelection
from cubelake.transport import Call
from cubelake.transport.server import Handlers

READABLE = math.inf
Found = tuple[Moment, float, str, bytes, Place]  # as in Version


class Keys(NamedTuple):
    project: str
    variables: list[Variable]
    moments: bytes


class Version(NamedTuple):
    key: tuple[int, int, Moment]  # which of the call's Keys, which of its variables, and when
    withdrawn_at: float  # or READABLE. For an expired version, when it was saved
    site: str
    digest: bytes  # or LOST. Empty if it has expired
    place: Place
    in_doubt: bool  # Just one of the two sites knows the project, so their records differ.


class FindVersions(Call[list[Version]]):
    """Asks for the site's fields with these keys, unless they are superseded."""

    keys: list[Keys]
    as_saved: bool = False  # whether withdrawn ones give when they were saved

    def needs_format(self) -> int:
        return 4 if self.as_saved else 3


class VersionChooser:
    def __init__(self, catalog: Replica, asker: Asker, reader: FieldReader, site: str) -> None:
        self._catalog, self._asker, self._reader, self._here = catalog, asker, reader, site
        self.handlers: Handlers = {FindVersions: self._find_versions}

    async def unrivalled(
        self, fields: list[FieldSelection], sites: list[str]
    ) -> list[FieldSelection]:
        """Returns those of this site's withdrawn fields that may come back.

        `sites` are reinstating too, and must answer.
        """
        view = self._catalog.view
        call = FindVersions([_keys_of(view, one) for one in fields])
        work = sum(len(sequences_in(one.steps)) * len(one.variables or ()) for one in fields) / 1e4
        asked = self._asker.others if fields else []
        apart = [site for site in asked if site not in sites] if self._catalog.format >= 4 else []
        calls = {
            site: FindVersions(call.keys, site in apart and self._asker.reads(site, 4))
            for site in asked
        }
        answers = await answers_from(asked, lambda site: self._versions_at(site, calls[site], work))
        if silent := [site for site in asked if site in sites and site not in answers]:
            raise Unavailable(f"{self._here} cannot compare its fields with {', '.join(silent)}")
        theirs = [
            one
            for site, versions in answers.items()
            for one in versions
            if site in sites or calls[site].as_saved or one.withdrawn_at == READABLE
        ]
        if not theirs:
            return fields
        own = await self._asker.ask(self._here, call, work)
        if self._catalog.format >= 4:  # A successor at this site has superseded what it outdates.
            own = [one for one in own if one.digest]
        versions = await self._with_lost_digests(sorted(own + theirs))
        winners = {one.key: one for one in versions}
        own = [one for one in versions if one.site == self._here]
        meant = (one for one in own if one.place.stream == fields[one.key[0]].stream)
        return [*selections_of(one.place for one in meant if _is_like(one, winners[one.key]))]

    async def _with_lost_digests(self, versions: list[Version]) -> list[Version]:
        """Gives each lost version the digest of its key's best other one, unless they differ."""
        lost = [one for one in versions if _is_lost(one)]
        best = {one.key: one.digest for one in versions if not _is_lost(one)}
        taken = {one: best[one.key] for one in lost if best.get(one.key)}
        for site in sorted({one.site for one in taken}):
            there = {one.place: digest for one, digest in taken.items() if one.site == site}
            known = await are_same(self._asker, site, there)
            for one in lost:
                if one.site == site and known.get(one.place) is False:
                    del taken[one]
        return [one._replace(digest=taken[one]) if one in taken else one for one in versions]

    async def _versions_at(self, site: str, call: FindVersions, work: float) -> list[Version]:
        """A version counts only once both sites have the same records, which may hide it."""
        if not await self._asker.ask(site, call, work):
            return []
        runs = {_run_of(one, keys).of_record for keys in call.keys for one in keys.variables}
        for source, target in (site, self._here), (self._here, site):
            await relay(self._asker.ask, sorted(runs), source, target)
        versions = await self._asker.ask(site, call, work)
        if any(one.in_doubt for one in versions):
            raise Unavailable("attempts are compared once both sites know the run's project")
        return versions

    async def _find_versions(self, call: FindVersions, body: memoryview) -> list[Version]:
        versions = []
        with self._catalog.pinned():
            view = await self._catalog.current()
            await self._catalog.require_format(3, "reinstating")
            for which, keys in enumerate(call.keys):
                for at, number, stream in streams_with(view, keys, SUPERSEDED):
                    moments = Moments.unpack(keys.moments)
                    found = await self._versions_in(stream, number, moments)
                    found = _as_saved(view, stream, found) if call.as_saved else found
                    lost = [place.sequence for *_, digest, place in found if digest == LOST]
                    gone = _gone_from(view, stream, number, moments, lost, call.as_saved)
                    found += [
                        (stream.moment(n), when, self._here, b"", Place(stream.name, n, number))
                        for n, when in _saved_at(view, stream, gone).items()
                    ]
                    differs = (view.owner_by_name(stream.name) or OPEN).project != keys.project
                    versions += [Version((which, at, one[0]), *one[1:], differs) for one in found]
        return versions

    async def _versions_in(self, stream: Stream, variable: int, moments: Moments) -> list[Found]:
        steps = stream.without_withdrawals().readable(variable, stream.steps_at(moments))
        times = [
            READABLE if code % KINDS == SHOWN else stream.hidings[code // KINDS - 1].at
            for code in stream.veil_codes(variable, steps).tolist()
        ]
        addresses = (stream.address(variable, step) for step in steps.tolist())
        digests = await self._reader.digests(list(filter(None, addresses)))
        return [
            (
                stream.moment(step),
                at,
                self._here,
                digest or LOST,
                Place(stream.name, step, variable),
            )
            for step, at, digest in zip(steps.tolist(), times, digests, strict=True)
        ]


def _gone_from(
    view: View, stream: Stream, variable: int, moments: Moments, lost: list[int], apart: bool
) -> Ints:
    """Returns the steps whose field has expired, or is lost and was never compared.

    At a site that is `apart` from the reinstatement, neither counts if it was compared.
    """
    steps = stream.steps_of(variable, stream.steps_at(moments))
    expired = ~stream.are_live(steps)
    gone = expired | np.isin(steps, lost)
    steps, expired = steps[gone], expired[gone]
    unchecked = [view.format < 4 or stream.unchecked_by(n) is not None for n in steps.tolist()]
    return steps[np.array(unchecked, bool) | (expired & (not apart))]


def _saved_at(view: View, stream: Stream, steps: Ints) -> dict[int, float]:
    """Returns when each step was saved. A copy is no new version.

    A step that has lost its stamp counts as saved as late as it can have been, if it may be the
    successor of a withdrawn field. Any other has superseded those, and counts as early.
    """
    steps, simulation = without(steps, sequences_in(stream.copied)), view.simulation(stream.source)
    if not (len(steps) and simulation):
        return {}
    stamps, numbers = view.stamps(stream.source), numbers_of(simulation, stream.name, steps)
    found = {}
    for step, number in zip(steps.tolist(), numbers.tolist(), strict=True):
        latest = stream.unchecked_by(step) if view.format >= 4 else math.inf
        at = stamps.not_before(number) if latest is None else stamps.by(number) or 0.0
        found[step] = min(at, latest or at)
    return found


def _as_saved(view: View, stream: Stream, found: list[Found]) -> list[Found]:
    saved = _saved_at(view, stream, np.array([place.sequence for *_, place in found], np.int64))
    return [
        (moment, at if at == READABLE else saved.get(place.sequence, 0.0), site, digest, place)
        for moment, at, site, digest, place in found
    ]


def _keys_of(view: View, fields: FieldSelection) -> Keys:
    project = (view.owner_by_name(fields.stream) or OPEN).project
    moments = view.stream_of(fields).moments(sequences_in(fields.steps))
    return Keys(project, [*map(view.variable, sorted(fields.variables or ()))], moments.pack())


def _run_of(variable: Variable, keys: Keys) -> Run:
    return Run(simulation_name(variable), None, keys.project)


def _ends(moments: Moments) -> tuple[Moment, Moment]:
    return moments[:1].pairs()[0], moments[-1:].pairs()[0]


def streams_with(view: View, keys: Keys, left_out: int) -> Iterator[tuple[int, int, Stream]]:
    """Yields each variable's place among the keys, its number here, and a stream that has it."""
    ends = _ends(Moments.unpack(keys.moments))
    for at, variable in enumerate(keys.variables):
        number = view.numbers.get(variable.identity)
        if number is not None and has_run(view, _run_of(variable, keys)):
            for stream in view.streams_of(number).reaching(*ends, left_out):
                yield at, number, stream


def _is_lost(version: Version) -> bool:
    """A release before format 4 gives a lost field no digest, like an expired one."""
    return version.digest == LOST or (version.withdrawn_at == READABLE and not version.digest)


def _is_like(version: Version, winner: Version) -> bool:
    return version == winner or version.digest == winner.digest != b""
