"""The routes, and the one place where errors become responses."""

import logging

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from cubelake.errors import BadRequest, CubelakeError, Problem
from cubelake.gateway.assembly import Gateway
from cubelake.gateway.http import copies, events, listings, operations, reads, writes
from cubelake.gateway.http.anonymous import AnonymousConnections
from cubelake.gateway.http.common import (
    ANONYMOUS,
    GATEWAY,
    MOST_JSON_BYTES,
    catch_up_first,
    note,
    refusal,
    reply,
)
from cubelake.gateway.http.observing import add_id_and_timings, observe
from cubelake.host.process import request_id
from cubelake.protocol.answer import TILES_HEADER
from cubelake.protocol.formats import FORMAT, FORMAT_HEADER
from cubelake.transport import LongLink
from cubelake.transport.encrypted import Encrypted

log = logging.getLogger(__name__)


@web.middleware
async def answer_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        _refuse_other_clients(request)
        return await handler(request)
    except CubelakeError as error:
        return refusal(error)
    except web.HTTPClientError as error:
        code = "too_large" if error.status == 413 else error.reason.lower().replace(" ", "_")
        note(outcome=code)
        response = reply(Problem(code, error.text or error.reason), error.status)
        response.headers.extend({"Allow": error.headers["Allow"]} if error.status == 405 else {})
        return response
    except (web.HTTPException, ConnectionError):
        raise
    except UnicodeEncodeError:  # Bytes of a URL or header that are not UTF-8 decode to surrogates.
        return refusal(BadRequest("the request holds text that is not valid UTF-8"))
    except Exception:
        log.exception("a request failed")
        return refusal(CubelakeError(f"the gateway failed; its log has request {request_id.get()}"))


def _refuse_other_clients(request: web.Request) -> None:
    """An earlier release's client names no format, and is known by having no User-Agent either."""
    headers = request.headers
    is_earlier = TILES_HEADER in headers and hdrs.USER_AGENT not in headers
    if headers.get(FORMAT_HEADER, "" if is_earlier else str(FORMAT)) != str(FORMAT):
        raise BadRequest(
            f"the lake runs format {FORMAT}, and this client is of"
            " another: upgrade it with pip to the lake's release, and the same program will work."
            " A program that reads frames itself must send a User-Agent"
        )


async def before_headers(request: web.Request, response: web.StreamResponse) -> None:
    add_id_and_timings(response)
    LongLink.under(transport := request.transport)  # An analyst may be as far as another site.
    if isinstance(transport, Encrypted) and transport.is_worn:  # Its successor has new TLS keys.
        response.force_close()
        response.headers["Connection"] = "close"


def make_app(gateway: Gateway) -> web.Application:
    middlewares = [observe, answer_errors, catch_up_first]
    app = web.Application(middlewares=middlewares, client_max_size=MOST_JSON_BYTES)
    app[GATEWAY], app[ANONYMOUS] = gateway, AnonymousConnections()
    app.on_response_prepare.append(before_headers)
    for module in (reads, listings, writes, copies, events, operations):
        app.add_routes(module.routes)
    return app
