"""Makes uploaded fields visible: tells replays from conflicts, picks streams, and commits."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

import numpy as np

from cubelake.catalog.listing import sealed_notice, step_key
from cubelake.catalog.records import Append, Commit, Lengthen
from cubelake.catalog.runs import RUN, add_run
from cubelake.catalog.state import Saved
from cubelake.catalog.stream import EXPIRED
from cubelake.catalog.view import View
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.reading.fanout import read_digests
from cubelake.gateway.site import Site
from cubelake.gateway.writing.restoring import restore
from cubelake.model.api import Receipt, StepReceipt
from cubelake.model.field import key_text
from cubelake.model.moments import Moment, Moments
from cubelake.model.pieces import Address

ATTEMPTS = 20
Step = tuple[str, int]  # stream and sequence


@dataclass(frozen=True)
class Terms:
    """What a writer asks for, apart from its fields."""

    expires: str | None = None
    stream: str | None = None
    overrides: dict[str, str] = field(default_factory=dict)
    running: bool = False  # one step of a running simulation, not files
    part: int | None = None
    of: int | None = None


@dataclass(frozen=True, slots=True)
class Field:
    variable: int
    stream: str  # the one asked for, or the default
    moment: Moment
    address: Address | None  # None if it was not stored, being saved already
    size: int
    digest: bytes | None  # None where only the nodes know it


@dataclass
class Sorting:
    new: list[Field] = field(default_factory=list)
    replayed: Counter[Step] = field(default_factory=Counter)  # fields
    lost: list[tuple[Address, Address, Step]] = field(default_factory=list)  # sent, and saved


def already_saved(view: View, variable: int, moment: Moment, terms: Terms) -> Saved | None:
    """An expired key stays expired, unless the writer names another stream for it."""
    saved = view.locate(variable, moment)
    if saved and not saved.address and terms.stream not in (None, saved.stream.name):
        return None
    return saved


def key_of(view: View, one: Field) -> str:
    return key_text(view.variable(one.variable).key_at(*one.moment))


async def sort_out(site: Site, fields: list[Field], terms: Terms) -> Sorting:
    """Raises Conflict if any key, saved or repeated here, comes with other bytes."""
    view, sorting = site.view, Sorting()
    firsts: dict[tuple[int, Moment], Field] = {}
    pairs: list[tuple[Field, bytes | Address | None, str]] = []
    doubted: list[tuple[Address, Address, Step]] = []  # An upload skips only what it found sound.
    for one in fields:
        first = firsts.setdefault((one.variable, one.moment), one)
        if first is not one:
            pairs.append((one, first.digest or first.address, "two different fields have the key"))
        elif saved := already_saved(view, one.variable, one.moment, terms):
            sorting.replayed[saved.stream.name, saved.sequence] += 1
            pairs.append((one, saved.address, "different bytes are already saved for"))
            if one.address and saved.address:
                doubted.append((one.address, saved.address, (saved.stream.name, saved.sequence)))
        elif one.address is None:
            raise Unavailable("a saved key expired during the upload; send it again")
        else:
            sorting.new.append(one)
    sides = [(one.digest or one.address, other) for one, other, _ in pairs]
    addresses = sorted({side for pair in sides for side in pair if isinstance(side, tuple)})
    digests = dict(zip(addresses, await read_digests(site, addresses), strict=True))
    for (one, _, complaint), pair in zip(pairs, sides, strict=True):
        mine, other = (digests[side] if isinstance(side, tuple) else side for side in pair)
        if mine and other and mine != other:
            raise Conflict(f"{complaint} {key_of(view, one)}")
        if isinstance(pair[1], tuple) and not (other or one.address):
            raise Unavailable("a saved field was lost during the upload; send it again")
    if doubted:
        sound = await read_digests(site, [saved for _, saved, _ in doubted], verify=True)
        for doubt, digest in zip(doubted, sound, strict=True):
            if not digest:
                sorting.lost.append(doubt)
            elif digest != digests[doubt[1]]:
                raise Unavailable("another writer has just restored a field; send it again")
    return sorting


async def commit(
    site: Site,
    fields: list[Field],
    terms: Terms,
    expires: float,
    completes: tuple[str, float] | None = None,
) -> Receipt | None:
    """None if the staged step that this `completes` was settled by someone else."""
    restored: set[Step] = set()
    for _ in range(ATTEMPTS):
        seen = site.view.index
        sorting = await sort_out(site, fields, terms)
        for sent, lost, step in sorting.lost:
            await restore(site, sent, lost)
            restored.add(step)
        if site.view.index != seen and any(
            already_saved(site.view, one.variable, one.moment, terms) for one in sorting.new
        ):
            continue  # An earlier attempt was committed while digests were read.
        if completes:
            staged = site.view.staged.get(completes[0])
            if staged is None or staged.begun != completes[1]:
                return None
        steps = _number_steps(site.view, sorting.new, terms)
        sizes: Counter[int] = Counter()
        for one in sorting.new:
            sizes[one.address[0] if one.address else 0] += one.size
        if not completes and not sizes.keys() <= site.view.open_volumes:
            raise Unavailable("the upload's volume was closed; send the step again")
        lengthen = _lengthenings(site.view, sorting.replayed, expires)
        if not (steps or lengthen or completes):
            await site.catalog.sync()
        elif not await site.catalog.propose(
            Commit(appends_for(steps, expires), lengthen, dict(sizes), completes)
        ):
            continue
        return _receipt(site, fields, steps, sorting.replayed, restored)
    raise Unavailable("other writers kept changing the stream; send the step again")


def _number_steps(view: View, new: list[Field], terms: Terms) -> dict[Step, list[Field]]:
    groups: defaultdict[tuple[str, Moment], list[Field]] = defaultdict(list)
    for one in new:
        groups[one.stream, one.moment].append(one)
    steps, added = {}, Counter[str]()
    for (asked, moment), members in sorted(groups.items()):
        name, side = asked, 0
        while not (stream := view.stream_or_blank(name)).accepts(moment):
            if terms.stream or terms.running:
                if stream.sealed:
                    raise Conflict(sealed_notice(stream))
                raise Conflict(
                    f"{key_of(view, members[0])} is new, but the stream {name!r} has reached"
                    f" {key_text(step_key(stream, stream.last))}, and a saved step never"
                    " changes: write it to another stream"
                )
            side += 1
            name = f"{asked}.side{side}"
        added[name] += 1
        steps[name, stream.last + added[name]] = members
    return steps


def appends_for(steps: dict[Step, list[Field]], expires: float) -> list[Append]:
    by_stream: defaultdict[str, list[int]] = defaultdict(list)
    for name, sequence in steps:
        by_stream[name].append(sequence)
    appends = []
    for name, sequences in by_stream.items():
        runs: defaultdict[int, bytes] = defaultdict(bytes)
        for sequence in sequences:
            for one in steps[name, sequence]:
                assert one.address
                runs[one.variable] = add_run(runs[one.variable], (sequence, 1, 1, *one.address))
        rows = [(v, *run) for v, packed in runs.items() for run in RUN.iter_unpack(packed)]
        base, lead = np.array([steps[name, sequence][0].moment for sequence in sequences]).T
        moments, table = Moments(base, lead).pack(), np.array(rows, "<i8").tobytes()
        appends.append(Append(name, sequences[0] - 1, moments, [expires] * len(sequences), table))
    return appends


def _lengthenings(view: View, replayed: Counter[Step], expires: float) -> list[Lengthen]:
    ranges: list[Lengthen] = []
    for name, sequence in sorted(replayed):
        if EXPIRED < view.stream_or_blank(name).expiry(sequence) < expires:
            if ranges and (ranges[-1].stream, ranges[-1].last) == (name, sequence - 1):
                ranges[-1].last = sequence
            else:
                ranges.append(Lengthen(name, sequence, sequence, expires))
    return ranges


def _receipt(
    site: Site,
    fields: list[Field],
    steps: dict[Step, list[Field]],
    replayed: Counter[Step],
    restored: set[Step],
) -> Receipt:
    receipt = Receipt(site.name, fields=len(fields), bytes=sum(one.size for one in fields))
    counts = {**replayed, **{step: len(members) for step, members in steps.items()}}
    for (name, sequence), count in sorted(counts.items()):
        stream = site.view.stream_or_blank(name)
        expiry = stream.expiry(sequence)
        step = StepReceipt(name, step_key(stream, sequence), "saved", count, sequence, expiry)
        if expiry == EXPIRED:
            step.status, step.expires = "expired", None
        elif (name, sequence) in replayed and (name, sequence) not in restored:
            step.status = "replayed"
        receipt.steps.append(step)
    sides = {name for (name, _), members in steps.items() if name != members[0].stream}
    receipt.side_streams = sorted(sides)
    return receipt
