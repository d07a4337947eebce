"""Reads sealed fields. The work is a generator, so that no thread waits for another node."""

import asyncio
import contextlib
from collections.abc import Generator, Mapping
from concurrent.futures import Executor
from typing import TypeVar

import numpy as np

from cubelake import kernel, sealed
from cubelake.errors import BadGrib
from cubelake.kernel.sheets import Cutting
from cubelake.model.arrays import Buffer, Ints
from cubelake.model.field import Packing
from cubelake.model.ranges import as_ranges, cells_in
from cubelake.model.slices import ROW, expand, picked, rows_of
from cubelake.node import table
from cubelake.node.calls import Read, ShardInfo
from cubelake.node.shards.file import Shard
from cubelake.node.shards.gathering import Gatherer, Wanted
from cubelake.transport import Reply

T = TypeVar("T")
Steps = Generator[Wanted, Buffer, T]
FETCH_BYTES = 8 << 20


async def drive(steps: Steps[T], pool: Executor | None, gatherer: Gatherer) -> T:
    """With a healthy stripe and cells in this node's shard, that is one turn on a thread."""
    loop, got = asyncio.get_running_loop(), None
    with contextlib.closing(gatherer):
        while isinstance(outcome := await loop.run_in_executor(pool, _step, steps, got), Wanted):
            got = await gatherer.get(outcome)
    return outcome


def _step(steps: Steps[T], got: Buffer | None) -> Wanted | T:
    try:
        return next(steps) if got is None else steps.send(got)
    except StopIteration as stop:
        result: T = stop.value
        return result


def read_sealed(shards: Mapping[int, Shard], slices: Ints, call: Read) -> Steps[sealed.Served]:
    forms = {stripe: shard.sealed for stripe, shard in shards.items()}
    if call.want == "values":
        ranges = as_ranges(call.ranges)
        try:
            how = Cutting(floats=bool(call.reduce), skipped_shards=call.skipped_shards())
            return (yield from fetching(sealed.values(forms, slices, ranges, how), shards))
        except ValueError:  # Indexed by a release that took its grid for a smaller one.
            served = yield from fetching(sealed.messages(forms, slices), shards)
            served.parts = [_values_of(part, ranges) for part in served.parts]
            return served
    if call.want == "digests" and call.verify:
        served = yield from fetching(sealed.messages(forms, slices), shards)
        served.parts = list(map(_digests_of, served.parts))
        return served
    read = {"messages": sealed.messages, "digests": sealed.digests, "headers": sealed.headers}
    return (yield from fetching(read[call.want](forms, slices), shards))


def fetching(task: sealed.Task[T], shards: Mapping[int, Shard]) -> Steps[T]:
    return wanting(task, {stripe: shard.info for stripe, shard in shards.items()})


def wanting(task: sealed.Task[T], infos: Mapping[int, ShardInfo]) -> Steps[T]:
    try:
        wants = next(task)
        while True:
            wants = task.send((yield Wanted(wants, infos)))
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
    from cubelake.grib import describe  # ecCodes is slow to load, and most nodes never need it.

    try:
        return kernel.build_index(message, describe(message, {}).packing)
    except BadGrib:  # An older release took it in. It is still kept, byte for byte.
        return kernel.build_index(message, Packing("other", 0))
