"""A kept snapshot has all its steps or is not kept, however many expire."""

import pytest

from cubelake.catalog.records import DropSnapshot, Expire, KeepSnapshot
from cubelake.catalog.state import lifetimes
from tests.simulations.paper import NAME, Site


@pytest.fixture
def site(monkeypatch):
    monkeypatch.setattr(lifetimes, "ROWS_KEPT", 2)
    site = Site("orca")
    for day in range(1, 6):
        site.save(day, day)
    return site


def test_a_stream_remembers_every_expiry_since_a_kept_snapshot(site):
    entry, stream = site.state.index, site.view.stream(NAME)
    assert site.apply(KeepSnapshot("a", "a", entry))
    site.apply(Expire(2e9))
    assert stream.as_of(entry, kept=True).are_live(stream.all_steps()).all()
    site.apply(DropSnapshot("a", "a"))
    site.save(6, 6)
    site.apply(Expire(2e9))
    assert len(stream.lifetimes.rows) == 2 * lifetimes.ROW.itemsize


def test_a_snapshot_is_not_kept_once_an_expiry_since_then_is_forgotten(site):
    entry = site.state.index
    site.apply(Expire(2e9))
    assert not site.apply(KeepSnapshot("a", "a", entry))


def test_only_the_ticket_that_took_a_snapshot_over_can_drop_it(site):
    site.apply(KeepSnapshot("a", "a", site.state.index))
    assert site.apply(KeepSnapshot("a", "b"))
    site.apply(DropSnapshot("a", "a"))
    assert "a" in site.view.kept_snapshots
    site.apply(DropSnapshot("a", "b"))
    assert not site.apply(KeepSnapshot("a", "c"))
