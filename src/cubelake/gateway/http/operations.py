"""Routes for finding gateways, and for operators."""

import hmac
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from cubelake.catalog.log.moving import obey_move
from cubelake.catalog.records import SetQuota
from cubelake.errors import BadRequest, Forbidden, NotFound, Unauthorized
from cubelake.gateway.http.common import (
    GATEWAY,
    authorize,
    bearer_token,
    confirm,
    is_behind,
    note,
    read_body,
    reply,
    welcome,
)
from cubelake.gateway.metrics import render_without_catalog
from cubelake.gateway.operations.access import revocation_name
from cubelake.gateway.operations.status import project_use
from cubelake.gateway.upkeep.catalog.drains import ordered_drains, until_enrolled
from cubelake.gateway.upkeep.catalog.timekeeping import accept_clocks
from cubelake.gateway.upkeep.sealing.orders import seal_now
from cubelake.protocol.api import Sites
from cubelake.protocol.operations import MOVE_PATH, RESUME_PATH, MoveOrder, ResumeOrder
from cubelake.protocol.status import MaintenanceOrder, MaintenanceReceipt
from cubelake.query import parse_expiry
from cubelake.scheduling.tasks import all_of
from cubelake.security import tokens
from cubelake.security.keys import derive

routes = web.RouteTableDef()
Order = TypeVar("Order", MoveOrder, ResumeOrder)
Name = Annotated[str, msgspec.Meta(min_length=1, max_length=tokens.LONGEST_SUBJECT)]


class DrainOrder(msgspec.Struct, forbid_unknown_fields=True):
    node: str
    drain: bool = True


class QuotaOrder(msgspec.Struct, forbid_unknown_fields=True):
    """The most GRIB that a project may keep at this site. Null removes the limit."""

    project: str
    bytes: Annotated[int, msgspec.Meta(ge=0, le=1 << 62)] | None


class SealOrder(msgspec.Struct, forbid_unknown_fields=True):
    before: Annotated[int, msgspec.Meta(gt=0, lt=1 << 62)] | None = None


class TokenOrder(msgspec.Struct, forbid_unknown_fields=True):
    subject: Name
    role: str = "read"
    site: str | None = None
    lifetime: str = "30d"
    projects: list[str] = []


class Revocation(msgspec.Struct, forbid_unknown_fields=True):
    id: Name | None = None
    subject: Name | None = None
    keep_issued: bool = False  # whether the tokens that were issued with those go on working


class Readmission(msgspec.Struct, forbid_unknown_fields=True):
    subject: Name


@routes.get("/v1/health")
async def health(request: web.Request) -> web.Response:
    request.app[GATEWAY].require_healthy()
    return reply({"status": "ok"})


@routes.get("/v1/sites")
async def sites(request: web.Request) -> web.Response:
    authorize(request, "read")
    gateway = request.app[GATEWAY]
    closed = sorted({*gateway.catalog.view.sites_in_maintenance} - {*gateway.accounts.in_doubt()})
    if not gateway.catalog.view.maintenance.serves:
        closed = [gateway.site_name]
    return reply(Sites(gateway.site_name, gateway.gateways.config.urls(), closed))


