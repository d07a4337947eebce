"""When the parts of an unfinished step are discarded."""

from types import SimpleNamespace

from cubelake.catalog.state.rows import Staged
from cubelake.gateway.ingest.committing.staged import step_name
from cubelake.gateway.upkeep.decisions import expiry


def test_a_part_of_one_member_keeps_those_of_the_steps_other_members():
    came_at = {
        step_name("run", (0, 0), "", ["1"]): 0.0,
        step_name("run", (0, 0), "", ["2"]): 8.0,
        (other_time := step_name("run", (0, 1), "", ["1"])): 0.0,
    }
    staged = {name: Staged(at, {0: SimpleNamespace(at=at)}) for name, at in came_at.items()}
    view = SimpleNamespace(staged=staged, maintenance=SimpleNamespace(stage="over"))
    view.expiries_due = lambda now: []
    assert [record.step for record in expiry(view, 11.0, abandon_after=10)] == [other_time]
    assert [record.step for record in expiry(view, 19.0, abandon_after=10)] == list(came_at)
