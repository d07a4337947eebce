"""Adds the front ends to a gateway's application."""

from aiohttp import web

from cubelake.frontends import delivery, sign_in
from cubelake.frontends.conversion.converter import CONVERTER, Converter
from cubelake.frontends.edr import routes as edr
from cubelake.frontends.edr.collections import Collections
from cubelake.frontends.formats import answer_in_format, extract_as_json
from cubelake.frontends.openapi import document as openapi
from cubelake.frontends.polytope import routes as polytope
from cubelake.frontends.polytope.jobs import Jobs
from cubelake.frontends.stac import routes as stac
from cubelake.frontends.web import places
from cubelake.frontends.web import routes as page
from cubelake.frontends.zarr import routes as zarr
from cubelake.gateway.http.common import GATEWAY
from cubelake.gateway.http.events import EXTRACT


def attach_frontends(app: web.Application) -> None:
    gateway = app[GATEWAY]
    app[CONVERTER] = converter = Converter(gateway.gateways.config, gateway.gateways.name)
    app[polytope.JOBS] = Jobs(gateway.settings, gateway.background, converter)
    app[edr.COLLECTIONS] = Collections(gateway)
    app[delivery.MISSING_LISTS] = delivery.MissingLists(gateway.settings.result_lifetime)
    app[EXTRACT] = extract_as_json
    app.middlewares.extend([sign_in.await_new_keys, answer_in_format, edr.refuse_as_ogc])
    for module in (polytope, edr, openapi, page, places, sign_in, delivery, zarr, stac):
        app.add_routes(module.routes)

    async def close(_: web.Application) -> None:
        converter.close()

    app.on_cleanup.append(close)
