"""Large fields on their way to nodes, and what an acknowledgement waits for."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

import cubelake
from cubelake.gateway.ingest import upload
from cubelake.gateway.ingest.fields import Terms
from cubelake.grib import describe
from cubelake.node.copies.uncached import LARGE_BYTES
from cubelake.protocol import deposits
from tests.cluster.failures.test_unlucky_timing import ONE, THREE, TWO, body, gateway_here, until
from tests.lake import COPIES, Simulation, eventually, stored_bytes


def test_large_fields_reach_every_copy_under_tls_and_a_node_that_restarted(make_cluster):
    cluster, run = make_cluster(tls=True, settings=COPIES), Simulation(nside=1024)
    lake, fields = cluster.connect(), [run.field(day) for day in range(2)]
    assert min(map(len, fields)) >= LARGE_BYTES
    for field in fields:
        cluster.kill(ONE)
        cluster.start(ONE)
        with lake.step() as step:
            step.put(reused := bytearray(field))
            reused[:] = bytes(len(field))
    eventually(lambda: stored_bytes(cluster, ONE) > sum(map(len, fields)))
    cluster.kill(TWO, THREE)
    assert lake.download(run.request([0, 1], ["2t"])) == b"".join(fields)


def test_a_slow_node_of_three_holds_up_the_acknowledgement_and_no_read(make_cluster):
    cluster, run = make_cluster(settings=COPIES | {"silence": 60}), Simulation()
    lake = cluster.connect()
    lake.ingest(run.steps([0]))
    before = stored_bytes(cluster, TWO)
    cluster.pause(ONE)
    with ThreadPoolExecutor(1) as threads:
        saving = threads.submit(lake.ingest, run.steps(range(1, 9)))
        eventually(lambda: stored_bytes(cluster, TWO) > before)
        run.check_readable(lake, [0])
        with pytest.raises(cubelake.Incomplete):
            run.check_readable(lake, [1])
        assert not saving.done()
        cluster.resume(ONE)
        saving.result()
    cluster.kill(TWO, THREE)
    run.check_readable(lake, range(9))


@pytest.mark.parametrize("smallest_deposit", [1, deposits.SMALLEST])
def test_a_step_goes_round_a_silent_node_of_four_and_keeps_three_copies(
    make_cluster, monkeypatch, smallest_deposit
):
    """No heartbeat fails within the test, and the client may not send the step again."""
    monkeypatch.setattr(deposits, "SMALLEST", smallest_deposit)
    cluster, run = make_cluster(nodes=4, settings=COPIES | {"silence": 600}), Simulation()
    lake, nodes = cluster.connect(timeouts=cubelake.Timeouts(retry=0)), cluster.names(role="node")
    lake.ingest(run.steps([0], ["2t"]))
    silent = max(nodes, key=lambda name: stored_bytes(cluster, name))
    others = [name for name in nodes if name != silent]
    cluster.pause(silent)
    lake.ingest(run.steps([1], ["2t"]))
    cluster.kill(silent)
    for alone in others:
        cluster.kill(*(name for name in others if name != alone))
        run.check_readable(lake, [1], ["2t"])
        cluster.start(*(name for name in others if name != alone))


def test_the_volumes_of_a_first_step_open_together_on_all_nodes(make_cluster):
    cluster = make_cluster(nodes=6, settings=COPIES | {"lane_step_bytes": 1})
    params = ["2t", "10u", "10v", "msl"]

    async def main():
        async with gateway_here(cluster) as gateway:
            await gateway.ingest.save(body(Simulation().steps([0], params)), Terms())
            return list(gateway.catalog.view.volumes.values())

    volumes = asyncio.run(main())
    assert len(volumes) == len(params)
    assert len({volume.placed for volume in volumes}) == 1
    assert set(Counter(disk for volume in volumes for disk in volume.disks).values()) == {2}


def test_past_the_gateways_limit_each_upload_reads_one_batch_at_a_time(make_cluster, monkeypatch):
    monkeypatch.setattr(upload, "BATCH_BYTES", 1)
    monkeypatch.setattr(upload, "BYTES_IN_FLIGHT", 1)
    runs, taken = [Simulation("0001"), Simulation("0002")], []
    describe(runs[0].field(0))  # A known variable is indexed at once, and a new one on a thread.

    async def fields(run):
        for day in range(5):
            taken.append(day)
            yield run.field(day)

    async def main(cluster):
        async with gateway_here(cluster) as gateway:
            await gateway.ingest.save(body(Simulation("0003").steps([0])), Terms())
            entered, gate, append = [], asyncio.Event(), upload.Upload._append_copies

            async def held_up(*arguments):
                entered.append(True)
                await gate.wait()
                return await append(*arguments)

            monkeypatch.setattr(upload.Upload, "_append_copies", held_up)
            saving = asyncio.gather(*[gateway.ingest.save(fields(run), Terms()) for run in runs])
            await until(lambda: len(entered) >= 2)
            assert taken == [0, 0]
            gate.set()
            assert [receipt.fields for receipt in await saving] == [5, 5]

    asyncio.run(main(make_cluster()))


def test_known_and_new_variables_may_alternate_in_a_step(shared_cluster):
    lake, run = shared_cluster.connect("kestrel"), Simulation("up01")
    params = ("2t", "10u", "msl")
    lake.ingest(run.steps([0], ["2t", "msl"]))
    lake.ingest(run.steps(range(1, 12), params))
    run.check_readable(lake, range(1, 12), params)
