"""Stores the state to which each stored log replays, and that which it has in format 6.

Commit 8d14093c wrote the file, which must never be replaced.
"""

import asyncio
import io
import tarfile
import tempfile
from pathlib import Path

from cubelake.catalog.entries import encode_entry
from cubelake.catalog.log.rebuilding import replay
from cubelake.catalog.records import Upgrade
from cubelake.catalog.state import checkpoints
from cubelake.catalog.stores.sqlite import SqliteStore
from tests.compatibility.store_a_cluster import STORED

REPLAYS = STORED / "replayed-by-8d14093c.tar"


async def read_log(path):
    store = SqliteStore(path)
    checkpoint, entries = await store.load_checkpoint(), []
    while (page := await store.read(after := checkpoint.index + len(entries))).committed > after:
        entries += page.entries[: page.committed - after]
    await store.close()
    return checkpoint, entries


def replays_of(archive, scratch):
    """Yields a name and the tables for each site, as it was left and in format 6."""
    with tarfile.open(STORED / archive) as stored:
        stored.extractall(scratch, filter="data")
    for path in sorted(scratch.glob("data/*-catalog/*.sqlite")):
        checkpoint, entries = asyncio.run(read_log(path))
        state = replay(checkpoint, entries)
        yield f"{archive}/{path.parent.name}/left", state.tables
        upgrades = [Upgrade(newer) for newer in (4, 5, 6) if newer > state.tables.format]
        upgraded = replay(checkpoint, [*entries, encode_entry(upgrades)])
        yield f"{archive}/{path.parent.name}/upgraded", upgraded.tables


def main():
    with tarfile.open(REPLAYS, "w") as stored:
        for archive in sorted(STORED.glob("*.tar.xz")):
            with tempfile.TemporaryDirectory() as scratch:
                for name, tables in replays_of(archive.name, Path(scratch)):
                    entry, packed = tarfile.TarInfo(name), checkpoints.pack(tables)
                    entry.size = len(packed)
                    stored.addfile(entry, io.BytesIO(packed))


if __name__ == "__main__":
    main()
