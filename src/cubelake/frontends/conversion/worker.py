"""In a worker process: asks the gateway, and writes the answer to a file.

It is an ordinary client of its own gateway, with each caller's token, so a front end
has the same rights, limits and promises as the native API.
"""

import errno
import logging
import os
import resource
import signal
import ssl
import tempfile
from pathlib import Path
from typing import Any

import msgspec

from cubelake.client.export.lazy_json import write_json
from cubelake.client.lake import Lake
from cubelake.client.net.connection import Timeouts
from cubelake.client.net.gateways import Endpoints
from cubelake.client.read.download import Download
from cubelake.client.result import Result
from cubelake.errors import BadRequest, CubelakeError, Missing, StorageFull, TooLarge, Unavailable
from cubelake.frontends.conversion.orders import (
    MEDIA,
    Assignment,
    Format,
    Order,
    Product,
    checksums_of,
)
from cubelake.frontends.covjson import polytope, standard
from cubelake.frontends.polytope.regridding import changes_the_grid, write_regridded
from cubelake.frontends.polytope.requests import read_submission
from cubelake.host.pool import end_after_this_call
from cubelake.host.process import log_as, request_id
from cubelake.protocol.api import Query
from cubelake.protocol.delivery import deliveries
from cubelake.query import jsonable
from cubelake.query.parse.text import read_structure

log = logging.getLogger(__name__)
MEMORY_LIMIT = 1 << 30  # of values; the rest is backed by a file in the spool
_lake: Lake
BYTES_A_VALUE = 16  # roughly, in the text formats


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


def produce(lake: Lake, assignment: Assignment) -> Product:
    if assignment.order.format == "zarr":
        return _read_key(lake, assignment)
    query, form = _read(assignment.order)
    path = Path(assignment.folder, "answer" + MEDIA[form][1])
    try:
        if form == "grib":
            return _write_grib(lake, path, assignment.most_bytes, query)
        assert isinstance(query.request, dict)
        units, most = query.request.pop("units", None), assignment.most_bytes // BYTES_A_VALUE
        result = lake.extract(query, most_values=most, units=units)
        result.missing += [Missing({"source": name}, "absent") for name in assignment.order.lacking]
        _write(result, form, assignment.order, path)
    except (OSError, BadRequest) as error:
        cause = error if isinstance(error, OSError) else error.__cause__
        if isinstance(cause, OSError) and cause.errno in (errno.ENOSPC, errno.EDQUOT):
            raise StorageFull("the gateway's disk has no room for this answer") from error
        raise
    moved = result.whole_bytes, result.site_bytes, result.read_bytes, result.snapshot
    used = deliveries(result.basis.site_results, result.basis.omitted) if result.basis else None
    fields = len(result) if used is None else sum(len(own.rows) for own in used)
    named = result.inferred, result.unheard, result.filled_in
    return Product(str(path), form, path.stat().st_size, fields, result.missing, *moved, *named)


def _read_key(lake: Lake, assignment: Assignment) -> Product:
    from cubelake.frontends.zarr.reading import content_of  # Few workers need xarray.

    content = content_of(lake, assignment.order.token, assignment.order.body)
    if len(content) > assignment.most_bytes:
        raise TooLarge(f"the chunk passes {assignment.most_bytes:,} bytes: choose smaller ones")
    return Product("", "zarr", len(content), 0, [], content=content)


def _write_grib(lake: Lake, path: Path, most_bytes: int, query: Query) -> Product:
    read: Any
    if derived := changes_the_grid(query):
        fields, read = write_regridded(lake, query, path, most_bytes)
    else:
        read = lake.download(query, path)
        assert isinstance(read, Download)
        fields = read.fields
    size, named = path.stat().st_size, (read.snapshot, read.inferred, read.unheard, read.filled_in)
    moved = 0 if derived else size, 0, 0
    return Product(str(path), "grib", size, fields, read.missing, *moved, *named, derived)


def _read(order: Order) -> tuple[Query, Format]:
    try:
        if order.format == "polytope":
            query, form = read_submission(order.body)
        else:
            query, form = msgspec.json.decode(order.body, type=Query), order.format
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise BadRequest(f"the body is not the JSON expected: {error}") from error
    keys = jsonable(query.request)  # A Result reads its labels from plain keys.
    if isinstance(feature := keys.pop("feature", None), str):
        feature = read_structure("feature", feature)
    query.request = keys if feature is None else keys | {"feature": feature}
    return query, form


def _write(result: Result, form: Format, order: Order, path: Path) -> None:
    if form == "polytope":
        write_json(polytope.collection(result), path)
    elif form == "covjson":
        write_json(standard.collection(result, order.crop), path)
    else:
        result.save(path, wide=form == "wide-csv")
