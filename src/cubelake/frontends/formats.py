"""Results for callers that would rather not read frames: by `?format=`, and in events."""

import asyncio
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest, TooLarge
from cubelake.frontends.conversion.converter import CONVERTER
from cubelake.frontends.conversion.orders import Format, Order, checked_chunks
from cubelake.frontends.delivery import caller, convert_and_send, read_order
from cubelake.gateway.http.events import Extracted
from cubelake.protocol.api import Query
from cubelake.query.events import check_reached

FORMATS: dict[str, tuple[Format, ...]] = {
    "/v1/extract": ("json", "csv", "wide-csv", "netcdf", "parquet", "covjson"),
    "/v1/download": ("grib",),
}
MOST_RESULT_BYTES = 4 << 20


@web.middleware
async def answer_in_format(request: web.Request, handler: Handler) -> web.StreamResponse:
    if not request.query_string or request.path not in FORMATS or request.method != "POST":
        return await handler(request)
    asked, offered = request.query.get("format", "frames"), FORMATS[request.path]
    known = {"format"} if asked in ("frames", "grib") else {"format", "lacking"}
    if stray := sorted(set(request.query) - known):  # An ignored `as_of` would mislead.
        raise BadRequest(f"only `format` goes in the URL: put {stray[0][:64]!r} in the body")
    if asked == "frames":
        return await handler(request)
    subject, token = caller(request)
    for form in offered:
        if form == asked:
            order = await read_order(request, subject, token, form)
            order.lacking = request.query.getall("lacking", [])
            return await convert_and_send(request, subject, order)
    raise BadRequest(f"`format` must be one of frames, {', '.join(offered)}")


async def extract_as_json(request: web.Request, query: Query) -> Extracted:
    """The results that events carry over HTTP."""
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
