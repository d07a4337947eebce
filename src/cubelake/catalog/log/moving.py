"""A gateway's part in `cubelake catalog move`."""

from cubelake.catalog.log.recovery_quorum import list_names
from cubelake.catalog.log.replica import Replica
from cubelake.errors import Conflict, Unavailable
from cubelake.protocol.operations import MoveOrder


async def obey_move(catalog: Replica, order: MoveOrder) -> None:
    """The gateway goes on running afterwards, since a rescue may need the catalog in its memory."""
    assert catalog.tenure
    if order.stage == "prepare":
        await _give_nodes_a_checkpoint(catalog)
    else:
        await catalog.tenure.hand_over(order.store, order.revision)


async def _give_nodes_a_checkpoint(catalog: Replica) -> None:
    try:
        await catalog.sync()
    except Unavailable:
        return  # A catalog that is lost may move too.
    await catalog.checkpoint()
    await catalog.log_replicas.refresh()
    holders = {node.name for node in catalog.log_replicas.holders()}
    standings = [one for one in await catalog.log_replicas.hear() if one.name in holders]
    if lacking := [one.name for one in standings if one.blank or not one.up]:
        raise Conflict(
            "a catalog moves only while all holders of its log answer, and it waits for"
            f" {list_names(lacking)}. Bring them back, or take them out of the site first"
        )
