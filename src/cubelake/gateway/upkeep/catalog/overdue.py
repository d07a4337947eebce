"""Ends a rescue's search for bytes, once no node is silent. See catalog/rules/overdue.py."""

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.records import FindOverdue
from cubelake.membership.node_link import NodeLink
from cubelake.membership.nodes import Nodes
from cubelake.node.calls import Contents, Inventory
from cubelake.scheduling.tasks import answers_from

CALL_WAIT = 10.0


async def look_for_overdue_steps(catalog: Replica, nodes: Nodes) -> None:
    if not (overdue := catalog.view.overdue) or nodes.down():
        return
    known = catalog.view.volumes
    sought = {number: known[number] for number in sorted(overdue.volumes) if number in known}

    async def held_by(node: NodeLink) -> list[int]:
        """Repair may have begun an empty copy."""
        held = set(await node.control.ask(Inventory(), CALL_WAIT))
        return [
            number
            for number, volume in sought.items()
            if volume.spans
            if volume.sealed_in in held
            or (number in held and len(await node.control.ask(Contents(number), CALL_WAIT)))
        ]

    answers = await answers_from([*nodes.all.values()], held_by)
    known = (await catalog.sync()).volumes
    # Bytes that moved meanwhile may have been missed at both nodes.
    has_moved = any(known.get(number) != volume for number, volume in sought.items())
    if all(node in answers for node in nodes.all.values()) and not has_moved:
        await catalog.propose(FindOverdue(sorted(set[int]().union(*answers.values())), is_all=True))
