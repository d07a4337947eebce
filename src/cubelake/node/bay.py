"""One of a node's folders, in which disks come and go while the node runs."""

import asyncio
import contextlib
import gc
import logging
from collections.abc import Awaitable, Coroutine
from pathlib import Path

from cubelake.config import DiskConfig
from cubelake.errors import BadRequest, Unavailable
from cubelake.host.file_systems import require_fit, require_mounted
from cubelake.host.process import disk_name, until_tick
from cubelake.node.calls import HistoryMark, Pulse, Vitals
from cubelake.node.service import Commons, DiskService
from cubelake.node.storage.files import Anchor
from cubelake.node.storage.watchdog import WENT_BACK
from cubelake.scheduling.threads import Threads
from cubelake.transport import Server

log = logging.getLogger(__name__)
LOOK_EVERY = 1.0  # seconds
CLOSE_WAIT = 2.0  # A hung disk may never let go, and the next one does not wait for that.
OPENING = "its disk is being opened"
UNLISTED = "its node's config lacks it: deploy"


class Bay:
    def __init__(self, commons: Commons, section: DiskConfig, server: Server, strict: bool) -> None:
        """With `strict`, it refuses a file system that may lose what was synced."""
        self.section = section  # The node changes these two with its config.
        self.is_listed = True
        self.service: DiskService | None = None
        self.trouble = OPENING  # while there is no service
        self._commons, self._server, self._strict = commons, server, strict
        self._threads = Threads(None, "bay")  # The service's own may all be hung.
        self._leaving: set[asyncio.Task[None]] = set()  # for disks that were here before
        self._is_opening = False
        server.stop_serving(section.name, OPENING)

    @property
    def _folder(self) -> Path:
        return Path(self.section.data)

    def pulse(self, call: Pulse, accepted: tuple[str, HistoryMark] | None) -> Vitals | str | None:
        """As in PulseDisks."""
        if not self.service:
            return self.trouble
        disk_name.set(self.section.name)
        try:
            if not accepted:
                self.service.check()
                return None
            call.accepted, call.accepted_history = accepted
            return self.service.pulse_at_once(call)
        except Unavailable as error:
            return str(error)

    def may_hang(self) -> str | None:
        """Why a thread that works for this folder may never end, if so."""
        if self.service and self.service.watchdog.trouble:
            return self.service.watchdog.trouble
        if self._leaving:
            return "a disk that was let go has not answered"
        return None if self.service or not self._is_opening else OPENING

    async def run(self) -> None:
        """Serves whichever disk is in the folder, until it is cancelled."""
        if self._commons.section.disks:
            disk_name.set(self.section.name)
        while True:
            section = self.section
            if not self.is_listed:
                self._note_trouble(UNLISTED)
            elif opened := await self._try_to_open():
                await self._serve(section, *opened)
                del opened
            await asyncio.sleep(until_tick(LOOK_EVERY))

    async def _try_to_open(self) -> tuple[Anchor, DiskService] | None:
        self._is_opening = True
        try:
            found = await self._threads.run(self._folder_identity)
            opening = asyncio.ensure_future(self._threads.run(self._open))
            while not (await asyncio.wait([opening], timeout=LOOK_EVERY))[0]:
                if found and await self._threads.run(self._folder_identity) != found:
                    self._leave(self._let_go_once_open(opening))
                    return None
            return opening.result()
        except Exception as error:  # Whatever a bad disk causes, the others go on.
            self._note_trouble(str(error))
            return None
        finally:
            self._is_opening = False

    def _folder_identity(self) -> tuple[int, int] | None:
        try:
            status = self._folder.stat()
        except OSError:
            return None
        return status.st_dev, status.st_ino

    async def _let_go_once_open(self, opening: Awaitable[tuple[Anchor, DiskService]]) -> None:
        """For a disk that hung while it was opened, and has been replaced."""
        with contextlib.suppress(Exception):  # Its errors no longer matter.
            anchor, service = await opening
            anchor.cut()
            await self._let_go(service)

    def _leave(self, letting_go: Coroutine[None, None, None]) -> asyncio.Task[None]:
        self._leaving.add(leaving := asyncio.create_task(letting_go))
        leaving.add_done_callback(self._leaving.remove)
        return leaving

    async def close(self) -> None:
        """Lets go of the disk, unless that hangs. Call it once `run` has been cancelled."""
        if service := self.service:
            service.stop()
            await asyncio.wait([self._leave(self._let_go(service))], timeout=CLOSE_WAIT)

    def _open(self) -> tuple[Anchor, DiskService]:
        """A folder that is missing may be on a disk that is not mounted, so it is not made.

        The exception is when a node with one folder starts, since its unit waits for the mount.
        """
        if self._strict:
            require_mounted(self._folder)
            require_fit(self.section.name, self._folder, self._commons.settings.zfs_syncs)
        if self.trouble == OPENING and not self._commons.section.disks:
            self._folder.mkdir(parents=True, exist_ok=True)
        if not self._folder.is_dir():
            raise BadRequest(f"there is no folder {self._folder}: mount its disk, or make it")
        anchor = Anchor(self._folder)
        try:
            return anchor, DiskService(self._commons, self.section, anchor.path)
        except Exception as error:
            anchor.discard()
            if isinstance(error, OSError):  # It names the anchor, which no operator knows.
                raise BadRequest(f"cannot use {self._folder}: {error.strerror}") from error
            raise

    async def _serve(self, section: DiskConfig, anchor: Anchor, service: DiskService) -> None:
        service.take_share()  # A disk may have been added while this one was opened.
        self.service, handlers = service, service.handlers()
        for addressee in (self.section.name, service.addressee):
            self._server.serve(addressee, handlers)
        self._commons.reads.disks[service.addressee] = service.reads
        service.background.spawn(service.look_after_disk())
        log.info("serving %d volumes", len(service.disk.numbers()))
        why = await self._until_changed(section, service)
        self.service = None
        self._note_trouble(why)
        self._server.stop_serving(service.addressee, why)
        del self._commons.reads.disks[service.addressee]
        service.stop()
        anchor.cut()
        await asyncio.wait([self._leave(self._let_go(service))], timeout=CLOSE_WAIT)

    async def _let_go(self, service: DiskService) -> None:
        with contextlib.suppress(OSError):
            await self._threads.run(service.close)
        while service.watchdog.is_busy:
            await asyncio.sleep(LOOK_EVERY)
        # The errors of its last calls hold its files open, in cycles.
        asyncio.get_running_loop().call_later(LOOK_EVERY, gc.collect)

    async def _until_changed(self, section: DiskConfig, service: DiskService) -> str:
        while await self._threads.run(service.disk.is_in, self._folder):
            if service.watchdog.went_back:
                return WENT_BACK
            if not self.is_listed or self.section != section:
                return "its entry in the config has changed"
            await asyncio.sleep(until_tick(LOOK_EVERY))
        return f"its disk is no longer in {self._folder}"

    def _note_trouble(self, why: str) -> None:
        if why != self.trouble:
            log.warning(why)
        self.trouble = why
        self._server.stop_serving(self.section.name, why)
