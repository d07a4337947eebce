"""Two attempts commit one step at two sites, after each has asked and found the other empty."""

import asyncio
from types import SimpleNamespace

import pytest

from cubelake.catalog.records import Open
from cubelake.errors import Conflict, Unavailable
from cubelake.gateway.ingest.committing.commit import Committer, Order
from cubelake.gateway.ingest.committing.owners import Owners
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.comparing import Comparer
from cubelake.gateway.runs.correction_expiry import Outlaster
from cubelake.gateway.runs.spreading import Spreader
from cubelake.model.moments import DAY
from tests.simulations.paper import NAME, Site
from tests.simulations.test_between_sites import Catalog, Reader

STEP = 20
LONG_AFTER = 2000.0


class Gateway:
    """The real committing code on a site's catalog. Its first commit waits to be let through."""

    def __init__(self, site, gateways):
        self._site, self._gateways = site, gateways
        self.has_decided, self.may_commit = asyncio.Event(), asyncio.Event()
        catalog, (other,) = Catalog(site), {"orca", "lynx"} - {site.name}
        catalog.format, catalog.propose = site.view.format, self._propose
        nodes, reader = SimpleNamespace(site=site.name, now=lambda: LONG_AFTER), Reader(site)
        asker = SimpleNamespace(
            others=[other], ask=self._ask, reads=lambda _, n: n <= catalog.format
        )
        links = SimpleNamespace(site=site.name, by_site={other: []})
        spreader = Spreader(catalog, nodes, links, asker)
        comparer = Comparer(catalog, links, asker, spreader, reader)
        outlaster = Outlaster(catalog, asker)
        self.handlers = comparer.handlers | spreader.handlers | outlaster.handlers
        self._committer = Committer(catalog, nodes, reader, comparer, spreader, None, outlaster)

    async def _ask(self, site, call, expected=0.0):
        return await self._gateways[site].handlers[type(call)](call, memoryview(b""))

    async def _propose(self, record):
        if getattr(record, "appends", None):
            self.has_decided.set()
            await self.may_commit.wait()
        outcome = self._site.apply(record)
        one, other = (gateway._site for gateway in self._gateways.values())
        if one.holds(STEP) and other.holds(STEP):  # Answers and subscribers must wait meanwhile.
            assert one.record.urgent != other.record.urgent
        return outcome

    async def commit(self, terms, digest):
        address = self._site.apply(Open(["n"], "g", 0)), 0, 0
        field = UploadedField(0, NAME, (STEP * DAY, 0), address, 1, digest)
        await self._committer.commit(Order([field], terms, Owners(), 1e9))

    async def save(self, attempt):
        try:
            await self.commit(Terms(attempt=attempt), self._site.name.encode())
        except Conflict as refusal:
            assert attempt == 1 and "belongs to attempt 2" in str(refusal)
        except Unavailable as refusal:
            assert attempt == 2 and "until every site is upgraded" in str(refusal)


async def race(sites, asks_first, commits_first):
    gateways, saves = {}, {}
    gateways |= {name: Gateway(site, gateways) for name, site in sites.items()}
    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks:
        for name in sorted(sites, key=lambda name: name != asks_first):
            saves[name] = tasks.create_task(gateways[name].save(1 if name == "orca" else 2))
            await gateways[name].has_decided.wait()
        for name in sorted(sites, key=lambda name: name != commits_first):
            gateways[name].may_commit.set()
            await saves[name]


@pytest.mark.parametrize("version", [5, 6])
@pytest.mark.parametrize("asks_first", ["orca", "lynx"])
@pytest.mark.parametrize("commits_first", ["orca", "lynx"])
def test_two_slow_attempts_that_save_one_step_at_once_are_never_read_together(
    version, asks_first, commits_first
):
    orca, lynx = Site("orca", version=version), Site("lynx", version=version)
    for day in 1, 2:
        orca.save(day, 100 + day, attempt=1, sees_others=True)
        lynx.hear(orca)
        lynx.save(10 + day, 100.5 + day, attempt=2, sees_others=True)
        orca.hear(lynx)
    asyncio.run(race({"orca": orca, "lynx": lynx}, asks_first, commits_first))
    assert bool(lynx.holds(STEP)) != bool(orca.holds(STEP))
    assert lynx.holds(STEP) or version == 5  # During an upgrade, no saved step is replaced.
