"""The storage node process, which serves the disks of one machine."""

import asyncio
import gc
import sys
from pathlib import Path

from cubelake.config import LakeConfig, NodeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.host.process import Background, halt, log_as, until_stopped
from cubelake.node.bay import OPENING, Bay
from cubelake.node.calls import PulseDisks, Vitals, all_disks_of
from cubelake.node.service import FOR_NODES, Commons, DiskService
from cubelake.node.storage.sharing import ThreadsOfTheDisk
from cubelake.runtime import runtime
from cubelake.security import tls
from cubelake.transport import Server
from cubelake.transport.admission import Grant

POLL = 0.01
SWITCH_INTERVAL = 0.0005  # seconds. See journal/many-disks.md.
UNLISTED = "its node started with a config that lacks it: deploy, and restart the node"
JOINED = "the node has `disks` now, which this gateway's config lacks: deploy, or reload"


class Node:
    def __init__(self, config: LakeConfig, section: NodeConfig, strict: bool) -> None:
        commons = Commons(config, section)
        self.server = Server(
            section.name, commons.credentials, {}, for_nodes=FOR_NODES, admit_guest=self._admit
        )
        self.server.serve(all_disks_of(section.name), {PulseDisks: self._pulse})
        if section.disks:
            self.server.stop_serving(section.name, JOINED)
        self._bays = {d.name: Bay(commons, d, self.server, strict) for d in section.all_disks()}
        self._background, self._silence = Background(), config.settings.silence

    async def open_disks(self) -> None:
        """Waits only briefly for the rest once one is open. Raises BadRequest if none can be."""
        bays, give_up = self._bays.values(), runtime().monotonic() + self._silence
        for bay in bays:
            self._background.spawn(bay.run())
        while any(bay.trouble == OPENING and not bay.service for bay in bays):
            if self._services() and runtime().monotonic() > give_up:
                return
            await asyncio.sleep(POLL)
        if not self._services():
            raise BadRequest("; ".join(bay.trouble for bay in bays))

    def stop(self) -> None:
        for bay in self._bays.values():
            if trouble := bay.may_hang():  # Python would wait for the hung thread.
                halt(trouble)
        for service in self._services():
            service.stop()
        self._background.cancel()
        self.server.close()

    def _services(self) -> list[DiskService]:
        return [bay.service for bay in self._bays.values() if bay.service]

    def _admit(self, ticket: bytes) -> Grant | None:
        return next(filter(None, (one.deposits.admit(ticket) for one in self._services())), None)

    async def _pulse(self, call: PulseDisks, body: memoryview) -> list[Vitals | str | None]:
        bays = self._bays
        return [
            bays[name].pulse(call.pulse, accepted) if name in bays else UNLISTED
            for name, accepted in call.disks.items()
        ]


async def serve(config_path: Path, name: str, *, strict: bool = False) -> None:
    """With `strict`, it refuses a file system that may lose what was synced."""
    log_as(name)
    config = load_config(config_path)
    section = config.locate(name).section
    assert isinstance(section, NodeConfig)
    address = tls.listen_address(config, section)
    node = Node(config, section, strict)
    asyncio.get_running_loop().set_default_executor(ThreadsOfTheDisk())
    # The loop takes the GIL back several times for each read, and waits this long for it each time.
    sys.setswitchinterval(SWITCH_INTERVAL)
    gc.freeze()  # before any disk is open, since one that is replaced must be collected
    await node.open_disks()
    await node.server.start(address, section.port)
    await until_stopped()
    node.stop()
