"""A rebuild leaves out an entry only if no gateway can have applied it."""

import pytest

from cubelake.catalog import records
from cubelake.catalog.entries import encode_entry
from cubelake.catalog.log.rebuilding import _replay_what_counts
from cubelake.catalog.rules import apply
from cubelake.catalog.stores.base import Checkpoint
from cubelake.errors import Unavailable

START = Checkpoint(0, 0, b"")
SOUND = encode_entry([records.Drain("sound", True)])
FAILING = encode_entry([records.Drain("half", True), records.Forget([])])


def fail_with(monkeypatch, error):
    def forget(*_):
        raise error

    monkeypatch.setattr(apply, "forget", forget)


def test_a_last_entry_that_fails_has_no_effect_and_keeps_its_number(monkeypatch):
    fail_with(monkeypatch, KeyError())
    state = _replay_what_counts(START, [SOUND, FAILING])
    assert (state.index, state.tables.draining) == (2, {"sound"})


@pytest.mark.parametrize(("error", "later"), [(KeyError(), [SOUND]), (MemoryError(), [])])
def test_an_entry_that_another_gateway_may_have_applied_is_kept(monkeypatch, error, later):
    fail_with(monkeypatch, error)
    with pytest.raises(Unavailable, match="entry 2 of the catalog cannot be applied"):
        _replay_what_counts(START, [SOUND, FAILING, *later])
