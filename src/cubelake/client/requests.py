"""Requests as users hold them become what a gateway reads."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any

from cubelake import query
from cubelake.client.features import load_feature, read_text
from cubelake.errors import BadRequest

RequestLike = Mapping[str, Any] | str | os.PathLike[str]


def prepare(request: RequestLike, feature: Any = None) -> dict[str, Any]:
    """From a mapping, from MARS, JSON or YAML text, or from a Path to such text."""
    if isinstance(request, os.PathLike):
        request = read_text(Path(request))
    keys = query.jsonable(request) if isinstance(request, str) else request
    if not isinstance(keys, Mapping):
        raise BadRequest(f"a request is a mapping or text, not {type(request).__name__}")
    keys = dict(keys)
    for name in [name for name in keys if str(name).lower() == "feature"]:
        own = keys.pop(name)
        if own is not None and feature is not None:
            raise BadRequest("the request has a feature already; give only one")
        feature = feature if own is None else own
    if feature is not None:
        keys["feature"] = load_feature(feature)
    return query.jsonable(keys)
