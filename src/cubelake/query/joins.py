"""`join`: several values of a key, such as a historical run and its scenario, as one series.

Sites give their variables all the joined values as the key's value. So the judge, reductions and
every front end see one variable. Where two hold a time, the value that was listed first wins.
"""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec.structs import replace

from cubelake.errors import Missing
from cubelake.model.dating import RUN_KEYS
from cubelake.model.field import SOFT_KEYS, Variable
from cubelake.model.moments import TIME_AXES
from cubelake.protocol.answer import SiteResult
from cubelake.protocol.api import LastKnownVariable
from cubelake.query.parse.spelling import bad_value, canonical_key, fold, shorten
from cubelake.query.request import Request

# Keys that change with another, and so are joined with it.
FOLLOWERS = {"experiment": ("activity",)}
_NEVER_JOINED = ("param", "levelist", "levtype", *TIME_AXES, *SOFT_KEYS, *RUN_KEYS)


class Joined(NamedTuple):
    variable: Variable
    precedence: int = 0
    own_keys: dict[str, str] | None = None  # that were replaced


def read_join(names: list[str], request: Request) -> tuple[str, ...]:
    keys = list(dict.fromkeys(map(canonical_key, names)))
    if not keys:
        return ()
    if fixed := [key for key in keys if key in _NEVER_JOINED]:
        raise bad_value("join", fixed[0], "only runs can be joined, as by experiment or expver")
    asked = request.keys.get(keys[0])
    if not asked or asked.spans or not asked.listed:
        why = f"list the values of {shorten(keys[0])} that are to be joined, the preferred first"
        raise bad_value("join", keys[0], why)
    return (*dict.fromkeys([*keys, *FOLLOWERS.get(keys[0], ())]),)


def joined(request: Request, variable: Variable) -> Joined:
    if not request.join or request.join[0] not in variable.key:
        return Joined(variable)
    name, asked = request.join[0], request.keys[request.join[0]]
    key = {k: v for k, v in variable.key.items() if k not in request.join[1:]}
    precedence = asked.listed.index(asked.terms_met(fold(name, key[name]))[0])
    own = {k: variable.key[k] for k in request.join if k in variable.key}
    return Joined(replace(variable, key=key | {name: "/".join(asked.listed)}), precedence, own)


def as_joined(
    request: Request, silent: Mapping[str, list[LastKnownVariable]]
) -> tuple[Request, Mapping[str, list[LastKnownVariable]]]:
    """For judging: the joined keys have one value, which every variable has."""
    if not request.join:
        return request, silent
    keys = {name: values for name, values in request.keys.items() if name not in request.join}
    return replace(request, keys=keys), {
        site: [
            LastKnownVariable(joined(request, seen.variable).variable, seen.cadence) for seen in own
        ]
        for site, own in silent.items()
    }


def unjoined(request: Request, results: list[SiteResult], silent: list[str]) -> list[Missing]:
    """Values that nothing has. Where the request gives its dates, what those lack says it all."""
    dates = [request.axes[name] for name in ("date", "year") if name in request.axes]
    is_bounded = any(not axis.every for axis in dates) or (
        request.valid and request.valid.is_closed
    )
    if not request.join or is_bounded:
        return []
    name = request.join[0]
    stored = {series.precedence for result in results for series in result.series}
    reason, sites = "unreachable" if silent else "absent", "/".join(silent) or None
    return [
        Missing(request.selector(request.parts[0]) | {name: value}, reason, None, sites)
        for at, value in enumerate(request.keys[name].listed)
        if stored and at not in stored
    ]
