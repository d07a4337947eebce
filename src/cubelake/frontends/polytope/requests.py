"""A Polytope submission as a Query. Runs in a worker, since YAML is slow to read."""

import msgspec

from cubelake.errors import BadRequest
from cubelake.frontends.conversion.orders import Format
from cubelake.protocol.api import Query
from cubelake.query import jsonable
from cubelake.query.parse.reduce import read_stages


class Submission(msgspec.Struct):
    verb: str
    request: str | dict[str, object]


def read_submission(body: bytes) -> tuple[Query, Format]:
    submission = msgspec.json.decode(body, type=Submission)
    if submission.verb != "retrieve":
        raise BadRequest("only the verb `retrieve` is served here; write with `cubelake ingest`")
    keys = jsonable(submission.request)
    partial = str(keys.pop("partial", "false")).lower()
    if partial not in ("true", "false"):
        raise BadRequest("`partial` must be true or false")
    if any(stage.utc_offset for stage in read_stages(keys.get("reduce")) or ()):
        raise BadRequest(
            "Polytope's answers cannot hold the local times of `utc_offset`:"
            " ask /v1/extract?format=covjson, or use cubelake's own client"
        )
    whole = keys.get("feature") is None
    offered = "grib" if whole else "covjson"
    if str(keys.pop("format", offered)).lower() != offered:
        raise BadRequest(
            f"{'without' if whole else 'with'} a feature, `format` can only be {offered}"
        )
    return Query(keys, partial == "true"), "grib" if whole else "polytope"
