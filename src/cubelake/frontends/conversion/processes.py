"""A gateway's worker processes: started when needed, and stopped when idle."""

import asyncio
import contextlib
import os
import sys
from collections.abc import Iterator

import msgspec

from cubelake.errors import CubelakeError, Unavailable
from cubelake.frontends.conversion.orders import LENGTH, Assignment, Product, Refusal, framed
from cubelake.gateway.racing import abandon
from cubelake.gateway.site import Site
from cubelake.security.tls import Credentials

IDLE_LIFE = 600.0
GRACE = 0.5  # for a job that nobody wants any more: replacing its worker would take longer
ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "no_proxy": "*"}
Process = asyncio.subprocess.Process
_decode = msgspec.msgpack.Decoder(Product | Refusal).decode


class Workers:
    """There are never more than the jobs that `run` was given at once."""

    def __init__(self, site: Site, niceness: int) -> None:
        config = site.config
        [own] = [each for each in config.sites[site.name].gateways if each.name == site.gateway]
        self._arguments = [f"{site.gateway}-formats", str(niceness), site.name, config.url(own)]
        if config.tls:
            self._arguments.append(str(Credentials.of(config.tls.folder, own.name).authority))
        self._idle: dict[Process, asyncio.TimerHandle] = {}
        self._starting: set[asyncio.Task[None]] = set()
        self._waiting: list[asyncio.Future[None]] = []

    async def run(self, assignment: Assignment) -> Product:
        """Cancelling this kills a worker that does not end soon, which ends its request too."""
        process = await self._take()
        job = asyncio.create_task(self._carry_out(process, assignment))
        try:
            return await asyncio.shield(job)
        except asyncio.CancelledError:
            await asyncio.wait([job], timeout=GRACE)
            raise
        finally:
            if not job.done():
                _kill(process)  # now, as the caller is about to remove its folder
            abandon([job])

    def close(self) -> None:
        abandon(self._starting)
        for process in list(self._idle):
            self._retire(process)

    async def _carry_out(self, process: Process, assignment: Assignment) -> Product:
        assert process.stdin
        with _killed_on_failure(process):
            process.stdin.write(framed(assignment))
            outcome = _decode(await _read_message(process))
        if isinstance(outcome, Refusal) and outcome.spent:
            _kill(process)
        else:
            self._rest(process)
        if isinstance(outcome, Refusal):
            raise CubelakeError.from_problem(outcome.problem)
        return outcome

    async def _take(self) -> Process:
        """The first that is free. A start takes a second, and most jobs end much sooner."""
        while True:
            while self._idle:
                process, timer = self._idle.popitem()  # the last used, so that others can retire
                timer.cancel()
                if process.returncode is None:
                    return process
            self._waiting.append(woken := asyncio.get_running_loop().create_future())
            if len(self._starting) < len(self._waiting):
                self._starting.add(asyncio.create_task(self._add_worker()))
            try:
                await woken
            finally:
                self._waiting.remove(woken)

    async def _add_worker(self) -> None:
        try:
            self._rest(await self._start())
        except Unavailable as error:
            self._wake(error)
        finally:
            self._starting.discard(asyncio.current_task())

    async def _start(self) -> Process:
        try:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-m", f"{__package__}.worker", *self._arguments),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
                env=os.environ | ENVIRONMENT,
            )
        except OSError as error:
            raise Unavailable(f"cannot start a process to write the answer: {error}") from error
        with _killed_on_failure(process):
            await _read_message(process)  # an empty one, once it is ready
        return process

    def _rest(self, process: Process) -> None:
        loop = asyncio.get_running_loop()
        self._idle[process] = loop.call_later(IDLE_LIFE, self._retire, process)
        self._wake()

    def _wake(self, error: Unavailable | None = None) -> None:
        for woken in self._waiting:
            if woken.done():
                continue
            if error:
                woken.set_exception(error)
            else:
                woken.set_result(None)

    def _retire(self, process: Process) -> None:
        self._idle.pop(process).cancel()
        _kill(process)


async def _read_message(process: Process) -> bytes:
    assert process.stdout
    head = await process.stdout.readexactly(LENGTH.size)
    return await process.stdout.readexactly(*LENGTH.unpack(head))


@contextlib.contextmanager
def _killed_on_failure(process: Process) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        _kill(process)
        if isinstance(error, EOFError | OSError | RuntimeError):  # all ways of a closed pipe
            raise Unavailable("the process that was writing the answer ended") from error
        raise


def _kill(process: Process) -> None:
    with contextlib.suppress(ProcessLookupError):
        process.kill()
