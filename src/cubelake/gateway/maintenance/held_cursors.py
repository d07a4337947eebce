"""Keeps named cursors waiting while a site may lack the moves from its maintenance."""

from collections.abc import Iterable
from typing import Any

from cubelake.catalog.log.replica import Replica
from cubelake.catalog.view import View
from cubelake.errors import Unavailable
from cubelake.gateway.subscriptions.calls import ForgetCursor, Look, SaveCursor
from cubelake.gateway.subscriptions.sources import names_of
from cubelake.protocol.status import awaiting_text
from cubelake.transport import Call
from cubelake.transport.server import Handlers


def unless_cursor_is_held(catalog: Replica, site: str, handlers: Handlers) -> Handlers:
    async def guarded(call: Call[Any], body: memoryview) -> Any:
        if catalog.view.holds:
            view = await catalog.current()
            streams = (one for name in _logs_of(view, call) for one in view.streams_in(name))
            if awaited := view.awaited_for(streams):
                raise Unavailable(f"the cursor must wait, since {awaiting_text(site, awaited)}")
        return await handlers[type(call)](call, body)

    return handlers | {
        kind: guarded for kind in (Look, SaveCursor, ForgetCursor) if kind in handlers
    }


def _logs_of(view: View, call: Call[Any]) -> Iterable[str]:
    """Returns the logs in which the call reads or changes a cursor."""
    match call:
        case Look() if call.cursor:
            return names_of(view.narrowed(call.projects), call.followed)
        case SaveCursor():
            return [call.cursor.stream]
        case ForgetCursor() if call.stream:
            return [call.stream]
        case ForgetCursor():
            return {one.source for one in view.streams_changed_since(-1)}
    return ()
