"""Tells clients where to sign in, and fetches the provider's new keys when a token needs them."""

import contextlib

from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import NotFound, Unauthorized
from cubelake.frontends.delivery import token_in
from cubelake.gateway.http.common import GATEWAY, reply

routes = web.RouteTableDef()


@routes.get("/v1/sign-in")
async def sign_in(request: web.Request) -> web.Response:
    if (provider := request.app[GATEWAY].access.provider) is None:
        raise NotFound("this lake has no sign-in: ask its operator for a token")
    return reply(await provider.describe())


@web.middleware
async def await_new_keys(request: web.Request, handler: Handler) -> web.StreamResponse:
    """This comes before every route, so that the routes can check a token without waiting."""
    with contextlib.suppress(Unauthorized):  # The route refuses a malformed header.
        token = token_in(request.headers.get("Authorization", ""))
        if token and (provider := request.app[GATEWAY].access.provider_of(token)):
            await provider.look_for_key(token)
    return await handler(request)
