"""Requests as users hold them become what a gateway reads."""

import os
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Protocol

import msgspec

from cubelake.client.inputs.features import load_feature, read_text
from cubelake.errors import BadRequest
from cubelake.protocol.api import Query
from cubelake.protocol.simulations import Simulations
from cubelake.query import jsonable
from cubelake.query.parse.native import plain_value
from cubelake.query.parse.reduce import read_stages, regions_by
from cubelake.query.parse.schedules import read_schedule

RequestLike = Mapping[str, Any] | str | os.PathLike[str] | Query


class ListsSimulations(Protocol):
    def simulations(self, *, name: str) -> Simulations: ...


def encode_query(
    request: RequestLike,
    partial: bool,
    feature: Any = None,
    reduce: Any = None,
    as_of: str | None = None,
    join: str | None = None,
    **further: Any,
) -> bytes:
    """From a mapping, from MARS, JSON or YAML text, or from a Path to such text."""
    if isinstance(request, Query):  # Someone else's, so no file that it names is opened.
        return msgspec.json.encode(request)
    if isinstance(request, os.PathLike):
        request = read_text(Path(request))
    given = dict(request) if isinstance(request, Mapping) else jsonable(request)
    inside = [given.pop(name) for name in list(given) if str(name).lower() == "feature"]
    features = [own for own in (feature, *inside) if own is not None]
    if len(features) > 1:
        raise BadRequest("the request has a feature already; give only one")
    keys = jsonable(given)
    if reduce is not None and keys.setdefault("reduce", reduce) is not reduce:
        raise BadRequest("the request has a `reduce` already; give only one")
    for name, value in (("as_of", as_of), ("join", join), *further.items()):
        if value is not None and keys.setdefault(name, value) != value:
            raise BadRequest(f"the request has another `{name}` already; give only one")
    if features:  # Its many vertices are left to the encoder.
        keys["feature"] = load_feature(features[0], _columns_named(keys.get("reduce")))
    return _as_json(Query(keys, bool(partial)))


def checked_units(units: object) -> dict[str, str]:
    if not (isinstance(units, Mapping) and all(isinstance(own, str) for own in units.values())):
        raise BadRequest('`units` gives each parameter its units, as in {"2t": "degC"}')
    return {str(name).strip().lower(): own.strip() for name, own in units.items()}


def view_query(
    lake: ListsSimulations,
    selector: RequestLike,
    feature: Any,
    as_of: str | None,
    units: object,
    partial: bool = False,
) -> bytes:
    """A simulation's name stands for its keys and streams."""
    if isinstance(selector, str) and not any(mark in selector for mark in "={:"):
        (simulation,) = lake.simulations(name=selector).simulations
        selector = simulation.selector
    wanted = None if units is None else checked_units(units) or None
    return encode_query(selector, partial, feature, as_of=as_of, units=wanted)


def _as_json(query: Query) -> bytes:
    try:
        return msgspec.json.encode(query, enc_hook=plain_value)
    except (TypeError, ValueError, RecursionError) as error:
        raise BadRequest(f"the request cannot be sent as JSON: {error}") from error


def schedule_text(schedule: Any) -> str:
    """Checked here too, so that a slip is found before any file is sent."""
    plain = plain_value(schedule)
    text = plain if isinstance(plain, str) else msgspec.json.encode(plain).decode()
    read_schedule(text)
    return text


def _columns_named(reduce: Any) -> list[str]:
    by = regions_by(read_stages(reduce))
    return [by] if by else []
