"""The extraction that gives an event its result, for the client and the gateway alike."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any

from cubelake.errors import BadRequest, Missing, Unavailable
from cubelake.model.ensembles import ROLE_KEY, type_of_members
from cubelake.model.moments import TIME_AXES
from cubelake.model.reduction import MEMBER_KEYS, WIND_SPEED, branches
from cubelake.model.winds import NEEDS_BOTH, are_paired
from cubelake.protocol.api import Event
from cubelake.query.parse.only import only_without
from cubelake.query.parse.parser import parse_request
from cubelake.query.request import Request
from cubelake.query.selection import ALL

EXTRACTING = {"feature", "area", "reduce"}
INTERPOLATING = {"grid", "interpolation"}
GONE = ("expired", "withdrawn", "superseded", "lost")
# Any other key may differ between the models or realizations of one statistic.
_SHARED_BY_RUNS = {"param", "levtype", "levelist", "experiment", *MEMBER_KEYS, *TIME_AXES}


def split_selector(given: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """The keys that say which steps to follow, and those that say what to take from each.

    A `grid` is among both, since it is part of the selector by which stored cursors are named.
    """
    extraction = {name: given[name] for name in given if name.lower() in EXTRACTING}
    keys = {name: given[name] for name in given if name not in extraction}
    if not extraction:
        return keys, {}
    gridding = {name: keys[name] for name in keys if name.lower() in INTERPOLATING}
    if "grid" not in map(str.lower, gridding) or gridding == keys:
        keys = {name: keys[name] for name in keys if name not in gridding}
    return keys, extraction | gridding


@dataclass(frozen=True)
class Extraction:
    """What a subscriber takes from each step."""

    given: Mapping[str, Any]  # the feature and `reduce`
    followed: dict[str, str]  # the selector, or the name as `source`
    implied: frozenset[str]  # the keys that the feature gives, as a profile does its levels
    combined: frozenset[str]  # the keys over whose values `reduce` goes
    statistics: int  # of each field

    @classmethod
    def of(cls, given: Mapping[str, Any], name: str | None, keys: Request | None) -> "Extraction":
        """Raises BadRequest if no step can give it."""
        request, keys = parse_request(given), keys or Request(streams=[name] if name else None)
        if request.reduce and request.reduce.first_period:
            raise BadRequest("an event is one step: `reduce` cannot take a period")
        for axis in request.axes:
            raise BadRequest(f"an event is one step: the feature cannot have a range of {axis}")
        for key in request.keys.keys() & keys.keys:
            raise BadRequest(
                f"{key} is given both in the selector and in the feature: give it once"
            )
        followed = keys.selector(keys.parts[0])
        places = {"site": keys.sites, "source": keys.streams}
        followed |= {key: "/".join(names) for key, names in places.items() if names}
        stages = request.reduce.stages if request.reduce else ()
        params = keys.keys.get("param") if WIND_SPEED in stages else None
        if params and params.listed and not (params.spans or are_paired(params.listed)):
            raise BadRequest(NEEDS_BOTH)
        combined = {"param" if stage == WIND_SPEED else stage.over for stage in stages}
        combined -= {"area", "time"}
        return cls(
            given, followed, frozenset(request.keys), frozenset(combined), len(branches(stages))
        )

    def request_for(self, event: Event, sites: Sequence[str]) -> dict[str, Any] | None:
        """None if the event's fields cannot be read. The sites are those with what is followed.

        What combines several fields takes them from the whole step, and not only from the event.
        """
        if event.expired or event.kind == "withdrawn":
            return None
        keys = {"param": ALL, **event.key, "site": event.site, "source": event.stream} | event.scope
        if self.implied or self.combined:
            freed = self._spanned(keys) | {"site", "source"}
            keys |= {name: self.followed.get(name, ALL) for name in freed}
            if only := only_without(keys.pop("only", ""), freed):
                keys["only"] = only
            keys["site"] = "/".join(sites) or keys["site"]
        return {name: keys[name] for name in keys if name not in self.implied} | {**self.given}

    def falls_short(self, event: Event, fields: int, missing: list[Missing]) -> bool:
        """Whether a result with so many fields may lack some that have moved since the event."""
        due = 0 if self.implied or self.combined else event.fields * self.statistics
        return fields < max(due, 1) or lists_gone(missing)

    def _spanned(self, keys: dict[str, str]) -> set[str]:
        """The keys in which the fields of one result may differ."""
        names = set(self.combined)
        if "number" in names:
            names |= keys.keys() & {ROLE_KEY}
            names |= {"type"} if type_of_members(keys.get("type")) == "pf" else set()
        if names & {"model", "realization"}:
            names |= keys.keys() - _SHARED_BY_RUNS
        return names


def has_too_few(error: BadRequest) -> bool:
    """Whether a step lacks fields to combine, so that its event comes with no result."""
    return bool(error.missing)


def check_reached(missing: list[Missing]) -> None:
    """An event waits for its result. It goes without fields that are gone, or not yet saved."""
    for entry in missing:
        if entry.reason in ("unreachable", "maintenance"):
            raise Unavailable(f"an event's result cannot be read yet: {entry}")


def lists_gone(missing: list[Missing]) -> bool:
    return any(entry.reason in GONE for entry in missing)


def whereabouts(event: Event) -> object:
    """Changes if the event's fields have moved or gone since it was made."""
    return event.sequence, event.kind, event.key, event.site, event.stream, event.scope
