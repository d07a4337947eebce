"""Writes what a disk keeps aside as GRIB, from files alone: no catalog, and no running node."""

import contextlib
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO

import numpy as np

from cubelake import sealed
from cubelake.model.arrays import Buffer
from cubelake.model.slices import cut
from cubelake.node import calls, table
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.shards.file import BLOCK, DamagedShard, Shard, count_blocks, in_batches
from cubelake.node.storage.disk import shard_file
from cubelake.node.storage.files import sync_folder
from cubelake.node.storage.removal import list_aside, sound_fields
from cubelake.runtime import runtime

BATCH_BYTES = 64 << 20  # of messages, in memory


@dataclass
class Saved:
    fields: int = 0
    shortfalls: list[str] = field(default_factory=list)


def save_aside(root: Path, folder: Path, elsewhere: Iterable[Path]) -> Saved:
    """A file for each thing that was kept. A stripe's other shards may be anywhere `elsewhere`."""
    folder.mkdir(parents=True, exist_ok=True)
    by_name = defaultdict[str, list[Path]](list)
    for path in (path for top in elsewhere for path in sorted(top.rglob("*.shard"))):
        by_name[path.name].append(path)
    saved = Saved()
    for source, kept in list_aside(root).items():
        target, own = folder / f"{source.name}.grib", shard_file(source, kept.volume)
        if not own.exists():
            _save_copy(source, kept.volume, target, saved)
        elif not (shards := _same_stripe(kept.volume, [own, *by_name[own.name]])):
            saved.shortfalls.append(f"no shard of stripe {kept.volume} can be opened")
        elif len(shards) < (info := next(iter(shards.values())).info).data_shards:
            saved.shortfalls.append(
                f"stripe {info.stripe} needs {info.data_shards} shards, and has {len(shards)} here"
            )
        else:
            with tempfile.TemporaryFile(dir=folder) as body:
                count = _write(target, _messages_of_stripe(shards, body))
            saved.fields += count
            if count < info.fields:
                saved.shortfalls.append(
                    f"{info.fields - count:,} of stripe {info.stripe}'s fields are damaged"
                )
    sync_folder(folder)
    return saved


def _save_copy(source: Path, number: int, target: Path, saved: Saved) -> None:
    try:
        volume = VolumeCopy(source, number)
    except OSError as error:
        saved.shortfalls.append(f"volume {number} cannot be opened ({error.strerror})")
        return
    saved.fields += (count := _write(target, _messages_of_copy(volume)))
    if unread := len(volume.entries()) - count:
        saved.shortfalls.append(f"{unread:,} of volume {number}'s fields cannot be read")
    if not volume.table_is_whole:
        saved.shortfalls.append(f"the table of volume {number} is damaged")


def _write(target: Path, messages: Iterable[Buffer]) -> int:
    with target.open("wb") as file:
        count = sum(1 for message in messages if file.write(message))
        file.flush()
        runtime().fsync(file.fileno())  # What it was made from may be freed at once.
    return count


def _messages_of_copy(volume: VolumeCopy) -> Iterator[Buffer]:
    for entries, records in sound_fields(volume, volume.entries()):
        for length, record in zip(entries[:, table.LENGTH], records, strict=True):
            yield record[:length]


def _same_stripe(stripe: int, paths: Iterable[Path]) -> dict[int, Shard]:
    """By index, those of the first one's history. Another may have used the same number.

    So none counts while the first cannot be read.
    """
    shards = []
    for number, path in enumerate(paths):
        try:
            with contextlib.suppress(DamagedShard, sealed.BadHead):
                shards.append(Shard(path, stripe))
        except OSError:
            if number == 0:
                return {}
    return {one.info.index: one for one in shards[::-1] if one.info.mark == shards[0].info.mark}


def _messages_of_stripe(shards: Mapping[int, Shard], body: IO[bytes]) -> Iterator[Buffer]:
    """Those that give their digests, after putting the stripe's body together in that file."""
    first = next(iter(shards.values()))
    info = first.info
    _assemble(shards, info, body)
    whole = sealed.Sealed(first.head(), body.fileno(), 0, info.data_shards * info.length)
    slices, most = whole.slices(info.stripe), max(1, BATCH_BYTES * info.fields // info.bytes)
    for start in range(0, whole.fields, most):
        some = cut(slices, start, min(start + most, whole.fields))
        task = sealed.messages({info.stripe: whole}, some)
        # It asks for bytes only where they fail their checksum, and there are no better ones.
        for part in sealed.run(task, lambda wants: bytes(int(wants[:, calls.LENGTH].sum()))).parts:
            yield from part.buffers


def _assemble(shards: Mapping[int, Shard], info: calls.ShardInfo, body: IO[bytes]) -> None:
    """A block that too few shards have intact is left as zeros."""
    code = sealed.Code(info.data_shards, info.parity_shards)
    for blocks in in_batches(np.arange(count_blocks(info))):
        read = {index: dict(shard.reread(blocks)) for index, shard in shards.items()}
        for block in blocks.tolist():
            sound = {index: data for index, own in read.items() if (data := own[block])}
            zeros = bytes(min(BLOCK, info.length - block * BLOCK))
            for index in range(code.data):
                known = index in sound or len(sound) >= code.data
                body.seek(index * info.length + block * BLOCK)
                body.write(code.rebuild(sound, index) if known else zeros)
    body.flush()
