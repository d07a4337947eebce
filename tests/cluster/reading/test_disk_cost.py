"""What a cold request takes of the disks, and that `cost` says so beforehand."""

import asyncio
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from cubelake.bench.driving import page_cache
from cubelake.bench.driving.fan_out import CallMeter
from cubelake.bench.driving.target import Target
from cubelake.bench.load import numbered_archives, true_size_settings
from cubelake.bench.workload.oracle import Oracle
from cubelake.catalog.state.rows import Volume
from cubelake.catalog.state.whereabouts import Whereabouts
from cubelake.config import Settings, SiteConfig
from cubelake.gateway.reading.batches import (
    BATCH_BYTES,
    FIRST_GROWTH,
    GROWTH,
    Batch,
    Batches,
    GridRead,
    _fill_batches,
)
from cubelake.gateway.reading.by_stripe import ByStripe
from cubelake.gateway.reading.calls import OpenResult, ReadBatch
from cubelake.gateway.reading.site_reads import BATCH_TURNS, SiteReads, Snapshot
from cubelake.model.slices import expand, slices_at
from cubelake.node.calls import Read
from cubelake.protocol.api import SiteCost


def test_cost_tells_what_is_read_from_the_disks(make_cluster):
    shape = {"nside": 32, "packing": "noisy-16", "models": ("icon",), "params": ("2t",)}
    (archive,) = numbered_archives(1, most_days=512, **shape)
    cluster = make_cluster(nodes=4, settings=true_size_settings(archive.cells) | {"sealing": True})
    folders, atlas = [cluster.folder / "data"], Oracle(archive).atlas()
    rng, request = np.random.default_rng(1), archive.request()
    with cluster.connect() as lake:
        days = [archive.date(day) for day in range(512)]
        lake.ingest(b"".join(message for day in days for message in archive.step("icon", day)))
        lake.seal()
        counters = CallMeter(Target(str(cluster.folder)))
        for cells in (1, 125, 1000):
            said, found = np.zeros(2), np.zeros(2)
            for _ in range(10):
                place = atlas.basin(cells, rng) if cells > 1 else atlas.point_near(5000, rng)
                cost = lake.cost(request, feature=place.feature).total
                page_cache.evict_page_cache(folders)
                if page_cache.read_since_eviction(folders).bytes:
                    pytest.skip("the file system keeps its files in memory")
                lake.extract(request, feature=place.feature)
                read = page_cache.read_since_eviction(folders)
                said += cost.disk_reads, cost.disk_bytes
                found += read.reads, read.bytes
            counted = counters.totals()
            found += counted["direct_reads"], counted["direct_bytes"]
            assert (abs(np.log2(said / found)) < 1).all()
            assert cost.disk_seconds > 0


@pytest.mark.parametrize("shuffled", [False, True])
@pytest.mark.parametrize("skipped", [0, 200, 700, 1023])
@pytest.mark.parametrize("cells", [125, 1000])
def test_no_stripe_is_shared_by_two_batches_that_one_could_hold(skipped, cells, shuffled):
    """Its volumes are shuffled if months were written side by side."""
    numbers = np.arange(1, 32 * 30 + 1)
    volumes = {
        number: Volume((), 0, None, sealed_in=1000 + at // 32, slot=at % 32)
        for at, number in enumerate(numbers.tolist())
    }
    if shuffled:
        np.random.default_rng(0).shuffle(numbers)
    fields = np.array([(n, 0, at) for n in numbers for at in range(32)][skipped:])
    slices = slices_at(fields)
    read = GridRead(Read("values", b""), 0, 2 * cells + 16, cells)
    in_stripes = Whereabouts(volumes).into_stripes(slices, despite_copies=False)
    read = replace(read, by_stripe=ByStripe(slices, in_stripes))
    parts = [part for batch in _fill_batches([("grid", len(fields), read)]) for part in batch]
    taken = [expand(read.by_stripe.slices(part.start, part.stop)) for part in parts]
    assert sorted(row for own in taken for row in own.row) == list(range(len(fields)))
    assert all(np.array_equal(own.addresses(), fields[own.row]) for own in taken)
    stripes = [stripe for own in taken for stripe in {volumes[n].sealed_in for n in own.volume}]
    assert len(stripes) == len(set(stripes))
    most = [FIRST_GROWTH, *[GROWTH] * (len(taken) - 1)]
    sizes = [len(own) * read.sent_bytes / BATCH_BYTES for own in taken]
    assert all(size <= 1.25 * limit for size, limit in zip(sizes, most, strict=True))


def test_batches_that_wait_for_disks_hold_up_no_others_and_say_how_long_they_waited():
    count = 2 * BATCH_TURNS

    async def main():
        site, idle = SiteConfig(gateways=[], nodes=[]), SimpleNamespace(crowding=lambda: 0.0)
        reads = SiteReads("orca", site, None, idle, Settings(), None)
        all_began = asyncio.Barrier(count)

        async def read_slowly(snapshot, number, watch):
            await all_began.wait()
            return Batch()

        batches = Batches({}, [[]] * count, SiteCost(answer_bytes=1000))
        call = OpenResult("ticket", None, "values", "ada", "")
        reads._read, reads._held["ticket"] = read_slowly, Snapshot(None, call, batches, 0)
        read = reads.handlers[ReadBatch]
        async with asyncio.timeout(30):
            return await asyncio.gather(*(read(ReadBatch("ticket", n), b"") for n in range(count)))

    assert asyncio.run(main())[0].value.disk_seconds > 0
