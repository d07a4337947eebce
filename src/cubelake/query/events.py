"""The extraction that gives an event its result, for the client and the gateway alike."""

from collections.abc import Mapping
from typing import Any

from cubelake.errors import BadRequest, Missing, Unavailable
from cubelake.protocol.api import Event
from cubelake.query.request import Request

EXTRACTING = ("feature", "area", "reduce")


def split_selector(given: Mapping[str, Any]) -> tuple[dict[str, Any], dict[str, Any]]:
    """The keys that say which steps to follow, and those that say what to take from each."""
    extraction = {name: given[name] for name in given if name.lower() in EXTRACTING}
    return {name: given[name] for name in given if name not in extraction}, extraction


def requests_for(event: Event, extraction: Mapping[str, Any]) -> list[dict[str, Any]]:
    """The first of them to have any field gives the event's result.

    The second asks every site, since the run may have been moved while the event was waiting.
    """
    if event.expired or event.kind == "withdrawn" or not extraction:
        return []
    keys = {"param": "all", **event.key, "source": event.stream, **event.scope, **extraction}
    return [{"site": event.site} | keys, {name: keys[name] for name in keys if name != "site"}]


def check_reached(missing: list[Missing]) -> None:
    """An event waits for its result. It goes without fields that are gone, or not yet saved."""
    for entry in missing:
        if entry.reason == "unreachable":
            raise Unavailable(f"an event's result cannot be read yet: {entry}")


def check_stepwise(request: Request) -> None:
    if request.reduce and (request.reduce.first_period or not request.feature):
        raise BadRequest("an event is one step: `reduce` needs a feature, and cannot take a period")
