"""What a site lets go of, once nothing can need it. See scenes.py."""

import asyncio
import functools
import time

import eccodes
import pytest

from checks.histories.calls import Key
from checks.histories.fields import message
from checks.histories.naming import Names
from checks.simulation.machine.loop import Loop
from cubelake.catalog.rules import forgetting
from cubelake.config import load_config
from cubelake.errors import Conflict
from cubelake.gateway import assembly
from cubelake.gateway.operations import rescue
from cubelake.gateway.upkeep.catalog import chores
from cubelake.gateway.upkeep.catalog.chores import SpentClaims
from cubelake.runs.attempts import claims_in
from tests.cluster.failures.test_recovery import forget_catalog
from tests.cluster.failures.test_rescue import forget_entries
from tests.lake import Simulation
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
EXTENDED, FREED = Simulation("0001", nside=2), Simulation("0002", nside=2)


@scene("the silent node", "a writer")
def after_a_rescue_an_overdue_step_stays_only_if_its_bytes_come_from(cluster, how):
    cluster.configure(sites=["kestrel"], nodes=3, gateways=1, settings={"sealing": False})
    cluster.start(*cluster.names())
    lake, (gateway,) = cluster.connect(), cluster.names(role="gateway")
    silent, *others = cluster.names(role="node")
    for run in EXTENDED, FREED:
        lake.ingest(run.steps([0]), expires="60s")
        cluster.kill(gateway)  # Each gets a volume of its own.
        cluster.start(gateway)
        time.sleep(10)
    index = lake.status()["catalog"]["index"]
    if how == "the silent node":
        lake.ingest(EXTENDED.steps([0]), expires="1y")
    time.sleep(70)
    cluster.kill(*cluster.names())
    forget_catalog(cluster)
    for node in others:
        forget_entries(cluster, node, index)
        for path in cluster.data(node).glob("v*/volumes/*"):
            path.unlink()
    cluster.start(*others)
    config = load_config(cluster.config_path)

    async def go_ahead():
        async with rescue.reach_site(config, gateway) as (catalog, nodes):
            findings = await rescue.survey(config, gateway, catalog, nodes)
            await rescue.install(catalog.store, findings, nodes.now(), nodes.now() + 86400)
            assert len(findings.state.tables.overdue.steps) == 2

    def reasons():
        return {gap.reason for gap in lake.download(FREED.request([0]), partial=True).missing}

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(go_ahead())
    cluster.start(gateway)
    time.sleep(20)
    assert reasons() == {"unreachable"}
    ask_all, asked, repaired_by = chores.answers_from, [], time.time() + 60

    async def ask_and_stall(*arguments):
        if time.time() < repaired_by:  # A volume that moves would be looked for again.
            return {}
        asked.append(await ask_all(*arguments))
        await asyncio.sleep(30)
        return asked[-1]

    chores.answers_from = ask_and_stall
    cluster.start(silent)
    time.sleep(65)
    assert asked
    if how == "a writer":  # after the nodes have said that they lack it
        lake.ingest(EXTENDED.steps([0]), expires="1h")
    time.sleep(70)
    assert reasons() == {"expired"}
    EXTENDED.check_readable(lake, [0])


def forecast(day, version):
    handle = eccodes.codes_new_from_message(message(Names("0001", True), Key(1, 167, 1), version))
    eccodes.codes_set_key_vals(handle, {"class": "od", "dataDate": 20200100 + day})
    return eccodes.codes_get_message(handle)


@scene()
def an_operational_run_keeps_claims_only_on_forecasts_that_some_site_remembers(cluster):
    forgetting.SPENT_KEPT, forgetting.FORGOTTEN_AT_ONCE, assembly.DROP_EVERY = 1, 1, 5.0
    catalogs = []

    def noted(catalog, *others):
        catalogs.append(catalog)
        return SpentClaims(catalog, *others)

    def claimed():
        """At each site: a day's attempt is ten more than the day."""
        records = (one.view.record(*one.view.records_changed_since(-1)) for one in catalogs)
        return [sorted(claims_in(one.claims)["number"].tolist()) for one in records]

    assembly.SpentClaims = noted
    orca, lynx = start(cluster, ("orca", "lynx"), settings={"seal_after": 1.0, "sealing": False})
    for day in range(1, 9):
        orca.ingest(forecast(day, 1), attempt=10 + day, expires=f"{20 + day}s" if day < 8 else "1y")
    orca.copy({"class": "od", "date": "20200103"}, to="lynx", expires="1y")
    cluster.links.cut("orca", "lynx")
    time.sleep(90)
    assert claimed() == [[*range(11, 19)]] * 2, claimed()
    cluster.links.heal("orca", "lynx")
    time.sleep(30)
    assert claimed() == [[13, 17, 18, 18]] * 2, claimed()
    for lake in orca, lynx:
        with pytest.raises(Conflict, match="belongs to attempt 13"):
            lake.ingest(forecast(3, 2), attempt=12)
    assert orca.ingest(forecast(3, 2), attempt=14).hidden
    answer = lynx.download({"class": "od", "date": "20200103", "param": "2t"})
    assert [*map(bytes, answer.messages())] == [forecast(3, 2)]
