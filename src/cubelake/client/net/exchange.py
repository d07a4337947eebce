"""One HTTP request and its reply. Every failure leaves here as a typed error."""

import contextlib
import gc
import ssl
from collections.abc import Iterator, Mapping, Sequence
from typing import TypeVar

import msgspec

from cubelake.client.net.connection import NETWORK_ERRORS, Endpoint
from cubelake.client.net.lateness import Lateness, Overtaken
from cubelake.errors import CubelakeError, Overloaded, Problem, Unauthorized, Unavailable
from cubelake.model.arrays import Buffer
from cubelake.protocol.answer import CALENDARS_HEADER, NEWEST_TILES, STRAYS_HEADER, TILES_HEADER
from cubelake.protocol.formats import FORMAT, FORMAT_HEADER

T = TypeVar("T")
CERTIFICATE_EXPIRED = 10  # OpenSSL's code
JOIN_BELOW = 1 << 18  # copying a chunk this small is cheaper than two more system calls
LARGE_JSON = 1 << 20


class GatewayLost(Unavailable):
    """It did not answer at all."""


class GatewayLate(GatewayLost):
    """It was left for another that answers."""


class Untrusted(Unauthorized):
    """This gateway's certificate is not accepted. Another's may be."""


class Exchange:
    """Without `body`, the body is streamed with `send_chunk` and ended with `end_chunks`."""

    def __init__(
        self,
        endpoint: Endpoint,
        method: str,
        target: str,
        headers: Mapping[str, str],
        body: bytes | None,
        lateness: Lateness | None = None,
    ) -> None:
        self._endpoint = endpoint
        self._read_to_end = False
        self._request_id: str | None = None
        try:
            self._connection = endpoint.take(lateness)
        except ssl.SSLCertVerificationError as error:
            advice = "give the lake's ca.pem as ca=, --ca or CUBELAKE_CA"
            if error.verify_code == CERTIFICATE_EXPIRED:
                advice = "ask its operator to renew it, or for a newer ca.pem"
            raise Untrusted(
                f"cannot trust {endpoint.url}: {error.verify_message}; {advice}"
            ) from error
        except NETWORK_ERRORS as error:
            raise self._lost(error) from error
        http = self._connection.http
        http.putrequest(method, endpoint.prefix + target)
        reads = {FORMAT_HEADER: str(FORMAT), TILES_HEADER: str(NEWEST_TILES)}
        reads |= dict.fromkeys((STRAYS_HEADER, CALENDARS_HEADER), "1")
        for name, value in {**headers, **reads}.items():
            http.putheader(name, value)
        if body is None:
            http.putheader("Transfer-Encoding", "chunked")
        else:
            http.putheader("Content-Length", str(len(body)))
        if body and len(body) < JOIN_BELOW:  # With its headers, it wakes the gateway only once.
            self._connection.watched.appended, body = body, None
        try:
            http.endheaders(body or None)
        except NETWORK_ERRORS as error:
            raise self._refusal(error) from error

    def __enter__(self) -> "Exchange":
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, CubelakeError):
            error.request_id = error.request_id or self._request_id
        self.close()

    def close(self) -> None:
        """Keep the connection if the reply was read to its end. Dropping it aborts the call."""
        if self._read_to_end:
            self._endpoint.give_back(self._connection)
        else:
            self._connection.close()

    def send_chunk(self, data: Buffer) -> None:
        if size := len(data):
            pieces = (b"%x\r\n" % size, data, b"\r\n")
            self._send([b"".join(pieces)] if size < JOIN_BELOW else pieces)

    def end_chunks(self) -> None:
        self._send([b"0\r\n\r\n"])

    def await_reply(self) -> None:
        """Read the reply's head, and raise the error that it holds, if any."""
        try:
            self._reply = self._connection.http.getresponse()
        except NETWORK_ERRORS as error:
            raise self._lost(error) from error
        self._request_id = self._reply.headers.get("X-Request-Id")
        if self._reply.status != 200:
            raise self._problem(self.read_rest())

    def read_json(self, kind: type[T]) -> T:
        self.await_reply()
        body = self.read_rest()
        # The collector would take three times as long as the decoding, and find nothing.
        if pauses := len(body) > LARGE_JSON and gc.isenabled():
            gc.disable()
        try:
            return msgspec.json.decode(body, type=kind)
        except msgspec.MsgspecError as error:
            raise CubelakeError(f"{self._endpoint.url} is no cubelake gateway: {error}") from error
        finally:
            if pauses:
                gc.enable()

    def read_lines(self) -> Iterator[bytes]:
        """Yields each whole line of the reply as it comes."""
        self.await_reply()
        try:
            while (line := self._reply.readline()).endswith(b"\n"):
                yield line
        except NETWORK_ERRORS as error:
            raise self._lost(error) from error

    def readinto(self, buffer: memoryview) -> int:
        try:
            return self._reply.readinto(buffer)
        except NETWORK_ERRORS as error:
            raise self._lost(error) from error

    def read_rest(self) -> bytes:
        try:
            rest = self._reply.read()
        except NETWORK_ERRORS as error:
            raise self._lost(error) from error
        self._read_to_end = True
        return rest

    def _send(self, pieces: Sequence[Buffer]) -> None:
        try:
            for piece in pieces:
                self._connection.http.send(piece)
        except NETWORK_ERRORS as error:
            raise self._refusal(error) from error

    def _refusal(self, error: Exception) -> CubelakeError:
        """A gateway that hangs up on a body may have said why first."""
        with contextlib.closing(self._connection):
            if not isinstance(error, TimeoutError):
                try:
                    self.await_reply()
                except CubelakeError as reason:
                    return reason
                finally:
                    self._read_to_end = False
            return self._lost(error)

    def _lost(self, error: Exception) -> Unavailable:
        self._endpoint.close()  # If it has lost power, its idle connections are dead too.
        kind = GatewayLate if isinstance(error, Overtaken) else GatewayLost
        return kind(f"lost the gateway {self._endpoint.url}: {error or type(error).__name__}")

    def _problem(self, body: bytes) -> CubelakeError:
        status, wait = self._reply.status, self._reply.getheader("Retry-After", "")
        try:
            error = CubelakeError.from_problem(msgspec.json.decode(body, type=Problem))
        except msgspec.MsgspecError:  # from a proxy, say
            kinds = {429: Overloaded, 502: Unavailable, 503: Unavailable, 504: Unavailable}
            message = f"{self._endpoint.url} answered {status} {self._reply.reason}"
            error = kinds.get(status, CubelakeError)(message)
        error.request_id = self._request_id
        if error.retry_after is None and wait.isdecimal():
            error.retry_after = float(wait)
        return error
