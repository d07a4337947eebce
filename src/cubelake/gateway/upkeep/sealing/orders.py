"""`cubelake seal`: every gateway closes its volumes, and the janitor says what is left."""

import asyncio

from cubelake.catalog.log.replica import Replica
from cubelake.gateway.federation.routes import Routes
from cubelake.membership.gateways import Gateways
from cubelake.protocol.status import SealProgress
from cubelake.scheduling.tasks import answers_from
from cubelake.transport import Call

CALL_WAIT = 10.0


class SealNow(Call[SealProgress | None]):
    """For the volumes that are older than that one. Only the janitor has an answer."""

    before: int


async def seal_now(
    catalog: Replica, gateways: Gateways, routes: Routes, before: int | None
) -> SealProgress:
    """Safe to repeat, with the `before` of the first answer, until nothing is waiting."""
    call = SealNow(before or (await catalog.sync()).next_volume)
    own, others = await asyncio.gather(
        routes.handlers[SealNow](call, memoryview(b"")),
        answers_from(
            [link for link in gateways.siblings if link.up],
            lambda link: link.control.ask(call, CALL_WAIT),
        ),
    )
    answers = [own, *others.values()]
    unknown = SealProgress(call.before, 1, 0, "no gateway is looking after the site")
    return max(filter(None, answers), key=lambda one: one.waiting, default=unknown)
