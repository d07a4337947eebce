"""A copy plans a round again when a correction has overtaken it."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cubelake.errors import Conflict
from cubelake.gateway.replication import target
from cubelake.gateway.replication.target import Drawer
from cubelake.gateway.runs.calls import StepQuery
from cubelake.protocol.api import Copied


@pytest.mark.parametrize("conflicts", [2, 9])
def test_only_other_bytes_that_stay_end_a_copy(monkeypatch, conflicts):
    monkeypatch.setattr(target, "PAUSES", (0, 0))
    drawer, done = Drawer(AsyncMock(), AsyncMock(), None, None, Mock(), None), Copied("lynx")
    offers = [{"orca": SimpleNamespace(simulation="run", project="", turn=n)} for n in range(3)]
    monkeypatch.setattr(target.CopyPass, "next_offers", AsyncMock(side_effect=[*offers, {}]))
    monkeypatch.setattr(target.Copier, "_copy_reinstated", AsyncMock())
    drawer._round = AsyncMock(side_effect=[*[Conflict("other bytes")] * conflicts, None])
    drawer._prepare = drawer._learn = drawer._copy_schedules = AsyncMock()
    work = target.Copier(None, drawer).copy(StepQuery("run"), None, "ana", done)
    if conflicts == 2:
        asyncio.run(work)
    else:
        with pytest.raises(Conflict):
            asyncio.run(work)
    assert done.finished == (conflicts == 2)
    assert [call.args[0] for call in drawer._round.call_args_list] == offers
