"""An upload's fields against what the site has: new, sent before, or in conflict."""

import asyncio
from collections import defaultdict
from collections.abc import Collection, Coroutine, Mapping
from dataclasses import dataclass, field
from typing import Any, TypeVar

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import MirrorBasis
from cubelake.catalog.state.indexed import Saved
from cubelake.catalog.state.stream import EXPIRED
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fetching.reader import FieldReader
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.checksums import checksum_of, compare_lost
from cubelake.model.field import GRID_FILE_KEY, key_text
from cubelake.model.moments import Moment
from cubelake.model.run_names import is_operational_forecast, simulation_name
from cubelake.model.slices import Address
from cubelake.scheduling.tasks import note_seen
from cubelake.security.tokens import Identity, Projects

T = TypeVar("T")


@dataclass(frozen=True)
class Terms:
    """What a writer asks for, apart from its fields."""

    expires: str | None = None
    stream: str | None = None
    overrides: dict[str, str] = field(default_factory=dict)
    running: bool = False  # one step of a running simulation, not files
    part: int | None = None
    of: int | None = None
    project: str | None = None
    projects: Projects = ()  # that the writer is a member of
    upload: int = 0  # a hash of the idempotency key, which a retry repeats; 0 if there is none
    attempt: int | None = None
    replace: bool = False
    dry_run: bool = False
    waives_projects: bool = False  # The writer is in some, and has said that it means none.
    means_open: bool = False  # It has said so, whether it is in any or not.
    has_rescued: bool = False  # whether it brings back fields that a rescue saved as files
    writer: Identity | None = None  # None for a copy
    mirror: MirrorBasis | None = None
    share: int = 0  # Spans of time that are sent side by side get volumes of their own.

    @property
    def may_replace(self) -> bool:
        return self.replace or self.attempt is not None


@dataclass(frozen=True, slots=True)
class UploadedField:
    variable: int
    stream: str  # the name asked for, or the default
    moment: Moment
    address: Address | None  # None if it was not stored, being saved already
    size: int
    digest: bytes | None  # None where only the nodes know it

    @property
    def key(self) -> tuple[int, Moment]:
        return self.variable, self.moment


@dataclass
class Recorded:
    """The addresses that an upload's records name, or may yet. It frees its other fields."""

    addresses: set[Address | None] = field(default_factory=set)
    proposals: list[asyncio.Task[Any]] = field(default_factory=list)

    async def see_through(self, proposing: Coroutine[Any, Any, T]) -> T:
        """It goes on if the writer leaves, since nobody could tell later whether it took effect."""
        self.proposals.append(task := asyncio.create_task(proposing))
        task.add_done_callback(note_seen)
        return await asyncio.shield(task)


@dataclass
class Sorting:
    """An upload's fields by kind. Each key is in exactly one of the first four."""

    new: list[UploadedField] = field(default_factory=list)
    replayed: list[tuple[UploadedField, Saved]] = field(default_factory=list)
    differing: list[UploadedField] = field(default_factory=list)
    # Saved in that step by an earlier try at this upload, and since expired or hidden.
    gone: dict[UploadedField, tuple[str, int]] = field(default_factory=dict)
    # The steps of those among them whose bytes can no longer be read.
    unreadable: set[tuple[str, int]] = field(default_factory=set)
    lost: list[tuple[Address, Saved]] = field(default_factory=list)  # a copy that was sent again
    # The saved fields among all those that are lost, and may have had other bytes.
    unknown: dict[tuple[int, Moment], Saved] = field(default_factory=dict)

    def doubt(self, rivalled: Collection[tuple[int, Moment]]) -> None:
        """Counts the `unknown` fields as differing where another site has other bytes."""
        if doubted := self.unknown.keys() & rivalled:
            self.differing += [one for one, _ in self.replayed if one.key in doubted]
            self.replayed = [pair for pair in self.replayed if pair[0].key not in doubted]

    def save_again(self, keys: set[tuple[int, Moment]]) -> None:
        """Counts these keys as new, even with unchanged bytes, since the saved ones give way."""
        again = self.differing + [one for one, _ in self.replayed if one.key in keys]
        self.new, self.differing = self.new + again, []
        self.replayed = [pair for pair in self.replayed if pair[0].key not in keys]
        resent = {one.address for one in again}
        self.lost = [pair for pair in self.lost if pair[0] not in resent]


def key_of(view: View, one: UploadedField) -> str:
    return key_text(view.variable(one.variable).key_at(*one.moment))


def by_run(view: View, fields: list[UploadedField]) -> dict[Run, list[UploadedField]]:
    """Groups fields by simulation. Grid files are left out, since each site keeps its own."""
    variables = {number: view.variable(number) for number in {one.variable for one in fields}}
    names = {
        number: (simulation_name(variable), is_operational_forecast(variable))
        for number, variable in variables.items()
        if GRID_FILE_KEY not in variable.key
    }
    runs = defaultdict(list)
    for one in fields:
        if one.variable in names:
            name, each_run = names[one.variable]
            runs[Run(name, one.moment[0] if each_run else None)].append(one)
    return runs


