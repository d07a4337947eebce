"""A worker process: python -m cubelake.frontends.conversion.worker NAME NICENESS SITE URL [CA].

It is an ordinary client of its own gateway, with each caller's token, so a front end
has the same rights, limits and promises as the native API.
"""

import logging
import os
import queue
import resource
import signal
import ssl
import sys
import tempfile
import threading
from pathlib import Path

import msgspec

from cubelake.client.lake import Lake
from cubelake.client.net.connection import Timeouts
from cubelake.client.net.gateways import Gateways
from cubelake.errors import CubelakeError, StorageFull, TooLarge, Unavailable
from cubelake.frontends.conversion.orders import LENGTH, Assignment, Product, Refusal, framed
from cubelake.frontends.conversion.production import produce
from cubelake.process import log_as, request_id

log = logging.getLogger(__name__)
MEMORY_LIMIT = 1 << 30  # of values; the rest is backed by a file in the spool


def main(name: str, niceness: str, site: str, url: str, authority: str | None = None) -> None:
    log_as(name)
    os.nice(int(niceness))
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # Ctrl-C is the gateway's to act on.
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)  # What a library prints must not land among the replies.
    gateways = Gateways("", Path(authority) if authority else None, Timeouts(retry=0))
    gateways.adopt({site: [url]})
    gateways.entry = site
    lake = Lake(gateways, MEMORY_LIMIT)
    assignments: queue.SimpleQueue[Assignment] = queue.SimpleQueue()
    threading.Thread(target=_listen, args=[assignments], daemon=True).start()
    replies.write(LENGTH.pack(0))  # says that it is ready
    while True:
        replies.flush()
        replies.write(framed(_carry_out(lake, assignments.get())))


def _listen(assignments: queue.SimpleQueue[Assignment]) -> None:
    """The pipe closes however the gateway ends, and this process then ends, even mid-job."""
    try:
        while head := sys.stdin.buffer.read(LENGTH.size):
            packed = sys.stdin.buffer.read(*LENGTH.unpack(head))
            assignments.put(msgspec.msgpack.decode(packed, type=Assignment))
    finally:
        os._exit(0)


def _carry_out(lake: Lake, assignment: Assignment) -> Product | Refusal:
    request_id.set(assignment.request_id)
    tempfile.tempdir = assignment.folder
    # The kernel bounds every file, whichever library writes it and however that reports it.
    overflows = []
    signal.signal(signal.SIGXFSZ, lambda *_: overflows.append(True))
    usual = resource.getrlimit(resource.RLIMIT_FSIZE)
    most = min(limit for limit in (assignment.most_bytes, usual[0]) if limit >= 0)
    try:
        resource.setrlimit(resource.RLIMIT_FSIZE, (most, usual[1]))
        try:
            return produce(lake.with_token(assignment.order.token), assignment)
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, usual)
    except Exception as error:
        refusal = _explain(error, most if overflows else None)
        # After a failed write HDF5 never closes the file, whose disk space then stays taken.
        broke_off = refusal is not error or isinstance(error, StorageFull)
        return Refusal(refusal.to_problem(), broke_off and assignment.order.format == "netcdf")


def _explain(error: Exception, overflowed: int | None) -> CubelakeError:
    if overflowed:
        return TooLarge(
            f"in this format the answer passes {overflowed:,} bytes: ask for less, "
            "or use the Python client, which has no such limit"
        )
    if isinstance(untrusted := error.__cause__, ssl.SSLCertVerificationError):
        # No fault of the caller's, whom another gateway can serve.
        return Unavailable(
            f"this gateway does not trust its own certificate: {untrusted.verify_message};"
            " check its clock"
        )
    if isinstance(error, CubelakeError):
        return error
    log.error("writing an answer failed", exc_info=error)
    return CubelakeError(f"writing the answer failed; the log has request {request_id.get()}")


if __name__ == "__main__":
    main(*sys.argv[1:])
