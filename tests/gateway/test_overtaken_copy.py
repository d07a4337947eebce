"""A round of a copy whose original has just gone is planned again."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from cubelake.errors import NotFound, Unavailable
from cubelake.gateway.simulations.calls import Run
from cubelake.gateway.transfer import link, target
from cubelake.gateway.writing.committing import originals
from cubelake.gateway.writing.fields import UploadedField


def expired_before_its_commit():
    field, others = UploadedField(0, "run", (0, 0), None, 1, b"1"), Mock(silent=(), digests={})
    read = {field: originals.Original("orca", None)}
    with pytest.raises(Unavailable, match="went from orca") as raised:
        originals.still_stand(None, {Run("run", None): [field]}, read, others)
    return raised.value


def expired_before_it_was_read():
    async def read():
        drawing = link.Link(AsyncMock(), "orca", "ana")
        drawing.close()
        drawing._read_through = AsyncMock(side_effect=NotFound("it expired"))
        await drawing.read([])

    with pytest.raises(Unavailable, match="it expired") as raised:
        asyncio.run(read())
    return raised.value


@pytest.mark.parametrize("failure", [expired_before_its_commit, expired_before_it_was_read])
def test_a_step_that_expires_under_a_copy_does_not_fail_the_call(monkeypatch, failure):
    monkeypatch.setattr(originals, "key_of", lambda *_: "a field")
    monkeypatch.setattr(target, "_terms", Mock())
    copier = target.Copier(AsyncMock(), AsyncMock(), None, None, Mock(), None)
    both, one_left = ({"orca": SimpleNamespace(simulation="run", left=n)} for n in (2, 1))
    copier._next_offers = AsyncMock(side_effect=[both, one_left, {}])
    copier._round = AsyncMock(side_effect=[failure(), None])
    copier._declare = copier._copy_spacing = AsyncMock()
    done = SimpleNamespace(simulations=["run"], finished=False)
    asyncio.run(copier.copy(None, None, "ana", done))
    assert done.finished and copier._round.await_args.args[0] == one_left
    assert [call.args[-1] for call in copier._round.await_args_list] == [False, True]
