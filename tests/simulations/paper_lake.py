"""Real catalogs, and the gateways' code for orders and releases between them, with no servers."""

import asyncio
import contextlib
import random
from types import SimpleNamespace

from cubelake.catalog import records
from cubelake.config import Settings
from cubelake.gateway.ingest.committing.originals import note_copies
from cubelake.gateway.ingest.committing.steps import appends_for, number_steps
from cubelake.gateway.ingest.fields import Terms, UploadedField
from cubelake.gateway.runs.amending import Target
from cubelake.gateway.runs.calls import StepQuery
from cubelake.gateway.runs.mirror_expiry import MirrorExpiries
from cubelake.gateway.runs.mixed_steps import MixedSteps
from cubelake.gateway.runs.spreading import Spreader
from cubelake.gateway.runs.versions.gathering import Gatherer
from cubelake.gateway.runs.versions.holdings import HoldingsServer
from cubelake.gateway.runs.versions.releasing import Releaser
from cubelake.gateway.runs.versions.whole_steps import RestServer
from cubelake.gateway.runs.versions.withdrawing import Withdrawer
from cubelake.model.moments import DAY
from cubelake.protocol.api import Reinstatement, Released, Withdrawal
from cubelake.query import parse_request
from tests.simulations.paper import NAME, date


class Catalog:
    pinned = contextlib.nullcontext

    def __init__(self, site):
        self._site = site

    @property
    def view(self):
        return self._site.view

    async def current(self):
        return self.view

    sync = current

    async def propose(self, record):
        return self._site.apply(record)


class Lake:
    """Nothing spreads the records in the background. A seed decides how calls interleave."""

    def __init__(self, *sites, seed=0):
        self.sites, self._dice = {site.name: site for site in sites}, random.Random(seed)
        self.contents = {}  # by site and address, unless the field's bytes are its own
        self._handlers, self._gateways = {}, {}
        for site in sites:
            self._gateways[site.name] = self._gateway(site)

    def _gateway(self, site):
        async def digests(addresses, verify=False):
            return [self._content(site, address) for address in addresses]

        async def run(work, *arguments):
            return work(*arguments)

        catalog, reader = Catalog(site), SimpleNamespace(digests=digests)
        nodes, threads = SimpleNamespace(site=site.name, now=lambda: 50.0), SimpleNamespace(run=run)
        routes = SimpleNamespace(here=site.name, sites=self.sites, check_site=str, ask=self._ask)
        asker = SimpleNamespace(others=sorted(self.sites.keys() - {site.name}), ask=self._ask)
        spreader, gatherer = Spreader(catalog, nodes, None, asker), Gatherer(routes, threads)
        servers = spreader, HoldingsServer(catalog, reader, site.name)
        rest = RestServer(catalog, MirrorExpiries(nodes.now, 0.0, lambda _: False))
        self._handlers[site.name] = {
            k: v
            for one in (*servers, rest, MixedSteps(catalog, None, asker))
            for k, v in one.handlers.items()
        }
        withdrawer = Withdrawer(catalog, nodes, gatherer, spreader, threads, Settings())
        releaser = Releaser(nodes, gatherer, spreader)
        return SimpleNamespace(withdrawer=withdrawer, releaser=releaser)

    def _content(self, site, address):
        return self.contents.get((site.name, address), f"{site.name} {address}".encode())

    async def _ask(self, site, call, expected=0.0):
        await self.pause()
        reply = await self._handlers[site][type(call)](call, memoryview(b""))
        await self.pause()
        return reply

    async def pause(self):
        for _ in range(self._dice.choice([0, 1, 3, 20])):
            await asyncio.sleep(0)

    def copy(self, source, target, day, member=0, expires=1e9):
        target.hear(source)
        saved, volume = source.holds(day, member), target.apply(records.Open(["n"], "g", 0))
        one = UploadedField(member, NAME, (day * DAY, 0), (volume, member, 0), 1, None)
        steps = number_steps(target.view, [one], Terms(), ())
        commit = records.Commit(appends_for(steps, expires), [], {volume: 1}, at=5.0)
        if target.view.format >= 5:
            version = saved.stream.version(member, saved.sequence)
            note_copies(commit.appends, steps, {one.key: version})
        else:
            commit.copied = True
        assert target.apply(commit)
        self.contents[target.name, one.address] = self._content(source, saved.address)

    def lose(self, site, day, member=0):
        self.contents[site.name, site.holds(day, member).address] = None

    def withdraw(self, days, site=None, at=None, **terms):
        withdrawer, asked = self._at(at).withdrawer, Withdrawal("", "wrong", **terms)
        return asyncio.run(withdrawer.withdraw(_target(days, site), asked, None))

    def reinstate(self, days, site=None, at=None, **terms):
        withdrawer, asked = self._at(at).withdrawer, Reinstatement("", **terms)
        return asyncio.run(withdrawer.reinstate(_target(days, site), asked, None))

    async def release(self, days, site):
        done = Released()
        await self._at(site).releaser.release(_target(days, site), None, done, dry_run=False)
        return done

    def holders(self, day, member=0):
        return sorted(name for name, site in self.sites.items() if site.holds(day, member))

    def _at(self, name):
        return self._gateways[name or next(iter(self.sites))]


def _target(days, site):
    request = parse_request({"expver": NAME, "date": [*map(date, days)]})
    return Target(StepQuery(request=request), site, lambda site: None)
