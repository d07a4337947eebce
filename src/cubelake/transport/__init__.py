"""Calls between cubelake's own processes: multiplexed, cancellable, with bodies left uncopied."""

from cubelake.transport.bundles import Bundling
from cubelake.transport.call import Call, Credentials, Reply
from cubelake.transport.congestion import LongLink
from cubelake.transport.peer import Callee, Member, Peer
from cubelake.transport.server import Server
