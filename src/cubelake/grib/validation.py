"""A trial decode, in a child process because corrupt data can crash ecCodes and its codecs."""

import atexit
import subprocess
import sys
from contextlib import suppress
from queue import Empty, SimpleQueue
from threading import Semaphore, Timer

from cubelake.errors import BadGrib, Unavailable
from cubelake.grib.codes import decode, library, opened
from cubelake.grib.sections import Buffer, only_field, without_values

_CHILDREN = 4
_PATIENCE_SECONDS = 300
_MOST_VALUES = 2**29  # 4 GiB when decoded
_READY = b"ready\n"

_idle: SimpleQueue["_Decoder"] = SimpleQueue()
_turns = Semaphore(_CHILDREN)


def validate(message: Buffer) -> None:
    """Raises BadGrib unless ecCodes decodes one value for every cell. Blocks; thread-safe."""
    only_field(message)
    with _turns:
        decoder = _take_decoder()
        verdict = decoder.judge(message)
        if verdict is None:
            decoder.close()
            raise BadGrib("the packed values are corrupt: ecCodes crashed or hung on them")
        _idle.put(decoder)
    if verdict:
        raise BadGrib(verdict)


class _Decoder:
    """Is sent a line with a length and then a message, and answers with a line, empty if good."""

    def __init__(self) -> None:
        self.process = subprocess.Popen(
            [sys.executable, "-P", "-c", f"from {__name__} import serve; serve()"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        assert self.process.stdin and self.process.stdout
        self._requests, self._replies = self.process.stdin, self.process.stdout
        if self._replies.readline() != _READY:
            self.close()
            raise Unavailable("the process for trial decodes did not start")

    def judge(self, message: Buffer) -> str | None:
        watchdog = Timer(_PATIENCE_SECONDS, self.process.kill)
        watchdog.daemon = True
        watchdog.start()
        try:
            self._requests.write(b"%d\n" % len(message))
            self._requests.write(message)
            self._requests.flush()
            reply = self._replies.readline()
        except BrokenPipeError:
            return None
        finally:
            watchdog.cancel()
        return reply.decode().strip() if reply else None

    def close(self) -> None:
        self.process.kill()
        self.process.wait()
        self._replies.close()
        with suppress(BrokenPipeError):
            self._requests.close()


def _take_decoder() -> _Decoder:
    with suppress(Empty):
        while (decoder := _idle.get_nowait()).process.poll() is not None:
            decoder.close()
        return decoder
    return _Decoder()


@atexit.register
def _close_idle() -> None:
    while not _idle.empty():
        _idle.get().close()


def serve() -> None:
    """The child's loop. It ends when the parent closes the pipe, or dies."""
    import os
    import resource

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    requests, replies = sys.stdin.buffer, os.fdopen(os.dup(1), "wb", buffering=0)
    os.dup2(2, 1)  # whatever the codecs print must not pass for a reply
    library()
    replies.write(_READY)
    while line := requests.readline():
        verdict = ""
        try:
            _try_decoding(requests.read(int(line)))
        except BadGrib as error:
            verdict = " ".join(str(error).split())
        replies.write(verdict.encode() + b"\n")


def _try_decoding(message: bytes) -> None:
    with opened(without_values(only_field(message))) as header:
        cells = None if header.has("J") else header.integer("numberOfDataPoints")
    with opened(message) as handle:
        count = library().codes_get_size(handle.raw, "values")
    if count > _MOST_VALUES:
        raise BadGrib(f"the field has {count} values; this packing is read up to {_MOST_VALUES}")
    if cells is not None and count != cells:
        raise BadGrib(f"the field has {count} values for its {cells} cells")
    decode(message)
