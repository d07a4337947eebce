"""In a worker process.

It is an ordinary client of its own gateway, with each caller's token, so a front end
has the same rights, limits and promises as the native API.
"""

import logging
import os
import resource
import signal
import ssl
import tempfile
from pathlib import Path

from cubelake.client.lake import Lake
from cubelake.client.net.connection import Timeouts
from cubelake.client.net.gateways import Endpoints
from cubelake.errors import CubelakeError, StorageFull, TooLarge, Unavailable
from cubelake.frontends.conversion.chunks import checksums_of
from cubelake.frontends.conversion.orders import Assignment, Product
from cubelake.frontends.conversion.production import produce
from cubelake.host.pool import end_after_this_call
from cubelake.host.process import log_as, request_id

log = logging.getLogger(__name__)
MEMORY_LIMIT = 1 << 30  # of values; the rest is backed by a file in the spool
_lake: Lake


def set_up(name: str, niceness: int, site: str, url: str, authority: Path | None) -> None:
    global _lake
    log_as(name)
    os.nice(niceness)
    os.environ["no_proxy"] = "*"
    gateways = Endpoints("", authority, Timeouts(retry=0))
    gateways.adopt({site: [url]})
    gateways.entry = site
    _lake = Lake(gateways, MEMORY_LIMIT)


def carry_out(assignment: Assignment) -> Product:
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
            product = produce(_lake.with_token(assignment.order.token), assignment)
            product.checksums = checksums_of(Path(product.path)) if product.path else []
            return product
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, usual)
    except Exception as error:
        refusal = _explain(error, most if overflows else None)
        # After a failed write HDF5 never closes the file, whose disk space then stays taken.
        broke_off = refusal is not error or isinstance(error, StorageFull)
        if broke_off and assignment.order.format == "netcdf":
            end_after_this_call()
        raise refusal from None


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
