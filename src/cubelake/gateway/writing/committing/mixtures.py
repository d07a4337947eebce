"""Hides for good the saved steps that turn out to be made of two jobs' parts.

Parts that name their attempt never mix. For the others, see `staging.mixed_steps`.
"""

from collections import defaultdict

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import AddFacts
from cubelake.catalog.state.spans import HIDDEN
from cubelake.catalog.view import View
from cubelake.gateway.simulations.selecting import record_for
from cubelake.gateway.writing.committing.staged import place_of
from cubelake.gateway.writing.fields import Terms, UploadedField
from cubelake.membership.nodes import Nodes
from cubelake.simulations.attempts import MEMBER_KEY
from cubelake.simulations.record import FieldSelection, RunName, RunRecord, Withdrawal

MIXED = "it has parts of two jobs. Send every part again, and name the job's `attempt`"


async def withdraw_mixtures(
    catalog: Replica, nodes: Nodes, differing: dict[str, UploadedField], terms: Terms
) -> bool:
    """Takes a field with other bytes for each of some saved steps. Returns whether any is mixed."""
    view, found = catalog.view, defaultdict[RunName, set[FieldSelection]](set)
    for step, one in differing.items():
        members = None, view.variable(one.variable).key.get(MEMBER_KEY)
        for mixed in view.mixed_steps(step, terms.part or 0, terms.job):
            for run, selection in _whole_step(view, mixed, members):
                found[run].add(selection)
    for run, own in found.items():
        fields = tuple(sorted(own, key=lambda one: (one.stream, one.steps)))
        order = Withdrawal("superseded", nodes.site, str(view.mark()), fields, MIXED)
        facts = RunRecord(run, withdrawals={nodes.site: (order,)})
        await catalog.propose(AddFacts(facts, nodes.site, nodes.now()))
    return bool(found)


def _whole_step(
    view: View, step: str, members: tuple[str | None, ...]
) -> list[tuple[RunName, FieldSelection]]:
    """Returns the saved step, with any variables that were added to it, but no other member's."""
    name, moment = place_of(step)
    return [
        (record_for(view, stream), FieldSelection(stream.name, ((at, at),), None))
        for stream in view.streams_in(name).reaching(moment, moment, HIDDEN)
        if stream.key.get(MEMBER_KEY) in members and (at := stream.find(moment))
    ]
