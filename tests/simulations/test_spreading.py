"""News of a running simulation does not wait behind the records of those that have ended."""

import asyncio
from types import SimpleNamespace

from cubelake.catalog.records import Learn
from cubelake.gateway.runs.spreading import Spreader, TakeNews
from cubelake.runs.record import RunName, RunRecord
from tests.simulations.paper import RUN, Site


def test_a_new_gateway_sends_news_first_and_every_old_record_in_the_end():
    site, old, sent = Site("orca"), [RunName(f"old-{n}") for n in range(10_000)], []
    for run in old:
        site.apply(Learn(RunRecord(run, frozenset(["orca"]))))

    async def ask(site, call):
        if isinstance(call, TakeNews):
            return [{}] * len(call.news)
        sent.extend(run for run, _ in call.copies)
        return [(RunRecord(run), False) for run, _ in call.copies]

    spreader = Spreader(
        SimpleNamespace(view=site.view, ready=True),
        SimpleNamespace(site="orca"),
        SimpleNamespace(leads=lambda: True, partners=lambda _: []),
        SimpleNamespace(others=["lynx"], ask=ask),
    )
    asyncio.run(spreader.send_changes())
    site.save(1, 1.0)
    for _ in range(25):
        asyncio.run(spreader.send_changes())
    assert sent.index(RUN) <= 500 and sorted(sent) == sorted([RUN, *old])
