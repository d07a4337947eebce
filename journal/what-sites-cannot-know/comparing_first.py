"""Tries bug 2651 with a site that compares a run's record before it first reads that run.

PYTHONPATH=journal/what-sites-cannot-know PYTHONHASHSEED=0 \
    python -m tests.simulation.scenes comparing_first
"""

import asyncio
import contextlib
import functools
import shutil
import time

from checks.simulation.runtime import give_identity, identity_of
from cubelake.errors import Unavailable
from cubelake.gateway.reading.site_reads import SiteReads
from cubelake.gateway.runs.relearning import Relearner
from cubelake.gateway.runs.spreading import offer
from cubelake.runs.record import RunName
from tests.simulation.backlog_scenes import resume, stop
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import RUN, point, start

SCENES = {}
scene = functools.partial(scene_in, SCENES)


def compare_first():
    relearners, compared = {}, set()
    begin, take = Relearner.__init__, SiteReads._take_snapshot

    def note(self, catalog, *rest):
        begin(self, catalog, *rest)
        relearners[id(catalog)] = self

    async def compare(own, run, site):
        if (own, run, site) not in compared and own._gateways.partners(site):
            with contextlib.suppress(Unavailable):
                await offer(own._asker.ask, [run], site, own._gateways.site)
                await own._pass_on([run], site, own._gateways.site)
                compared.add((own, run, site))

    async def gated(self, call, watch):
        own, view = relearners[id(self._catalog)], await self._catalog.current()
        names = (await self.plans.plan(view, call.request, listing=False)).past.names
        runs, others = [RunName(name, "") for name in names], own._asker.others
        await asyncio.gather(*(compare(own, run, site) for run in runs for site in others))
        return await take(self, call, watch)

    Relearner.__init__, SiteReads._take_snapshot = note, gated


def lake(cluster, how):
    if how == "comparing first":
        compare_first()
    kestrel, orca = start(cluster, ["kestrel", "orca"])
    cluster.links.set("kestrel", "orca", delay=0.06, loss=0)
    kestrel.ingest(RUN.steps(range(4)), attempt=1)
    time.sleep(5)
    return kestrel, orca


@scene("as it is", "comparing first")
def stale_after_the_link_returns(cluster, how):
    kestrel, orca = lake(cluster, how)
    folders = [*cluster.folder.glob("data/kestrel-*")]
    stop(cluster, "kestrel")
    for folder in folders:
        shutil.copytree(folder, f"{folder}.backup")
    identities = {path: identity_of(path) for one in folders for path in sorted(one.rglob("*"))}
    resume(cluster, "kestrel")
    kestrel.withdraw(RUN.request([1]), "wrong")
    stop(cluster, "kestrel")
    cluster.links.cut("kestrel", "orca")
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(f"{folder}.backup", folder)
    for path, identity in identities.items():
        give_identity(path, identity)
    resume(cluster, "kestrel")
    kestrel.ingest(RUN.steps([4]), attempt=2, project="-")
    time.sleep(20)
    cluster.links.heal("kestrel", "orca")
    healed, stale = time.monotonic(), []
    while (began := time.monotonic() - healed) < 15:
        for entry in kestrel, orca:
            got = entry.download(RUN.request([1]), partial=True)
            stale += [began] * bool(got.messages() and not got.unheard)
    print(how, "unmarked stale answers:", len(stale), [round(t, 2) for t in stale[:1] + stale[-1:]])


@scene("as it is", "comparing first")
def first_point_after_a_plain_restart(cluster, how):
    kestrel, _ = lake(cluster, how)
    for trouble in "none", "orca has just paused":
        cluster.stop("kestrel-gateway-1")
        cluster.start("kestrel-gateway-1")
        time.sleep(10)
        if trouble != "none":
            cluster.pause("orca-gateway-1")
        began = time.monotonic()
        point(kestrel)
        print(how, trouble, round(time.monotonic() - began, 3), "s")
