"""In a worker: ask the gateway, and write the answer to a file."""

import errno
from pathlib import Path
from typing import Any

import msgspec

from cubelake.client.export.lazy_json import write_json
from cubelake.client.lake import Lake
from cubelake.client.read.download import Download
from cubelake.client.result import Result
from cubelake.errors import BadRequest, Missing, StorageFull, TooLarge
from cubelake.frontends.conversion.orders import MEDIA, Assignment, Format, Order, Product
from cubelake.frontends.covjson import polytope, standard
from cubelake.frontends.polytope.regridding import changes_the_grid, write_regridded
from cubelake.frontends.polytope.requests import read_submission
from cubelake.protocol.api import Query
from cubelake.protocol.delivery import deliveries
from cubelake.query import jsonable
from cubelake.query.parse.text import read_structure

BYTES_A_VALUE = 16  # roughly, in the text formats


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
