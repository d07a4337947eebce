"""A stored log gives the state that it gave to the release of format 6, table for table."""

import tarfile

import msgspec
import pytest

from cubelake.catalog.state import checkpoints
from tests.compatibility.store_replays import REPLAYS, replays_of

with tarfile.open(REPLAYS) as stored:
    STATES = {entry.name: stored.extractfile(entry).read() for entry in stored}


def plain(packed):
    tables = msgspec.structs.asdict(checkpoints.unpack(packed))
    for stream in tables["streams"].values():
        stream.schema = stream.schema.packed
    return tables


@pytest.mark.parametrize("archive", sorted({name.partition("/")[0] for name in STATES}))
def test_it_replays_to_the_same_tables(archive, tmp_path):
    found = dict(replays_of(archive, tmp_path))
    assert found.keys() == {name for name in STATES if name.startswith(archive)}
    for name, tables in found.items():
        now, then = plain(checkpoints.pack(tables)), plain(STATES[name])
        differing = [
            table
            for table in now
            if now[table] != then[table] and _encoded(now[table]) != _encoded(then[table])
        ]
        assert not differing, name


def _encoded(table):
    """For rows that are equal only to themselves."""
    return msgspec.msgpack.encode(table, order="deterministic")