@routes.get("/v1/status")
async def status(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    async with gateway.admission.surveying(reader.subject):
        return reply(await gateway.status(reader, is_behind()))


@routes.get("/metrics")
async def metrics(request: web.Request) -> web.Response:
    if (gateway := request.app[GATEWAY]).catalog.ready:
        reader = authorize(request, "read")
        async with gateway.admission.surveying(reader.subject):
            text = gateway.metrics.render(await gateway.status(reader, is_behind()))
    else:
        gateway.access.identify_unchecked(bearer_token(request))
        text = render_without_catalog()
    return web.Response(body=text, headers={"Content-Type": CONTENT_TYPE_PLAIN_0_0_4})


@routes.post("/v1/admin/reload")
async def reload(request: web.Request) -> web.Response:
    authorize(request, "admin")
    return reply({"config": request.app[GATEWAY].reload()})


async def _order_with_key(request: web.Request, kind: type[Order], command: str) -> Order:
    gateway, shown = request.app[GATEWAY], bearer_token(request)
    refusal = Unauthorized(f"only `cubelake {command}` does that, with the lake's secret")
    try:
        order = await read_body(request, kind)
    except BadRequest:  # A key is good for one order, so without that it proves nothing.
        raise refusal from None
    key = derive(gateway.credentials.secret, order.label(gateway.site_name)).hex()
    if not hmac.compare_digest(shown.encode(), key.encode()):
        raise refusal
    welcome(request)
    return order


@routes.post(MOVE_PATH)
async def move_catalog(request: web.Request) -> web.Response:
    order = await _order_with_key(request, MoveOrder, "catalog move")
    note(stage=order.stage, store=order.store)
    await obey_move(request.app[GATEWAY].catalog, order)
    return reply(order)


@routes.post(RESUME_PATH)
async def resume(request: web.Request) -> web.Response:
    order = await _order_with_key(request, ResumeOrder, "site resume")
    resumer = request.app[GATEWAY].resumer
    return reply(await (resumer.awaited() if order.turn is None else resumer.resume(order.turn)))


@routes.post("/v1/admin/drain")
async def drain(request: web.Request) -> web.Response:
    authorize(request, "admin")
    gateway, order = request.app[GATEWAY], await read_body(request, DrainOrder)
    if not (disks := [disk.name for disk in gateway.nodes.named(order.node)]):
        raise NotFound(f"{gateway.site_name} has no node named {order.node!r}, and no such disk")
    view, copies = await gateway.catalog.sync(), gateway.nodes.copies
    left = gateway.nodes.all.keys() - view.draining - set(disks)
    if order.drain and len(left) < copies:
        kind = "disks" if any(disk.machine for disk in gateway.nodes.all.values()) else "nodes"
        raise BadRequest(f"that would leave {len(left)} {kind} for {copies} copies: add one")
    note(node=order.node, drain=order.drain)
    await until_enrolled(gateway.catalog, gateway.nodes.named(order.node))
    records = ordered_drains(gateway.nodes, order.node, order.drain)
    await all_of([gateway.catalog.propose(record) for record in records])
    return reply(order)


@routes.post("/v1/admin/maintenance")
async def maintenance(request: web.Request) -> web.Response:
    authorize(request, "admin")
    gateway, order = request.app[GATEWAY], await read_body(request, MaintenanceOrder)
    if order.stopped and not order.end:
        raise BadRequest("sites are named as stopped only to end a maintenance")
    note(end=order.end, stopped=order.stopped, still_closed=order.still_closed)
    if order.still_closed is not None:
        if order.end:
            raise BadRequest("still_closed is about another site, and does not go with end")
        await gateway.accounts.vouch(gateway.routes.check_site(order.still_closed))
        return reply(MaintenanceReceipt(order.still_closed, [gateway.site_name], []))
    closer = gateway.closer
    return reply(await (closer.end(order.stopped) if order.end else closer.begin()))


@routes.post("/v1/admin/accept-clocks")
async def accept_the_clocks(request: web.Request) -> web.Response:
    authorize(request, "admin")
    gateway = request.app[GATEWAY]
    return reply({"time": await accept_clocks(gateway.catalog, gateway.nodes.clock)})


@routes.put("/v1/admin/quotas")
async def set_quota(request: web.Request) -> web.Response:
    authorize(request, "admin")
    gateway, order = request.app[GATEWAY], await read_body(request, QuotaOrder)
    note(project=tokens.check_project(order.project), quota=order.bytes)
    await gateway.catalog.propose(SetQuota(order.project, order.bytes))
    return reply(project_use(gateway.catalog.view, order.project))


@routes.post("/v1/admin/seal")
async def seal(request: web.Request) -> web.Response:
    authorize(request, "admin")
    order = await read_body(request, SealOrder) if request.can_read_body else SealOrder()
    gateway = request.app[GATEWAY]
    if not gateway.settings.sealing:
        raise BadRequest("the setting `sealing` is off")
    return reply(await seal_now(gateway.catalog, gateway.gateways, gateway.routes, order.before))


@routes.post("/v1/admin/tokens")
async def issue_token(request: web.Request) -> web.Response:
    admin = authorize(request, "admin")
    gateway, order = request.app[GATEWAY], await read_body(request, TokenOrder)
    if order.site is not None:
        gateway.routes.check_site(order.site)
    if admin.site is not None and order.role != "read" and order.site != admin.site:
        raise Forbidden(f"{admin.subject!r} may give rights over {admin.site!r} only")
    if foreign := [name for name in order.projects if not tokens.is_member(admin.sees, name)]:
        raise Forbidden(f"{admin.subject!r} is not a member of {foreign[0][:80]!r}")
    if order.projects:  # Its first run can then begin even while a site is silent.
        await gateway.registry.announce_projects()
    confined = admin.site or order.site  # so that a site's admin can revoke what it issues
    now = gateway.nodes.now()
    lifetime, secret = parse_expiry(order.lifetime, now) - now, gateway.credentials.secret
    token = tokens.issue(
        secret,
        order.subject,
        order.role,
        site=confined,
        lifetime=lifetime,
        now=now,
        issued=await gateway.access.record_issue(order.subject, confined),
        projects=order.projects,
        issuers=gateway.access.issuers_for(admin),
        earned=admin.earned,
        earned_at=admin.earned_at,
    )
    identity = tokens.verify(secret, token, 0.0)
    await confirm(request)  # The token's own entry may have come after the admin's revocation.
    await gateway.token_lister.add(identity)
    note(issued=identity.id, to=identity.subject, role=identity.role, site=identity.site)
    note(projects=identity.projects)
    return reply({"token": token, "id": identity.id, "expires": identity.expires})


@routes.post("/v1/read-token")
async def issue_read_token(request: web.Request) -> web.Response:
    gateway = request.app[GATEWAY]
    reader = authorize(request, "read").for_reading(gateway.nodes.now())
    token = tokens.sign(gateway.credentials.secret, reader)
    return reply({"token": token, "id": reader.id, "expires": reader.expires})


@routes.get("/v1/admin/tokens")
async def list_tokens(request: web.Request) -> web.Response:
    return reply(await request.app[GATEWAY].token_lister.list_for(authorize(request, "admin")))


@routes.post("/v1/admin/readmissions")
async def readmit(request: web.Request) -> web.Response:
    admin = authorize(request, "admin")
    subject = (await read_body(request, Readmission)).subject
    note(readmitted=revocation_name(admin.site, None, subject))
    return reply({"unreached": await request.app[GATEWAY].access.readmit(admin.site, subject)})


@routes.post("/v1/admin/revocations")
async def revoke(request: web.Request) -> web.Response:
    admin = authorize(request, "admin")
    order = await read_body(request, Revocation)
    if (order.id is None) == (order.subject is None):
        raise BadRequest("give either a token's `id` or a `subject`")
    note(revoked=revocation_name(admin.site, order.id, order.subject))
    gateway = request.app[GATEWAY]
    await gateway.token_lister.require_revocable(admin, order.id, order.subject)
    unreached = await gateway.access.revoke(admin.site, order.id, order.subject, order.keep_issued)
    if not order.keep_issued:
        older = await gateway.token_lister.end_older_tokens(admin, order.id, order.subject)
        unreached += [site for site in older.unreached if site not in unreached]
        if older.tokens:
            return reply({"unreached": unreached, "of_unknown_issuer": older.tokens})
    return reply({"unreached": unreached})
