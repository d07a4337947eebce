"""One step of a running simulation, streamed as it is written."""

import mmap
import os
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from types import TracebackType
from typing import Any

from cubelake.client.net.connection import Endpoint
from cubelake.client.net.exchange import Exchange
from cubelake.client.net.gateways import Endpoints
from cubelake.client.write.arrays import Arrays
from cubelake.client.write.options import WriteOptions
from cubelake.client.write.sources import is_xarrays
from cubelake.client.write.spool import Kept, Spool, chunks
from cubelake.client.write.upload import OutgoingUpload
from cubelake.errors import BadGrib, BadRequest, CubelakeError, Unauthorized, Unavailable
from cubelake.model.arrays import Buffer
from cubelake.protocol.api import Receipt

FIRST_STAY, LONGEST_STAY = 4, 256  # steps
FORKED = (
    "put() was called in another process than the one that began the step. Return the fields to"
    " that process, or let each send its own part, with `lake.step(part=..., of=...)`"
)


@dataclass
class Affinity:
    """Which gateway a writer keeps to. Its steps then share volumes, so it moves seldom."""

    turn: int
    _stay: int = FIRST_STAY
    _steps_to_wait: int = 0
    credited: set[str] = field(default_factory=set)  # the runs whose credits it has given

    def after_step(self, lighter: str | None, urls: list[str]) -> None:
        """Follows a gateway's advice, ever more slowly."""
        if self._steps_to_wait:
            self._steps_to_wait -= 1
        elif lighter in urls:
            self.turn = urls.index(lighter)
            self._steps_to_wait, self._stay = self._stay, min(2 * self._stay, LONGEST_STAY)


class Step:
    """One HTTP call, of which each `put` is a chunk. Only a clean exit ends its body."""

    def __init__(
        self, gateways: Endpoints, options: WriteOptions, affinity: Affinity, arrays: Arrays
    ) -> None:
        self._gateways, self._site = gateways, options.site
        self._affinity, self._arrays = affinity, arrays
        self._target = options.target("step")
        self._spool = Spool()
        self._kept: list[Kept] = []
        self._call: tuple[Endpoint, Exchange] | None = None
        self._failure: BaseException | None = None
        self._sending = threading.Lock()
        self._open = False
        self.receipt: Receipt | None = None  # set by the commit

    def __enter__(self) -> "Step":
        self._open, self._upload = True, OutgoingUpload(self._gateways, self._site, self._target)
        self._process = os.getpid()
        self._put_elsewhere = mmap.mmap(-1, 1)  # a flag that forked children share
        return self

    def put(self, message: Any) -> None:
        """Send one or more whole GRIB messages, or a DataArray or Dataset of one time."""
        if not self._open:
            raise BadRequest("put() belongs inside `with lake.step(...) as step:`")
        if os.getpid() != self._process:
            self._put_elsewhere[0] = True
            raise BadRequest(FORKED)
        if self._failure:
            raise self._failure
        try:
            with self._sending:
                if not is_xarrays(message):
                    return self._send(_as_bytes(message))
                for fields in self._arrays.fields_of(message):
                    self._send(fields)
                self._arrays.save_grid_files()
        except BaseException as error:
            self._failure = error  # a writer that swallows it must not commit the rest
            raise

    def sent(self) -> Iterator[Buffer]:
        """The bytes that have been put, until the block ends."""
        return chunks(self._kept)

    def finish(self) -> Receipt:
        """Commits as the block's end would. If that fails, `sent` still has the bytes."""
        self._open = False
        if not self.receipt:
            self.receipt = self._commit()
            self.receipt.skipped = self._arrays.skipped
            urls = [endpoint.url for endpoint in self._gateways.sites[self._site]]
            self._affinity.after_step(self.receipt.lighter_gateway, urls)
            self._arrays.save_credits(self._affinity.credited)
        return self.receipt

    def __exit__(
        self, kind: type[BaseException] | None, error: BaseException | None, _: TracebackType | None
    ) -> None:
        self._open = False
        if os.getpid() != self._process:  # The call and the spool are the parent's.
            return
        try:
            if kind is None:
                self.finish()
        finally:
            self._hang_up()
            self._spool.close()
            self._put_elsewhere.close()
            self._kept = []

    def _send(self, message: memoryview | bytes) -> None:
        self._kept.append(self._spool.keep(message))
        if self._call:
            try:
                return self._upload.send(*self._call, [message])
            except Unavailable as error:
                self._hang_up(error)
            except Unauthorized:  # The call below renews a sign-in, or is refused too.
                self._hang_up()
        self._gateways.call(self._send_all, site=self._site, affinity=self._affinity.turn)

    def _commit(self) -> Receipt:
        if self._put_elsewhere[0]:
            raise BadRequest(f"the step was not committed: {FORKED}")
        if self._failure:
            raise CubelakeError("the step was not committed: a put() failed") from self._failure
        if self._call:
            try:
                return self._upload.finish(self._call[1])
            except Unavailable as error:
                self._hang_up(error)
            except Unauthorized:  # The call below renews a sign-in, or is refused too.
                self._hang_up()
        return self._gateways.call(
            lambda endpoint: self._upload.finish(self._send_all(endpoint)),
            site=self._site,
            affinity=self._affinity.turn,
        )

    def _send_all(self, endpoint: Endpoint) -> Exchange:
        self._hang_up()
        exchange = self._upload.begin(endpoint)
        self._call = endpoint, exchange
        self._upload.send(endpoint, exchange, self._kept)
        return exchange

    def _hang_up(self, failure: Unavailable | None = None) -> None:
        if self._call:
            (endpoint, exchange), self._call = self._call, None
            exchange.close()
            if failure:
                self._gateways.suspect(endpoint, failure)


def _as_bytes(message: Buffer) -> memoryview | bytes:
    try:
        return message if isinstance(message, bytes) else memoryview(message).cast("B")
    except TypeError as error:
        raise BadGrib(f"put() takes GRIB bytes, not {type(message).__name__}") from error
