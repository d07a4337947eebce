"""Log lines that let one request be followed from process to process."""

import asyncio
from collections.abc import Callable
from typing import Any

from cubelake.errors import CubelakeError
from cubelake.host.process import log_facts, request_id
from cubelake.runtime import runtime
from cubelake.transport.server import Handler


def traced(handler: Handler, id_of: Callable[[Any], str], slow: float = 0.0) -> Handler:
    """Logs, under the request's id, each call that fails or takes at least `slow` seconds."""

    async def handle(call: Any, body: memoryview) -> Any:
        request_id.set(id_of(call))
        began, facts = runtime().monotonic(), {"call": type(call).__name__, "outcome": "ok"}
        try:
            return await handler(call, body)
        except asyncio.CancelledError:
            facts["outcome"] = "cancelled"
            raise
        except Exception as error:
            code = error.code if isinstance(error, CubelakeError) else "internal"
            facts |= {"outcome": code, "error": str(error)[:300]}
            raise
        finally:
            seconds = runtime().monotonic() - began
            if seconds >= slow or "error" in facts:
                asyncio.get_running_loop().call_soon(log_call, facts, seconds)  # after the reply

    return handle


def log_call(facts: dict[str, str], seconds: float) -> None:
    log_facts("call", facts | {"seconds": round(seconds, 4)})
