"""A round of a copy whose original has just gone is planned again."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cubelake.errors import NotFound, Unavailable
from cubelake.gateway.ingest.committing import originals
from cubelake.gateway.ingest.fields import UploadedField
from cubelake.gateway.replication import link, target
from cubelake.gateway.runs.calls import Run
from cubelake.gateway.runs.comparing import Elsewhere
from cubelake.model.moments import DAY
from tests.simulations.paper import NAME, Site


def withdrawn_before_its_commit():
    (orca := Site("orca")).save(1, 1)
    field = UploadedField(0, NAME, (DAY, 0), None, 1, b"1")
    read = {field: originals.Original("orca", orca.holds(1).stream.version(0, 1), [orca.record])}
    orca.withdraw([1], 2)
    with pytest.raises(Unavailable, match="went from orca") as raised:
        originals.still_stand(orca.view, {Run(NAME, None): [field]}, read, Elsewhere())
    return raised.value


def withdrawn_before_it_was_read():
    async def read():
        drawing = link.Link(AsyncMock(), "orca", "ana", lambda: False)
        drawing.close()
        drawing._read_through = AsyncMock(side_effect=NotFound("it was hidden"))
        await drawing.read([])

    with pytest.raises(Unavailable, match="it was hidden") as raised:
        asyncio.run(read())
    return raised.value


@pytest.mark.parametrize("failure", [withdrawn_before_its_commit, withdrawn_before_it_was_read])
def test_a_step_that_is_hidden_under_a_copy_does_not_fail_the_call(monkeypatch, failure):
    monkeypatch.setattr(target, "_terms", Mock())
    drawer = target.Drawer(AsyncMock(), AsyncMock(), None, None, Mock(), None)
    both, one_left = ({"orca": SimpleNamespace(simulation="run", left=n)} for n in (2, 1))
    monkeypatch.setattr(target.CopyPass, "next_offers", AsyncMock(side_effect=[both, one_left, {}]))
    monkeypatch.setattr(target.Copier, "_copy_reinstated", AsyncMock())
    drawer._round = AsyncMock(side_effect=[failure(), None])
    drawer._learn = drawer._copy_schedules = AsyncMock()
    done = SimpleNamespace(simulations=["run"], finished=False, after=None)
    asyncio.run(target.Copier(None, drawer).copy(None, None, "ana", done))
    assert done.finished and drawer._round.await_args.args[0] == one_left
