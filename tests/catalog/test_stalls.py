"""Which gaps make a gateway compare its catalog with the nodes again."""

import asyncio

import pytest

from cubelake.catalog.log.stalls import Stalls
from cubelake.catalog.supervisor.witness import Supervisors
from cubelake.runtime import Runtime


@pytest.mark.parametrize(
    ("gap", "left", "doubts"),
    [(6, {1, 2}, True), (2, set(), True), (2, {7, 8}, True), (2, {1}, False), (0.3, set(), False)],
)
def test_a_short_gap_counts_only_if_no_node_has_kept_running(monkeypatch, gap, left, doubts):
    now, connected = 100.0, {1, 2}
    with asyncio.Runner() as runner:
        runner.get_loop()
        monkeypatch.setattr(Runtime, "monotonic", lambda _: now)
        monkeypatch.setattr(Runtime, "wall_time", lambda _: now)
        stalls = Stalls(lambda: connected)
        runner.run(stalls.watch())
        now += gap
        runner.run(stalls.watch())  # before the broken connections show
    now, connected = now + 0.01, left
    assert stalls.may_have_restarted(100.0) == doubts
    assert Supervisors([], None, stalls).may_have_restarted(100.0) == doubts
    assert not stalls.may_have_restarted(now)


def test_a_gateway_cannot_tell_a_restore_with_its_memory_from_the_loss_of_two_nodes(monkeypatch):
    """Its own node is restored with it, and keeps its connection. The other two are gone."""
    now, connected = 100.0, {1, 2, 3}
    with asyncio.Runner() as runner:
        runner.get_loop()
        monkeypatch.setattr(Runtime, "monotonic", lambda _: now)
        monkeypatch.setattr(Runtime, "wall_time", lambda _: now)
        stalls = Stalls(lambda: connected)
        runner.run(stalls.watch())
    now, connected = now + 0.25, {1}
    assert not stalls.may_have_restarted(100.0)
    now += 60  # as when its clock is put right after the restore
    assert stalls.may_have_restarted(100.0)
