"""Reads sealed fields. The work is a generator, so that no thread waits for another node."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Generator, Mapping
from concurrent.futures import Executor
from typing import Any, NamedTuple, TypeVar

import numpy as np

from cubelake import kernel, sealed
from cubelake.errors import BadGrib
from cubelake.kernel.sheets import Cutting
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import Packing
from cubelake.model.ranges import as_ranges, cells_in, count_cells
from cubelake.model.slices import ROW, expand, gather, picked, rows_of
from cubelake.node import table
from cubelake.node.calls import Read, ShardInfo
from cubelake.node.shards.file import Shard
from cubelake.node.shards.gathering import Gatherer, Wanted
from cubelake.sealed.read import layers
from cubelake.transport import Reply

T = TypeVar("T")
FETCH_BYTES = 8 << 20


class WantedLayer(NamedTuple):
    """Whole fields of a large layer of cubes, which the shards' own nodes must decode."""

    shard: Shard
    layer: layers.Layer
    steps: tuple[int, ...]
    verify: bool

    @property
    def bytes(self) -> int:
        head, (_, sheet, first_field) = self.shard.sealed.head, self.layer
        bits = head.rows["bits"][first_field + np.array(self.steps)].sum(dtype=np.int64)
        return int(head.sheets["cells"][sheet] * bits // 8)


class PlainRows(NamedTuple):
    rows: Mapping[int, layers.PlainRow]  # by field, and empty if they are lost
    read_bytes: int


# It is sent the bytes of a Wanted, and the PlainRows of a WantedLayer.
Steps = Generator[Wanted | WantedLayer, Any, T]
Collect = Callable[[WantedLayer, Gatherer], Awaitable[PlainRows]]


async def drive(
    steps: Steps[T],
    pool: Executor | None,
    gatherer: Gatherer,
    collect: Collect | None = None,
    note: Callable[[Wanted, Gatherer], None] | None = None,
) -> T:
    """With a healthy stripe and cells in this node's shard, that is one turn on a thread."""
    loop = asyncio.get_running_loop()
    got: object = None
    with contextlib.closing(gatherer):
        while True:
            outcome = await loop.run_in_executor(pool, step, steps, got)
            if isinstance(outcome, Wanted):
                if note:
                    note(outcome, gatherer)
                got = await gatherer.get(outcome)
            elif isinstance(outcome, WantedLayer):
                assert collect
                got = await collect(outcome, gatherer)
            else:
                return outcome


def step(steps: Steps[T], got: object) -> Wanted | WantedLayer | T:
    try:
        return steps.send(got)
    except StopIteration as stop:
        result: T = stop.value
        return result


def read_sealed(shards: Mapping[int, Shard], slices: Ints, call: Read) -> Steps[sealed.Served]:
    forms = {stripe: shard.sealed for stripe, shard in shards.items()}
    if call.want == "values":
        ranges = as_ranges(call.ranges)
        try:
            how = Cutting(floats=bool(call.reduce), skipped_shards=call.skipped_shards())
            if layers.is_large_area(count_cells(ranges), len(ranges)):
                return (yield from _large_area(shards, slices, ranges, how))
            return (yield from fetching(sealed.values(forms, slices, ranges, how), shards))
        except ValueError:  # Indexed by a release that took its grid for a smaller one.
            served = yield from _messages(shards, slices)
            served.parts = [_values_of(part, ranges) for part in served.parts]
            return served
    if call.want == "messages":
        return (yield from _messages(shards, slices))
    if call.want == "digests" and call.verify:
        served = yield from _messages(shards, slices, verify=True)
        served.parts = list(map(_digests_of, served.parts))
        return served
    read = {"digests": sealed.digests, "headers": sealed.headers}
    return (yield from fetching(read[call.want](forms, slices), shards))


def _large_area(
    shards: Mapping[int, Shard], slices: Ints, ranges: Ints, how: Cutting
) -> Steps[sealed.Served]:
    """A large layer is cut a window at a time. Its cubes are kept for the next steps of a map."""
    forms, served = {stripe: shard.sealed for stripe, shard in shards.items()}, sealed.Served()
    for own, layer, _ in layers.portions(forms, slices):
        if not layer or ranges[-1, -1] > forms[layer.volume].head.sheets["cells"][layer.sheet]:
            served.add((yield from fetching(sealed.values(forms, own, ranges, how), shards)))
            continue
        tiles = []
        for part in layers.in_windows(ranges):
            cut = yield from fetching(sealed.values(forms, own, part, how), shards, not how.floats)
            served.read_bytes += cut.read_bytes
            if len(cut.absent):  # The head is damaged, so another node must cut the whole layer.
                served.lack(absent=own)
                break
            if len(cut.damaged):
                served.lack(damaged=own)
                break
            if not cut.parts:  # They are doubles, which are left to another call.
                break
            ((spans, (tile,), _),) = cut.parts
            tiles.append(tile)
        else:
            served.parts.append(sealed.Part(spans, [kernel.side_by_side(tiles)]))
    return served


def _messages(
    shards: Mapping[int, Shard], slices: Ints, *, verify: bool = False
) -> Steps[sealed.Served]:
    forms, served = {stripe: shard.sealed for stripe, shard in shards.items()}, sealed.Served()
    for own, layer, steps in layers.portions(forms, slices):
        if not layer:
            served.add((yield from fetching(sealed.messages(forms, own), shards)))
            continue
        noted = yield from fetching(sealed.read_frames(forms, own, served), shards)
        plain: Mapping[int, layers.PlainRow] = {}
        if any(frame.has_gaps or frame.is_hollow for frame in noted.frames):
            plain, read_bytes = yield WantedLayer(shards[layer.volume], layer, steps, verify)
            served.read_bytes += read_bytes
            if not plain:
                served.lack(damaged=gather(noted.fields))
                continue
        if noted.frames:
            served.add(sealed.from_plain_rows(forms[layer.volume], noted, plain))
    return served


def fetching(task: sealed.Task[T], shards: Mapping[int, Shard], shared: bool = False) -> Steps[T]:
    return wanting(task, {stripe: shard.info for stripe, shard in shards.items()}, shared)


def wanting(task: sealed.Task[T], infos: Mapping[int, ShardInfo], shared: bool = False) -> Steps[T]:
    try:
        wants = next(task)
        while True:
            wants = task.send((yield Wanted(wants, infos, shared)))
    except StopIteration as stop:
        result: T = stop.value
        return result


def fetch_sealed(shard: Shard, slices: Ints) -> Steps[Reply[bytes]]:
    """The first few sound fields, as a volume would give them: each with its byte index."""
    info, slices = shard.info, slices[slices[:, ROW].argsort()]
    fields = expand(slices)
    addresses, rows = np.column_stack([fields.column, fields.position]), fields.row
    most = max(1, FETCH_BYTES * info.fields // max(1, info.bytes))
    entries: list[tuple[int, ...]] = []
    records: list[Buffer] = []
    for start in range(0, len(rows), most):
        some = picked(slices, rows[start : start + most])
        served = yield from read_sealed({info.stripe: shard}, some, Read("messages", b""))
        for part in served.parts:
            places = addresses[rows.searchsorted(rows_of(part.spans))].tolist()
            for place, message in zip(places, _messages_of(part), strict=True):
                index = _index_of(message)
                entries.append(table.summarize(message, index).entry(*place))
                records += [message, index]
        if records:
            break
    return Reply(np.array(entries, "<i8").tobytes(), records)


def _messages_of(part: sealed.Part) -> list[memoryview]:
    whole = memoryview(part.buffers[0] if len(part.buffers) == 1 else b"".join(part.buffers))
    lengths = np.frombuffer(part.lengths, "<i8")
    ends = lengths.cumsum().tolist()
    return [whole[end - size : end] for end, size in zip(ends, lengths.tolist(), strict=True)]


def _digests_of(part: sealed.Part) -> sealed.Part:
    return sealed.Part(part.spans, [b"".join(map(table.digest, _messages_of(part)))], b"")


def _values_of(part: sealed.Part, ranges: Ints) -> sealed.Part:
    from cubelake.grib import decode

    cut = [decode(message)[cells_in(ranges)] for message in _messages_of(part)]
    return sealed.Part(part.spans, [kernel.float_tile(np.array(cut))])


def _index_of(message: Buffer) -> bytes:
    from cubelake.grib import describe_stored  # ecCodes is slow to load, and seldom needed here.

    try:
        return kernel.build_index(message, describe_stored(message).packing)
    except BadGrib:  # An older release took it in. It is still kept, byte for byte.
        return kernel.build_index(message, Packing("other", 0))
