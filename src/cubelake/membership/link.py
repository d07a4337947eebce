"""Connections to one process, watched by a heartbeat."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from typing import Any

from cubelake.config import Settings
from cubelake.errors import Unavailable
from cubelake.runtime import runtime
from cubelake.transport import Callee

LATE_AFTER = 0.25  # seconds beyond two round trips, for a heartbeat
LOOK_EVERY = 0.05


class Link:
    """When a heartbeat fails, so does every call in flight: nothing waits on a silent peer."""

    def __init__(
        self,
        control: Callee,
        others: Sequence[Callee],
        settings: Settings,
        pulse: Callee | None = None,
    ) -> None:
        """The `others` are kept connected. Heartbeats go over `control`, or else over `pulse`."""
        self.name = control.name
        self.control = control
        self._up = False
        self.on_change: Callable[[Any], None] = lambda link: None
        self.trouble: str | None = None  # why its last heartbeat failed
        self.outages = 0
        self.tried = asyncio.Event()
        self.heard = runtime().monotonic()
        self.round_trip = 0.0
        self._usual_trip = 0.0  # which one slow heartbeat hardly moves
        self._asked: float | None = None  # when the heartbeat that is awaited went out
        self._others = others
        self._pulse = pulse or control
        self._settings = settings

    @property
    def up(self) -> bool:
        return self._up

    @up.setter
    def up(self, is_up: bool) -> None:
        if is_up != self._up:
            self._up = is_up
            self.on_change(self)

    async def beat(self, timeout: float) -> None:
        """Ask the peer, and keep what it says."""
        raise NotImplementedError

    async def check(self) -> None:
        began, woke = runtime().monotonic(), list[float]()
        midway = asyncio.get_running_loop().call_later(
            self._settings.silence / 2, lambda: woke.append(runtime().monotonic())
        )
        self._asked = began
        try:
            await self.beat(self._settings.silence)
        except Unavailable as error:
            if not self._was_stalled(began, woke[0] if woke else runtime().monotonic()):
                self.close()
            self.trouble = str(error)
        else:
            self.note_answer(began, runtime().monotonic())
            for peer in self._others:
                peer.warm()
        finally:
            midway.cancel()
            self._asked = None
        self.tried.set()

    def note_answer(self, asked: float, answered: float) -> None:
        self.up, self.heard, self.trouble = True, answered, None
        self.round_trip = answered - asked
        self._usual_trip = min(self.round_trip, 2 * self._usual_trip or self.round_trip)

    def _was_stalled(self, began: float, woke: float) -> bool:
        """Whether a heartbeat may have failed because this process did not run for a while.

        Its timer then fires before the reply is read, or it goes out on a connection that the peer
        has meanwhile closed. That says nothing of the peer, which gets one more heartbeat.
        `woke` is when this process first ran in the second half of the wait.
        """
        silence, heartbeat = self._settings.silence, self._settings.heartbeat
        if runtime().monotonic() - began >= 1.5 * silence:
            return True
        is_late = woke - began > 0.9 * silence or began - self.heard > heartbeat + silence
        return is_late and self.up and self.trouble is None

    @property
    def refused(self) -> bool:
        """Its machine is up, and nothing listened there at the last heartbeat."""
        return self._pulse.peer.refused

    @property
    def distrust(self) -> str | None:
        """Why TLS was refused at the last heartbeat, if it was."""
        return self._pulse.peer.distrust

    @property
    def certificate_end(self) -> float | None:
        return self._pulse.peer.certificate_end

    def is_late(self, patience: float = 0.0) -> bool:
        """Whether a heartbeat is overdue by that much, though it has not failed yet."""
        limit = LATE_AFTER + 2 * self._usual_trip + patience
        return self._asked is not None and runtime().monotonic() - self._asked > limit

    async def outlasts(self, call: asyncio.Future[Any], patience: float) -> bool:
        """Waits until the call has ended (True), or this peer is late.

        It must be late twice running, since it may be this process that did not run.
        """
        late = 0
        while late < 2 and not (await asyncio.wait([call], timeout=LOOK_EVERY))[0]:
            late = late + 1 if self.is_late(patience) else 0
        return late < 2

    def silent_for(self) -> float:
        return 0.0 if self.up else runtime().monotonic() - self.heard

    def close(self) -> None:
        self.disconnect()
        self.tried.set()  # It may have left the config before its first heartbeat.
        self._pulse.close()

    def disconnect(self) -> None:
        """It counts as down, and every call to it fails but a heartbeat that has its own line."""
        self.outages += self.up
        self.up = False
        for peer in (self.control, *self._others):
            peer.close()


async def look_for_restarts(links: Iterable[Link]) -> None:
    """Asks again those whose machine refused the last call, which takes one round trip."""
    down = [link for link in links if not link.up]
    await asyncio.gather(*[link.tried.wait() for link in down])
    await asyncio.gather(*[link.check() for link in down if link.refused])
