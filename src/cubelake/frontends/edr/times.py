"""EDR's `datetime`, in valid times, as MARS keys that cover it."""

from datetime import UTC, datetime, timedelta

from cubelake.errors import BadRequest
from cubelake.frontends.edr.collections import Collection
from cubelake.model.moments import EPOCH, duration_text, time_key
from cubelake.query.spelling import DAY

OPEN = ("", "..")
FIRST, LAST = -62135596800, 253402300799  # the years 1 and 9999


def iso(seconds: int) -> str:
    return (EPOCH + timedelta(seconds=seconds)).isoformat() + "Z"


def is_open(text: str) -> bool:
    return "/" in text and any(end in OPEN for end in text.split("/"))


def read_interval(text: str, collection: Collection) -> tuple[int, int]:
    """Both ends are included, and a bare date is that whole day."""
    start, slash, end = text.partition("/")
    end = end if slash else start
    first = collection.interval[0] if start in OPEN else _instant(start)
    last = collection.interval[1] if end in OPEN else _instant(end) + (DAY - 1) * (len(end) <= 10)
    if first > last:
        raise BadRequest(f"`datetime` ends, at {iso(last)}, before it starts, at {iso(first)}")
    return first, last


def covering_interval(first: int, last: int, collection: Collection) -> dict[str, str]:
    """May cover more, which is cropped from the answer."""
    if first == last:
        return covering_instants([first], collection)
    if "step" not in collection.axes:
        keys = {"date": f"{_day(first)}/to/{_day(last)}"} | _every(collection, "time")
        # Unlike `all`, a range finds the gaps in a day. It needs two steps to learn their rhythm.
        if "time" in keys and len(set(collection.ends)) > 1:
            keys["time"] = "0000/to/2359"
        return keys
    if collection.has_many_runs:
        return _earlier_runs(first, last, collection)
    return {"step": "/to/".join(_step(when, collection) for when in (first, last))}


def covering_instants(instants: list[int], collection: Collection) -> dict[str, str]:
    if "step" not in collection.axes:
        keys = [time_key(("date", "time"), when, 0) for when in instants]
        return {axis: "/".join(dict.fromkeys(key[axis] for key in keys)) for axis in keys[0]}
    if collection.has_many_runs:
        return _earlier_runs(min(instants), max(instants), collection)
    return {"step": "/".join(_step(when, collection) for when in sorted(set(instants)))}


def covering_all(collection: Collection) -> dict[str, str]:
    return _every(collection, *collection.axes)


def _earlier_runs(first: int, last: int, collection: Collection) -> dict[str, str]:
    """Every step of each run that can reach into the interval."""
    bases = [base for base, _ in collection.ends]
    earliest, latest = first - collection.longest_lead, last
    if first >= collection.interval[0]:
        earliest = max(earliest, min(bases))
    if last <= collection.interval[1]:
        latest = min(latest, max(bases))
    days = f"{_day(max(earliest, FIRST))}/to/{_day(latest)}"
    return {"date": days} | _every(collection, "time", "step")


def _every(collection: Collection, *axes: str) -> dict[str, str]:
    return {axis: "all" for axis in axes if axis in collection.axes and axis not in collection.keys}


def _step(when: int, only_run: Collection) -> str:
    base, _ = only_run.ends[0]
    if when < base:
        raise BadRequest(f"{iso(when)} is before this forecast's start, {iso(base)}")
    return duration_text(when - base)


def _day(seconds: int) -> str:
    return time_key(("date",), seconds, 0)["date"]


def _instant(text: str) -> int:
    try:
        when = datetime.fromisoformat(text.upper().replace(" ", "+"))  # A URL's + is a space.
        when = when.astimezone(UTC).replace(tzinfo=None) if when.tzinfo else when
    except (ValueError, OverflowError):
        raise BadRequest(f"`datetime` holds {text[:40]!r}, which is no ISO 8601 time") from None
    return (when - EPOCH) // timedelta(seconds=1)
