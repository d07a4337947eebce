"""Reads a restart's selector, and turns it into claims."""

from collections.abc import Collection, Iterable
from typing import Any

from msgspec.structs import replace

from cubelake.errors import BadRequest
from cubelake.model.calendars import CALENDARS, Calendar
from cubelake.model.moments import DAY
from cubelake.model.run_names import SIMULATION_KEYS
from cubelake.query import Request, parse_request
from cubelake.query.match.explain import check_days_exist
from cubelake.query.parse.spelling import canonical_key
from cubelake.query.selection import Axis
from cubelake.runs import attempts
from cubelake.runs.attempts import MEMBER_KEY, claims_in
from cubelake.runs.record import RunRecord
from cubelake.runs.scopes import RestartRange, Scope, VariableSet

# What `..` stands for, at the start and at the end of a range. `valid` has open ends of its own.
_ENDS = {"date": ("00010101", "99991231"), "year": ("1", "9999"), "step": ("0", "700000d")}


def read_selector(selector: dict[str, Any] | str) -> Request:
    """Text is a run's name."""
    if isinstance(selector, str):
        return Request(streams=[selector])
    request = parse_request({key: _with_ends(key, value) for key, value in selector.items()})
    others = sorted(request.keys.keys() - {*SIMULATION_KEYS, MEMBER_KEY})
    plain = Request(request.keys, request.axes, streams=request.streams, valid=request.valid)
    plain.calendar_name, plain.written = request.calendar_name, request.written
    if others or request != plain:
        raise BadRequest(
            "a restart names a run, its members and times, and takes no"
            f" {_listed(others, request)}. It hides every variable at every site. To hide only some"
            " fields, call `withdraw`"
        )
    if not (request.streams or any(not request.keys[k].every for k in run_keys(request).keys)):
        raise BadRequest("a restart must name its run, by a key such as `expver` or by `source`")
    return request


def _listed(others: list[str], request: Request) -> str:
    names = others + ["site"] * bool(request.sites)
    return ", ".join(f"`{name}`" for name in names) or "feature, period or other option"


def _with_ends(key: str, value: Any) -> Any:
    ends = _ENDS.get(canonical_key(key))
    items = value.split("/") if isinstance(value, str) else value
    if not (ends and isinstance(items, list)) or ":" in str(value):  # Date-times stand for `valid`.
        return value
    words = ["", *(".." if item is None else str(item).strip().lower() for item in items), ""]
    closed = [
        ends[before == "to"] if word == ".." and "to" in (before, after) else item
        for item, before, word, after in zip(items, words, words[1:], words[2:], strict=False)
    ]
    return "/".join(closed) if isinstance(value, str) else closed


def run_keys(request: Request) -> Request:
    """Returns as much of the selector as says which runs are meant."""
    keys = {name: values for name, values in request.keys.items() if name != MEMBER_KEY}
    return Request(keys, streams=request.streams)


def in_calendars(request: Request, calendars: set[Calendar]) -> list[Request]:
    """The selector in each calendar of a run. One that only a silent site has may have any."""
    if calendars:
        check_days_exist(request, calendars)
    each = map(request.in_calendar, sorted(calendars)) if calendars else request.in_each(CALENDARS)
    return [own for own in each if not own.names_no_day]


def facts_for(
    record: RunRecord,
    request: Request,
    number: int,
    forecast: int | None,
    named: Collection[int] = (),
) -> RunRecord:
    """Returns the restart as facts for a record.

    `forecast` narrows it to that base time, and `named` to those members, if the request has none.
    """
    if forecast is not None:
        day, time = (Axis(((one, one, 1),)) for one in divmod(forecast, DAY))
        request = replace(request, axes={"date": day, "time": time} | request.axes)
    keys = {name: values for name, values in request.keys.items() if not values.every}
    scope = Scope(restart=RestartRange(keys, request.axes, request.valid, request.calendar_name))
    first, last = request.base_bounds()
    if (times := request.axes.get("time")) and not times.every:
        first, last = first + times.bounds[0], last + 1 - DAY + times.bounds[1]
    numbers = keys.get(MEMBER_KEY)
    is_list = numbers and not numbers.spans
    members = map(attempts.code_of, numbers.listed) if numbers and is_list else None
    unlisted = sorted(named) if MEMBER_KEY not in request.keys else None
    attempt = attempts.numbered(claims_in(record.claims), forecast, number)
    rows = [
        attempts.claim_range(attempt, member, first, last, scope.code)
        for member in members or unlisted or [attempts.EVERY_MEMBER]
    ]
    return RunRecord(record.run, claims=attempts.joined(rows).tobytes(), scopes={scope.code: scope})


def with_other_sites(facts: RunRecord, lasting: list[VariableSet], unasked: set[str]) -> RunRecord:
    """Adds what each site must know of the others, to tell which schedules start afresh."""
    [scope], distinct = facts.scopes.values(), tuple(dict.fromkeys(lasting))
    return _with_scope(facts, replace(scope, lasting=distinct, unasked=tuple(sorted(unasked))))


def sparing(facts: RunRecord, fingerprints: Iterable[int]) -> RunRecord:
    [scope] = facts.scopes.values()
    return _with_scope(facts, replace(scope, unchanged=frozenset(fingerprints)))


def _with_scope(facts: RunRecord, scope: Scope) -> RunRecord:
    claims = claims_in(facts.claims).copy()
    claims["scope"] = scope.code
    return replace(facts, claims=claims.tobytes(), scopes={scope.code: scope})


def is_recorded(record: RunRecord, facts: RunRecord) -> bool:
    known, new, [scope] = claims_in(record.claims), claims_in(facts.claims), facts.scopes.values()
    codes = [code for code, one in record.scopes.items() if one.restart == scope.restart]
    alike = attempts.has_scope(known, codes) & (known["rank"] == new["rank"][0])
    return set(new["member"].tolist()) <= set(known["member"][alike].tolist())
