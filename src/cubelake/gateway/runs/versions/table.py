"""All sites' holdings side by side. A row is one moment of variables that are alike. No I/O."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from cubelake.catalog.records import Lengthen
from cubelake.catalog.runs.apply_orders import record_for
from cubelake.catalog.state.hiding_codes import ranges_of, sequences_in
from cubelake.gateway.runs.calls import Place
from cubelake.gateway.runs.versions.calls import FieldState, Holding
from cubelake.model.field import key_text
from cubelake.model.moments import Moment, Moments, time_key
from cubelake.protocol.api import Changed
from cubelake.runs.orders import Fields, Version
from cubelake.runs.record import FieldSelection, RunName

Codes = frozenset[int]  # of variables


class Copy(NamedTuple):
    """One site's copy of one version of a row's fields."""

    holding: Holding
    codes: Codes
    moment: Moment
    version: Version
    sequence: int
    expires: float  # 0 if it has expired

    @property
    def site(self) -> str:
        return self.holding.site

    @property
    def step(self) -> tuple[str, Moment]:
        return self.holding.run.name, self.moment

    @property
    def places(self) -> list[Place]:
        stream, numbers = self.holding.stream, self.holding.variables
        return [Place(stream, self.sequence, numbers[code]) for code in sorted(self.codes)]

    def __str__(self) -> str:
        return f"{key_text(time_key(self.holding.axes, *self.moment))} of {self.holding.source!r}"


@dataclass(slots=True)
class Row:
    named: list[Copy] = field(default_factory=list)  # by the caller's selector and snapshot
    copies: list[Copy] = field(default_factory=list)  # all that the sites have with those keys
    digests: dict[Version, bytes] = field(default_factory=dict)  # if it has several versions
    # For a version that cannot be read, a digest that it is known not to have.
    ruled_out: dict[Version, bytes] = field(default_factory=dict)

    @property
    def is_grid_file(self) -> bool:
        return self.named[0].holding.is_grid_file

    @property
    def has_several_versions(self) -> bool:
        return len({one.version for one in live(self.copies, "shown", "withdrawn")}) > 1

    def are_same(self, one: Copy, other: Copy) -> bool:
        """Whether the two are known to have the same bytes."""
        digest = self.digests.get(one.version)
        return one.version == other.version or bool(
            digest and digest == self.digests.get(other.version)
        )

    def is_rival(self, own: Copy, other: Copy) -> bool:
        """Whether the other is known to have other bytes, or has the only ones that can be read."""
        digest, theirs = self.digests.get(own.version), self.digests.get(other.version)
        if theirs:
            return digest != theirs
        return bool(digest) and digest == self.ruled_out.get(other.version)

    def by_variable(self) -> Iterator["Row"]:
        for code in sorted(self.named[0].codes):
            own = frozenset([code])
            named = [one._replace(codes=own) for one in self.named]
            yield Row(named, [one._replace(codes=own) for one in self.copies])


def live(copies: Iterable[Copy], *states: FieldState) -> list[Copy]:
    return [one for one in copies if one.expires and one.holding.state in states]


def rows_of(named: list[Holding], found: list[Holding]) -> list[Row]:
    """Returns the rows that have a named field."""
    groups = _alike({one.fields.variables for one in named + found})
    rows = defaultdict[tuple[Codes, Moment, str], Row](Row)
    for copy in (copy for holding in named for copy in _copies_in(holding, groups)):
        rows[_key_of(copy)].named.append(copy)
    for copy in (copy for holding in found for copy in _copies_in(holding, groups)):
        if row := rows.get(_key_of(copy)):
            row.copies.append(copy)
    return list(rows.values())


def _key_of(copy: Copy) -> tuple[Codes, Moment, str]:
    """Each site keeps its own grid files, so they are nothing to another site's."""
    return copy.codes, copy.moment, copy.site if copy.holding.is_grid_file else ""


def _alike(sets: set[Codes]) -> dict[Codes, list[Codes]]:
    """Splits each set into groups that every other set has wholly or not at all."""
    having, groups, found = defaultdict(list), defaultdict(list), defaultdict(list)
    for codes in sorted(sets, key=sorted):
        for code in sorted(codes):
            having[code].append(codes)
    for code, own in having.items():
        groups[*own].append(code)
    for among, members in groups.items():
        for codes in among:
            found[codes].append(frozenset(members))
    return found


def _copies_in(holding: Holding, groups: dict[Codes, list[Codes]]) -> Iterator[Copy]:
    fields, sequences = holding.fields, sequences_in(holding.sequences).tolist()
    expiries = holding.expiries or [0.0] * len(sequences)
    steps = zip(fields.moments.pairs(), fields.numbers.tolist(), sequences, expiries, strict=True)
    for moment, number, sequence, expires in steps:
        for codes in groups[fields.variables]:
            yield Copy(holding, codes, moment, Version(fields.origin, number), sequence, expires)


def fields_by_record(copies: Iterable[Copy]) -> dict[RunName, list[Fields]]:
    """Returns the copies' versions, as orders name them."""
    steps, found = defaultdict(set), defaultdict(list)
    for one in copies:
        steps[one.holding.run, one.version.origin, one.codes].add((one.moment, one.version.number))
    for (run, origin, codes), own in steps.items():
        moments, numbers = zip(*sorted(own), strict=True)
        found[record_for(*run)].append(
            Fields.of(origin, codes, Moments.of(moments), np.array(numbers))
        )
    return found


def moments_by_run(copies: Iterable[Copy]) -> dict[RunName, Moments]:
    moments = defaultdict[RunName, set[Moment]](set)
    for one in copies:
        moments[one.holding.run].add(one.moment)
    return {run: Moments.of(sorted(own)) for run, own in moments.items()}


def selections_of(copies: Iterable[Copy]) -> tuple[FieldSelection, ...]:
    """Returns one site's copies by its own numbers."""
    steps = defaultdict(list)
    for one in copies:
        steps[one.holding, one.codes].append(one.sequence)
    return tuple(
        FieldSelection(
            holding.stream,
            ranges_of(np.unique(own)),
            frozenset(holding.variables[code] for code in codes),
        )
        for (holding, codes), own in steps.items()
    )


def expiries_of(copies: Iterable[Copy]) -> list[Lengthen]:
    """Of one site's copies."""
    return lengthenings(((one.holding.stream, one.sequence), one.expires) for one in copies)


def lengthenings(expiries: Iterable[tuple[tuple[str, int], float]]) -> list[Lengthen]:
    """Takes each step's stream and sequence, with its expiry."""
    steps = defaultdict(list)
    for (stream, sequence), expires in expiries:
        if expires:
            steps[stream, expires].append(sequence)
    return [
        Lengthen(stream, first, last, expires)
        for (stream, expires), own in steps.items()
        for first, last in ranges_of(np.unique(own))
    ]


def summarize(copies: Iterable[Copy]) -> list[Changed]:
    by_source, summaries = defaultdict(list), []
    for one in copies:
        by_source[one.site, one.holding.source].append(one)
    for (site, source), own in sorted(by_source.items()):
        moments, fields = {one.moment for one in own}, sum(len(one.codes) for one in own)
        first, last = (time_key(own[0].holding.axes, *end(moments)) for end in (min, max))
        summaries.append(Changed(site, source, len(moments), fields, first, last))
    return summaries
