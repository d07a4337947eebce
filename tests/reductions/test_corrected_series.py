"""A series that the first release stored without its mark gains it from a later field."""

from cubelake.catalog import rules
from cubelake.catalog.records import Define
from cubelake.catalog.state import State
from cubelake.model.field import ACROSS_RUNS, Variable


def test_a_mean_over_runs_gains_its_mark_and_keeps_it():
    key, axes = {"param": "167", "timespan": "24h"}, ("date", "time", "step")
    state = State()
    for step_type in ("avg", "avg" + ACROSS_RUNS, "avg"):
        rules.apply(state, Define([Variable(key, axes, step_type=step_type)], []))
    for held in (state, State(packed=state.pack())):
        assert [known.variable.step_type for known in held.tables.variables] == [
            "avg" + ACROSS_RUNS
        ]