async def sort_out(
    catalog: Replica, reader: FieldReader, fields: list[UploadedField], terms: Terms
) -> Sorting:
    """Compares the fields with those saved."""
    view, sorting = catalog.view, Sorting()
    pairs = _pair_up(view, fields, terms.upload, sorting)
    if sorting.gone:
        await _compare_gone(view, reader, sorting)
    sides = [(_source(one), _source(other)) for one, other in pairs]
    addresses = sorted({side for pair in sides for side in pair if isinstance(side, tuple)})
    digests = dict(zip(addresses, await reader.digests(addresses), strict=True))
    lost = [
        (one, saved)
        for one, saved in pairs
        if isinstance(saved, Saved) and not digests[saved.address]
    ]
    sent = {saved.address: one.digest for one, saved in lost}
    are_same = await compare_lost(reader, [saved for _, saved in lost], sent)
    are_same |= dict.fromkeys(_in_known_parts(pairs) if lost else (), True)
    sorting.unknown = {one.key: saved for one, saved in lost if not are_same.get(saved.address)}
    for (one, other), pair in zip(pairs, sides, strict=True):
        mine, theirs = (digests[side] if isinstance(side, tuple) else side for side in pair)
        differs = mine and theirs and mine != theirs
        if isinstance(other, UploadedField):
            if differs:
                raise Conflict(f"two different fields have the key {key_of(view, one)}")
        elif differs or (
            one.key in sorting.unknown and (terms.replace or other.address in are_same)
        ):
            sorting.differing.append(one)
        elif not (theirs or one.address):
            raise Unavailable("a saved field was lost during the upload; send it again")
        else:
            sorting.replayed.append((one, other))
    await _find_lost(reader, sorting, digests)
    return sorting


async def _compare_gone(view: View, reader: FieldReader, sorting: Sorting) -> None:
    """Refuses an upload that has an earlier one's key, and is known not to be a try at it."""
    then, now = dict[UploadedField, Address | None](), dict[UploadedField, Address]()
    for one, (name, sequence) in sorting.gone.items():
        if (stream := view.stream(name)) and stream.expiry(sequence) != EXPIRED:
            then[one] = stream.address(one.variable, sequence)
        if saved := view.locate(*one.key):
            now[one] = saved.address
    addresses = sorted(filter(None, {*then.values(), *now.values()}))
    digests = dict(zip(addresses, await reader.digests(addresses), strict=True))
    for one, sent in zip(sorting.gone, await digests_of(reader, [*sorting.gone]), strict=True):
        if one in now and sent and digests[now[one]] == sent:
            continue
        sorting.unreadable.add(sorting.gone[one])
        if one in then and not ((old := then[one]) and digests[old] in (sent, None)):
            raise Conflict(
                f"an earlier upload had this Idempotency-Key, and not these bytes for"
                f" {key_of(view, one)}. Nothing was saved: give each new upload a key of its own"
            )


def _in_known_parts(pairs: list[tuple[UploadedField, UploadedField | Saved]]) -> list[Address]:
    """Returns the saved fields of those steps of which the upload repeats one writer's part."""
    steps = defaultdict(list)
    for one, saved in pairs:
        if isinstance(saved, Saved):
            steps[saved.stream.name, saved.sequence].append((one.digest, saved))
    return [
        saved.address
        for (_, sequence), own in steps.items()
        if own[0][1].stream.has_part(sequence, checksum_of(digest for digest, _ in own))
        for _, saved in own
    ]


def refuse_unverified(
    view: View, sorting: Sorting, passed: Collection[tuple[int, Moment]], upload: int
) -> None:
    """Refuses bytes that nothing shows to be a lost field's, unless that upload had saved it."""
    for one, _ in sorting.replayed if sorting.unknown else ():
        if one.key in sorting.unknown and not (
            one.key in passed or view.saved_by(upload, *one.key)
        ):
            raise Conflict(
                f"{key_of(view, one)} is lost, and nothing shows whether these are its bytes. Send"
                " all that its step has lost in one upload. If that is refused too, or to save"
                " these bytes whatever they are, ingest them with `replace`"
            )


async def _find_lost(
    reader: FieldReader, sorting: Sorting, digests: Mapping[Address, bytes | None]
) -> None:
    """Rereads the saved fields that were sent again. An upload skips only what it found sound."""
    doubted = [(one.address, saved) for one, saved in sorting.replayed if one.address]
    sound = await reader.digests([saved.address for _, saved in doubted], verify=True)
    for (sent, saved), digest in zip(doubted, sound, strict=True):
        if not digest:
            sorting.lost.append((sent, saved))
        elif digest != digests[saved.address]:
            raise Unavailable("another writer has just restored a field; send it again")


def _pair_up(
    view: View, fields: list[UploadedField], upload: int, sorting: Sorting
) -> list[tuple[UploadedField, UploadedField | Saved]]:
    """Returns each field that has another with its key, and sorts the rest as new or gone."""
    firsts: dict[tuple[int, Moment], UploadedField] = {}
    pairs: list[tuple[UploadedField, UploadedField | Saved]] = []
    for one in fields:
        first = firsts.setdefault(one.key, one)
        saved, earlier = view.locate(*one.key), view.saved_by(upload, *one.key)
        if first is not one:
            pairs.append((one, first))
        elif earlier and not (saved and (saved.stream.name, saved.sequence) == earlier):
            sorting.gone[one] = earlier
        elif saved:
            pairs.append((one, saved))
        elif one.address is None:
            raise Unavailable(
                "a saved key expired or was withdrawn during the upload; send it again"
            )
        else:
            sorting.new.append(one)
    return pairs


async def digests_of(reader: FieldReader, fields: list[UploadedField]) -> list[bytes | None]:
    addresses = [one.address for one in fields if one.address and not one.digest]
    read = dict(zip(addresses, await reader.digests(addresses), strict=True))
    return [one.digest or (read[one.address] if one.address else None) for one in fields]


def _source(one: UploadedField | Saved) -> bytes | Address | None:
    """The field's digest, or the address at which to ask for that."""
    return (one.digest if isinstance(one, UploadedField) else None) or one.address
