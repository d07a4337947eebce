"""How long upkeep may take after a cut, a rescue or a power cut. See scenes.py."""

import asyncio
import contextlib
import functools
import shutil
import time

from checks.promises.workload.sweep import EXPIRY_LAG
from checks.simulation.machine.loop import Loop
from checks.simulation.machine.network import network
from checks.simulation.outages import NOTE_AGE
from cubelake.gateway.operations import rescue
from cubelake.gateway.upkeep.repair import Repairer
from tests.cluster.failures.test_recovery import forget_catalog
from tests.cluster.failures.test_rescue import forget_entries
from tests.lake import COPIES, Simulation, volume_files
from tests.simulation.scenes import scene_in

SCENES = {}
scene = functools.partial(scene_in, SCENES)
RUN, VOLUMES = Simulation("0001", nside=2), 12


def start(cluster, settings):
    cluster.configure(sites=["kestrel"], nodes=3, gateways=1, settings=settings)
    cluster.start(*cluster.names())
    return cluster.connect(), *cluster.names(role="gateway"), cluster.names(role="node")


@scene("a repair begins", "the first fill", "the last fill")
def repairs_end_while_the_janitor_is_cut_off_and_go_on_after_it(cluster, how):
    repair, ask = Repairer._repair, Repairer._ask
    running, filled, cut_at = {}, set(), []

    def cut_if(moment):
        if how == moment and is_emptied and not cut_at:
            ports = [node.port for node in cluster.config.sites["kestrel"].nodes]
            cut.enter_context(network.dropping([(gateway, ports)], 100))
            cut_at.append(time.time())

    async def _repair(self, number):
        running[number] = time.time()
        try:
            cut_if("a repair begins")
            return await repair(self, number)
        finally:
            del running[number]

    async def _ask(self, node, call, sources):
        filled.update([call.volume] * is_emptied)
        cut_if("the last fill" if len(filled) == VOLUMES else "the first fill")
        return await ask(self, node, call, sources)

    Repairer._repair, Repairer._ask, is_emptied = _repair, _ask, False
    lake, gateway, (emptied, *_) = start(cluster, COPIES | {"abandon_after": 0.5})
    for day in range(VOLUMES):
        lake.ingest(RUN.steps([day]), stream=f"s{day}")
    time.sleep(20)
    cluster.kill(emptied)
    shutil.rmtree(cluster.data(emptied))
    with contextlib.ExitStack() as cut:
        is_emptied = True
        cluster.start(emptied, wait=False)
        while not cut_at:
            time.sleep(0.1)
        assert running
        for _ in range(60):
            time.sleep(1)
            assert all(time.time() - began < 21 for began in running.values()), running
    time.sleep(30)
    assert len(volume_files(cluster, emptied)) == VOLUMES
    assert not lake.status()["repairs_waiting"]
    cluster.kill(*cluster.names(role="node")[1:2])
    RUN.check_readable(lake, range(VOLUMES))


@scene()
def after_a_rescue_expired_steps_show_as_such_seconds_after_every_node_is_up(cluster):
    lake, gateway, (*replaced, last) = start(cluster, {"sealing": False, "seal_after": 0.5})
    lake.ingest(RUN.steps([0]), expires="30s")
    time.sleep(10)
    index = lake.status()["catalog"]["index"]
    time.sleep(60)
    assert not volume_files(cluster, last)
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    forget_entries(cluster, last, index)
    for node in replaced:
        shutil.rmtree(cluster.data(node))
    cluster.start(last)

    async def go_ahead():
        async with rescue.reach_site(cluster.config, gateway) as (catalog, nodes):
            findings = await rescue.survey(cluster.config, gateway, catalog, nodes)
            await rescue.install(catalog.store, findings, nodes.now(), nodes.now() + 86400)
            assert findings.state.tables.overdue.steps

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(go_ahead())
    cluster.start(*cluster.names(), wait=False)
    time.sleep(10)
    answer = lake.download(RUN.request([0]), partial=True)
    assert {gap.reason for gap in answer.missing} == {"expired"}


@scene(30, 300)
def with_no_operator_a_power_cut_delays_expiry_by_its_length_and_20_seconds(cluster, how):
    lake, _, nodes = start(cluster, COPIES)
    time.sleep(10)
    (step,) = lake.ingest(RUN.steps([0]), expires=f"{how + 90}s").steps
    time.sleep(25)
    for name in cluster.names():
        cluster.processes.cut_power(name)
    time.sleep(how)
    cluster.start(*cluster.names())
    time.sleep(step.expires - 1 - time.time())
    RUN.check_readable(lake, [0])
    time.sleep(1 + how + NOTE_AGE + EXPIRY_LAG)
    answer = lake.download(RUN.request([0]), partial=True)
    assert {gap.reason for gap in answer.missing} == {"expired"}
    time.sleep(30)
    assert not any(volume_files(cluster, node) for node in nodes)
