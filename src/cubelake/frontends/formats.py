"""`?format=` on the native API, for callers that would rather not read frames."""

from aiohttp import web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest
from cubelake.frontends.conversion.orders import Format
from cubelake.frontends.delivery import caller, convert_and_send, read_order

FORMATS: dict[str, tuple[Format, ...]] = {
    "/v1/extract": ("json", "csv", "wide-csv", "netcdf", "parquet", "covjson"),
    "/v1/download": ("grib",),
}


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
