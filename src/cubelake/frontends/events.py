"""The results that events carry over HTTP."""

import asyncio
from pathlib import Path

import msgspec
from aiohttp import web

from cubelake.errors import TooLarge
from cubelake.frontends.conversion.chunks import checked_chunks
from cubelake.frontends.conversion.converter import CONVERTER
from cubelake.frontends.conversion.orders import Order
from cubelake.frontends.delivery import caller
from cubelake.gateway.http.events import Extracted
from cubelake.protocol.api import Query
from cubelake.query.events import check_reached

MOST_RESULT_BYTES = 4 << 20


async def extract_as_json(request: web.Request, query: Query) -> Extracted:
    converter, (subject, token) = request.app[CONVERTER], caller(request)
    order = Order(token, "json", msgspec.json.encode(query))
    with converter.admitting(subject, order):
        product = await converter.convert(subject, order)
        try:
            check_reached(product.missing)
            if product.size > MOST_RESULT_BYTES:
                raise TooLarge(
                    f"an event's result may take {MOST_RESULT_BYTES:,} bytes, not {product.size:,}:"
                    " use `reduce`, or extract it by the event's key"
                )
            with Path(product.path).open("rb") as file:
                text = await asyncio.to_thread(b"".join, checked_chunks(file, product.checksums))
        finally:
            converter.discard(product)
    # A server-sent event is one line.
    return Extracted(msgspec.json.format(text, indent=-1), product.fields, product.missing)
