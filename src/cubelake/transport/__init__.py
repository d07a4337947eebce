"""Calls between cubelake's own processes: multiplexed, cancellable, with bodies left uncopied."""

from cubelake.transport.call import Call, Credentials, Reply
from cubelake.transport.peer import Peer
from cubelake.transport.server import Server

__all__ = ["Call", "Credentials", "Peer", "Reply", "Server"]
