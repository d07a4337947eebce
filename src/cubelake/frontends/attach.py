"""Adds the front ends to a gateway's application."""

from aiohttp import web

from cubelake.frontends import missing, sign_in
from cubelake.frontends.conversion.converter import CONVERTER, Converter
from cubelake.frontends.edr import routes as edr
from cubelake.frontends.edr.collections import Collections
from cubelake.frontends.events import extract_as_json
from cubelake.frontends.formats import answer_in_format
from cubelake.frontends.openapi import routes as openapi
from cubelake.frontends.polytope import routes as polytope
from cubelake.frontends.polytope.jobs import Jobs
from cubelake.frontends.stac import routes as stac
from cubelake.frontends.web import places, stations
from cubelake.frontends.web import routes as page
from cubelake.frontends.zarr import routes as zarr
from cubelake.gateway.http.common import GATEWAY
from cubelake.gateway.http.events import EXTRACT


def attach_frontends(app: web.Application) -> None:
    gateway = app[GATEWAY]
    app[CONVERTER] = converter = Converter(gateway.gateways.config, gateway.gateways.name)
    app[polytope.JOBS] = Jobs(gateway.settings, gateway.background, converter)
    app[edr.COLLECTIONS] = Collections(gateway)
    app[missing.MISSING_LISTS] = missing.MissingLists(gateway.settings.result_lifetime)
    app[EXTRACT] = extract_as_json
    app.middlewares.extend([sign_in.await_new_keys, answer_in_format, edr.refuse_as_ogc])
    for module in (polytope, edr, openapi, page, places, stations, sign_in, missing, zarr, stac):
        app.add_routes(module.routes)

    async def close(_: web.Application) -> None:
        converter.close()

    app.on_cleanup.append(close)
