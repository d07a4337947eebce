"""The JSON of /v1/mirrors."""

from typing import Any

import msgspec

from cubelake.errors import BadRequest


class MirrorOrder(msgspec.Struct, forbid_unknown_fields=True):
    """Keep copying to this site whatever the selector fits at the others, now and later."""

    selector: dict[str, Any] | str  # or a simulation's name
    expires: str | None = None


class Mirror(msgspec.Struct):
    """A standing order, and how far it has come."""

    id: str
    site: str  # that it copies to
    selector: dict[str, Any] | str | None  # None for an admin who may not see its runs
    expires: str | None
    owner: str
    lag: float  # seconds since `caught_up`, or else since it was ordered
    caught_up: float | None  # All that was acknowledged before this time has been copied.
    simulations: list[str] = []  # that it fits at its site
    left: int = 0  # fields that it has found, and is still to go through
    trouble: str | None = None  # what holds it up


def site_of(mirror_id: str) -> str:
    if not (site := mirror_id.rpartition("-")[0]):
        raise BadRequest(f"{mirror_id[:80]!r} is not a mirror's id, such as lynx-5c1f0e7a92d4")
    return site
