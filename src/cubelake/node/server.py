"""The storage node process, which serves the disks of one machine."""

import asyncio
import functools
import gc
import logging
from pathlib import Path

import msgspec
import xxhash

from cubelake.config import LakeConfig, NodeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.host.process import Background, halt, log_as, until_stopped
from cubelake.kernel.files import close_files_elsewhere
from cubelake.node.bay import LOOK_EVERY, OPENING, UNLISTED, Bay
from cubelake.node.calls import DisksReport, PulseDisks, Vitals, all_disks_of
from cubelake.node.service import FOR_NODES, Commons, DiskService
from cubelake.node.storage.sharing import ThreadsOfTheDisk
from cubelake.runtime import runtime
from cubelake.scheduling.threads import Threads
from cubelake.security import tls
from cubelake.transport import Server
from cubelake.transport.admission import Grant

log = logging.getLogger(__name__)
POLL = 0.01
JOINED = "the node has `disks` now, which this gateway's config lacks: deploy, or reload"


class Node:
    def __init__(self, config: LakeConfig, section: NodeConfig, strict: bool) -> None:
        self._commons = commons = Commons(config, section)
        self._strict, self._config_text = strict, b""
        self._threads = Threads(1, "config")
        self.server = Server(
            section.name, commons.credentials, {}, for_nodes=FOR_NODES, admit_guest=self._admit
        )
        self.server.dispatcher.crew = commons.reads.crew
        self.server.serve(
            all_disks_of(section.name), {PulseDisks: self._pulse, **commons.reads.handlers()}
        )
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

    def follow_config(self, path: Path) -> None:
        """Opens the disks that are added to its list, and lets go of those that are taken out."""
        if self._commons.section.disks:
            self._background.repeat(functools.partial(self._reread_config, path), LOOK_EVERY)

    async def _reread_config(self, path: Path) -> None:
        try:
            if (text := await self._threads.run(path.read_bytes)) != self._config_text:
                self._config_text = text
                self._take_disks(await self._threads.run(load_config, path))
        except OSError:  # A deploy replaces the file.
            self._config_text = b""
        except BadRequest as error:
            log.warning("it keeps its list of disks: %s", error)
            if isinstance(error.__cause__, OSError):
                self._config_text = b""

    def _take_disks(self, config: LakeConfig) -> None:
        site, _, section = config.locate(self._commons.section.name)
        if site != self._commons.site or not (isinstance(section, NodeConfig) and section.disks):
            raise BadRequest("the config has changed in a way that needs a restart")
        self._commons.note_disks(config, section)
        listed = {disk.name: disk for disk in section.disks}
        for name, disk in listed.items():
            if name not in self._bays:
                self._bays[name] = Bay(self._commons, disk, self.server, self._strict)
                self._background.spawn(self._bays[name].run())
        for name, bay in self._bays.items():
            bay.section, bay.is_listed = listed.get(name, bay.section), name in listed
        for service in self._services():
            service.take_share()

    async def stop(self) -> None:
        """A thread on a hung disk keeps the process alive, so the port and the locks go first."""
        bays = self._bays.values()
        troubles = [bay.may_hang() for bay in bays]
        self._background.cancel()
        self.server.close()
        await asyncio.gather(*[bay.close() for bay in bays])
        for trouble in filter(None, [*troubles, *(bay.may_hang() for bay in bays)]):
            halt(trouble)  # Python would wait for the hung thread.

    def _services(self) -> list[DiskService]:
        return [bay.service for bay in self._bays.values() if bay.service]

    def _admit(self, ticket: bytes) -> Grant | None:
        return next(filter(None, (one.deposits.admit(ticket) for one in self._services())), None)

    async def _pulse(self, call: PulseDisks, body: memoryview) -> DisksReport:
        bays = self._bays
        answers = [
            bays[name].pulse(call.pulse, accepted) if name in bays else UNLISTED
            for name, accepted in call.disks.items()
        ]
        digest = _digest(answers)
        return DisksReport(runtime().wall_time(), digest, None if digest == call.known else answers)


def _digest(answers: list[Vitals | str | None]) -> int:
    """The limit for expiry runs on with the clock, so only its lead counts, to 0.1 s."""
    now = runtime().monotonic()

    def timeless(vitals: Vitals) -> Vitals:
        lead = vitals.expiry_limit and round(vitals.expiry_limit - now, 1)
        return msgspec.structs.replace(vitals, clock=0.0, expiry_limit=lead)

    lasting = [timeless(one) if isinstance(one, Vitals) else one for one in answers]
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(lasting))


async def serve(config_path: Path, name: str, *, strict: bool = False) -> None:
    """With `strict`, it refuses a file system that may lose what was synced."""
    log_as(name)
    config = load_config(config_path)
    section = config.locate(name).section
    assert isinstance(section, NodeConfig)
    address = tls.listen_address(config, section)
    node = Node(config, section, strict)
    asyncio.get_running_loop().set_default_executor(ThreadsOfTheDisk())
    if runtime().shows_cache:  # A simulation must not have threads of the kernel's.
        close_files_elsewhere()
    gc.freeze()  # before any disk is open, since one that is replaced must be collected
    await node.open_disks()
    await node.server.start(address, section.port)
    node.follow_config(config_path)
    await until_stopped()
    await node.stop()
