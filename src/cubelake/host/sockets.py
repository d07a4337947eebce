"""A look at a connection that is kept for later use."""

import select
import socket


def was_closed(idle: socket.socket) -> bool:
    """An idle connection is readable only once the other end has closed it."""
    if not hasattr(select, "poll"):  # Windows, where `select` takes any descriptor
        return bool(select.select([idle], [], [], 0)[0])
    poller = select.poll()
    poller.register(idle, select.POLLIN)
    return bool(poller.poll(0))
