"""A gateway's connections to one storage node."""

from typing import NamedTuple

from cubelake.config import NodeConfig
from cubelake.node.calls import all_disks_of
from cubelake.transport import Callee, Credentials, Member, Peer


class Lines(NamedTuple):
    """They are apart, so that nothing small queues behind a large field or answer."""

    control: Callee
    reads: Callee
    bulk: Callee
    writes: Callee
    log: Callee
    pulse: Callee  # These two reach a folder, whichever disk it has.
    inquiry: Callee

    @classmethod
    def to(cls, node: NodeConfig, credentials: Credentials) -> "Lines":
        lines = cls(*(Peer(node.name, node.host, node.port, credentials) for _ in cls._fields))
        for line in lines if node.disks else ():
            line.address_as(all_disks_of(node.name))
        return lines

    def of_disk(self, name: str) -> "Lines":
        """Over the same connections."""
        return Lines(*(Member(name, line.peer) for line in self))

    @property
    def addressed(self) -> list[Callee]:
        """Those whose calls are meant for one very disk."""
        return [self.control, self.reads, self.bulk, self.writes, self.log]
