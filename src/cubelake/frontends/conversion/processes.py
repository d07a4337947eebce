"""A gateway's worker processes: started when needed, and stopped when idle."""

import asyncio
import contextlib
import os
import sys

import msgspec

from cubelake.errors import CubelakeError, Unavailable
from cubelake.frontends.conversion.orders import LENGTH, Assignment, Product, Refusal, framed
from cubelake.gateway.site import Site
from cubelake.security.tls import Credentials

IDLE_LIFE = 600.0
ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "no_proxy": "*"}
Process = asyncio.subprocess.Process
_decode = msgspec.msgpack.Decoder(Product | Refusal).decode


class Workers:
    def __init__(self, site: Site) -> None:
        config = site.config
        [own] = [each for each in config.sites[site.name].gateways if each.name == site.gateway]
        self._arguments = [f"{site.gateway}-formats", site.name, config.url(own)]
        if config.tls:
            self._arguments.append(str(Credentials.of(config.tls.folder, own.name).authority))
        self._idle: dict[Process, asyncio.TimerHandle] = {}
        self._busy, self._most = 0, site.settings.format_workers

    async def run(self, assignment: Assignment) -> Product:
        """Cancelling this kills the worker, which ends its request too."""
        process = self._take() or await self._start()
        assert process.stdin and process.stdout
        self._busy += 1
        try:
            process.stdin.write(framed(assignment))
            head = await process.stdout.readexactly(LENGTH.size)
            outcome = _decode(await process.stdout.readexactly(*LENGTH.unpack(head)))
        except BaseException as error:
            _kill(process)
            if isinstance(error, EOFError | OSError | RuntimeError):  # all ways of a closed pipe
                raise Unavailable("the process that was writing the answer ended") from error
            raise
        finally:
            self._busy -= 1
        self._rest(process)
        if isinstance(outcome, Refusal):
            raise CubelakeError.from_problem(outcome.problem)
        return outcome

    async def warm_up(self) -> None:
        """Starts every worker now, so that a small job need not wait for one to start."""
        while self._busy + len(self._idle) < self._most:
            self._busy += 1
            try:
                self._rest(await self._start())
            finally:
                self._busy -= 1

    def close(self) -> None:
        for process in list(self._idle):
            self._retire(process)

    def _rest(self, process: Process) -> None:
        loop = asyncio.get_running_loop()
        self._idle[process] = loop.call_later(IDLE_LIFE, self._retire, process)

    def _take(self) -> Process | None:
        while self._idle:
            process, timer = self._idle.popitem()  # the one used last, so that others can retire
            timer.cancel()
            if process.returncode is None:
                return process
        return None

    async def _start(self) -> Process:
        try:
            return await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", f"{__package__}.worker", *self._arguments),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                env=os.environ | ENVIRONMENT,
            )
        except OSError as error:
            raise Unavailable(f"cannot start a process to write the answer: {error}") from error

    def _retire(self, process: Process) -> None:
        self._idle.pop(process).cancel()
        _kill(process)


def _kill(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
