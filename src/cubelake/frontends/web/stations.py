"""A table of stations that was dropped on the page, read by the client's own rules."""

from typing import Any

import msgspec
from aiohttp import web

from cubelake.client.inputs.columns import Named
from cubelake.client.inputs.stations import read_csv
from cubelake.gateway.http.bodies import decode_json
from cubelake.gateway.http.common import GATEWAY, authorize, read_bytes
from cubelake.gateway.http.reads import body_turn
from cubelake.scheduling.effort import charge

MOST_BYTES = 1 << 20
EFFORT_A_BYTE = 50
routes = web.RouteTableDef()


class StationTable(msgspec.Struct, forbid_unknown_fields=True):
    csv: str
    name: str | None = None  # This and the next two are titles of its columns.
    latitude: str | None = None
    longitude: str | None = None


class Stations(msgspec.Struct):
    """A feature, as a request takes it."""

    type: str
    points: list[Any]
    names: list[str] | msgspec.UnsetType = msgspec.UNSET
    ids: list[str] | msgspec.UnsetType = msgspec.UNSET


@routes.post("/v1/stations")
async def stations(request: web.Request) -> web.Response:
    reader, gateway = authorize(request, "read"), request.app[GATEWAY]
    async with gateway.admission.opening(reader.subject), body_turn(request, reader.subject):
        body = await read_bytes(request, MOST_BYTES)
        text = await gateway.threads.run_anywhere(_stations_as_json, body)
        return web.Response(body=text, content_type="application/json")


def _stations_as_json(body: bytearray) -> bytes:
    charge(EFFORT_A_BYTE * len(body))
    table = decode_json(body, StationTable)
    named = Named(table.name, table.latitude, table.longitude)
    return msgspec.json.encode(Stations(**read_csv(table.csv, "the table", named)))
