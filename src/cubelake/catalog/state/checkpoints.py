"""The tables as bytes. Small sections keep a thread at this work from holding the GIL for long."""

import itertools
import sys
from collections.abc import Iterable, Iterator
from typing import Any, TypeVar

import msgspec
from msgspec.structs import force_setattr, replace

from cubelake.catalog.entries import compress, decompress
from cubelake.catalog.state.rows import Known, Span, Volume
from cubelake.catalog.state.schema import Schema
from cubelake.catalog.state.stream import Stream
from cubelake.catalog.state.tables import Tables

T = TypeVar("T")


class PackedTables(msgspec.Struct, forbid_unknown_fields=True):
    """Each section is a compressed list."""

    rest: bytes
    variables: list[bytes]
    volumes: list[bytes]
    streams: list[bytes]  # in which a schema is its place among the schemas
    schemas: list[bytes] = msgspec.field(name="rosters")


def pack(tables: Tables) -> bytes:
    schemas: dict[Schema, int] = {}
    encoder = msgspec.msgpack.Encoder(enc_hook=lambda one: schemas.setdefault(one, len(schemas)))

    def section(value: object) -> bytes:
        return compress(encoder.encode(value))

    def cut(items: Iterable[object], size: int) -> list[bytes]:
        rest = iter(items)
        lists = iter(lambda: list(itertools.islice(rest, size)), [])
        return [section(some) for some in lists]

    rest = replace(tables, variables=[], volumes={}, streams={})
    sections = PackedTables(
        rest=section(rest),
        variables=cut(tables.variables, 256),
        volumes=cut(tables.volumes.items(), 512),
        streams=cut(tables.streams.values(), 16),
        schemas=cut((schema.packed for schema in schemas), 16),
    )
    return encoder.encode(sections)


def unpack(packed: bytes) -> Tables:
    """Texts that repeat become one object, which more than halves the memory."""
    sections = msgspec.msgpack.decode(packed, type=PackedTables)
    schemas = [Schema.of(one) for one in _join(sections.schemas, list[bytes])]
    tables = msgspec.msgpack.decode(decompress(sections.rest), type=Tables)
    streams = _join(sections.streams, list[Stream], dec_hook=lambda _, place: schemas[place])
    tables.streams = {stream.name: stream for stream in streams}
    for known in _join(sections.variables, list[Known]):
        tables.variables.append(replace(known, variable=known.variable.with_shared_texts()))
    spans: dict[tuple[Span, ...], tuple[Span, ...]] = {}  # A step's volumes have the same.
    for number, volume in _join(sections.volumes, list[tuple[int, Volume]]):
        force_setattr(volume, "disks", (*map(sys.intern, volume.disks),))
        force_setattr(volume, "replaced", (*map(sys.intern, volume.replaced),))
        force_setattr(volume, "spans", spans.setdefault(volume.spans, volume.spans))
        tables.volumes[number] = volume
    return tables


def _join(sections: list[bytes], kind: type[list[T]], **options: Any) -> Iterator[T]:
    decoder = msgspec.msgpack.Decoder(kind, **options)
    for section in sections:
        yield from decoder.decode(decompress(section))
