"""The words of a refusal: what was wrong, and what would work."""

import re
from collections.abc import Sequence
from difflib import get_close_matches

from msgspec.structs import replace

from cubelake.errors import BadRequest, Incomplete, Missing
from cubelake.model.calendars import CALENDAR_KEY, GREGORIAN, Calendar
from cubelake.model.field import GRID_FILE_KEY, SOFT_KEYS, Variable
from cubelake.model.moments import TIME_AXES
from cubelake.model.reduction import INCOMPLETE
from cubelake.protocol.answer import SiteResult
from cubelake.query.match.index import KEY_NAMES
from cubelake.query.parse.spelling import KEY_ALIASES, NUMERIC_KEYS, shorten
from cubelake.query.request import Request

_MARS_KEYS = NUMERIC_KEYS | {
    *("class", "dataset", "activity", "experiment", "model", "expver", "stream", "type"),
    *("resolution", "levtype", "param", "domain", "origin", "hdate", "ensemble", *SOFT_KEYS),
    CALENDAR_KEY,
}
_OTHER_KEYS = {*TIME_AXES, *KEY_ALIASES}
_OTHER_KEYS |= {"valid", "match", "only"}
_OTHER_KEYS |= {"join", "feature", "area", "site", "source", "reduce", "format"}
_OTHER_KEYS |= {"as_of", "grid", "interpolation"}
KNOWN_KEYS = _MARS_KEYS | _OTHER_KEYS
INFERRED = (
    "What `all` and ranges without `by` stand for comes from each run's schedule, which"
    " `cubelake ls` shows, and from its other members and levels."
)
GONE = ("withdrawn", "expired", "superseded")  # A key that went twice gets the earlier of these.
_MOST_SHOWN = 8
_NETCDF_NAME = re.compile(r"(t|d|r|sh|u|v|si|fg)(2|10|100|200)m?")  # as cfgrib spells 2t and 10u


def _listing(values: Sequence[str], most: int = 20) -> str:
    more = f" and {len(values) - most:,} more" if len(values) > most else ""
    return ", ".join(values[:most]) + more


def check_keys_known(request: Request, results: list[SiteResult]) -> None:
    """Refuse a key that no site has. Only sound when every site has answered."""
    if not results or not all(KEY_NAMES in result.alternatives for result in results):
        return
    stored = {name for result in results for name in result.alternatives[KEY_NAMES]}
    for name, values in request.keys.items():
        is_optional = values.every or (name == "levelist" and request.surface_level_types())
        is_optional = is_optional or (name == CALENDAR_KEY and GREGORIAN.name in values.listed)
        may_be_absent = name in _MARS_KEYS and (is_optional or not stored or name == "timespan")
        if not (name in stored or name == GRID_FILE_KEY or may_be_absent):
            raise _unknown_key(name, stored)


def check_days_exist(request: Request, calendars: set[Calendar]) -> None:
    """Refuses dates that are days in none of the calendars of the runs asked for."""
    if all(request.in_calendar(own).names_no_day for own in calendars or {GREGORIAN}):
        key = request.selector(request.parts[0])
        dates = ", ".join(
            f"{name}={shorten(key[name])}" for name in ("date", "valid") if name in key
        )
        names = " or ".join(map(str, sorted(calendars)))
        raise BadRequest(f"{dates}: there is no such day in the calendar {names}")


def _unknown_key(name: str, stored: set[str]) -> BadRequest:
    near = get_close_matches(name[:80], (stored | {*_OTHER_KEYS, *_MARS_KEYS}) - {name}, 1)
    message = f"unknown key {shorten(name)!r}: no stored field has it."
    if near and name not in _MARS_KEYS:
        message += f" Did you mean {KEY_ALIASES.get(near[0], near[0])!r}?"
    if stored:
        message += f" Besides time, the stored keys are {_listing(sorted(stored), 40)}"
    return BadRequest(message)


def near_misses(request: Request, results: list[SiteResult]) -> list[str]:
    """A sentence for each asked value that no answering site has."""
    hints = []
    for name, values in request.keys.items():
        if not all(name in result.alternatives for result in results):
            continue
        stored = dict.fromkeys(value for result in results for value in result.alternatives[name])
        listed = zip(values.listed, values.spelled_as_in(stored), strict=True)
        unmet = [value for value, spelled in listed if stored and spelled not in stored]
        for value in [one for one in unmet if (name, one) != (CALENDAR_KEY, GREGORIAN.name)][:3]:
            hints.append(f"Nothing has {name}={shorten(value)}; {_instead(name, value, [*stored])}")
    return hints


def _instead(name: str, value: str, stored: list[str]) -> str:
    """What to ask for in place of a value that is not stored."""
    if name == "param" and (parts := _NETCDF_NAME.fullmatch(value)):
        return f"if that is a NetCDF name, ecCodes' is {parts[2]}{parts[1]}."
    as_long = [one for one in stored if len(value) - len(one) <= len(one) // 2]
    if near := get_close_matches(value[:80], as_long, 1):  # temperature is no slip for tprate
        return f"did you mean {near[0]}?"
    if name == "param" and len(stored) > _MOST_SHOWN:
        return "`cubelake ls LAKE SIMULATION` lists each short name and what it means."
    return f"stored: {_listing(stored)}."


def ambiguity(variables: list[Variable], *, soft: bool = False) -> BadRequest:
    """`variables` all meet the same asked values."""
    keys = [v.key | dict.fromkeys(v.axes, "(several)") for v in variables]
    names = dict.fromkeys(name for key in keys for name in key if soft == (name in SOFT_KEYS))
    choices = {name: sorted({key.get(name, "(none)") for key in keys}) for name in names}
    choices = {name: values for name, values in choices.items() if len(values) > 1}
    listed = "; ".join(f"{name}: {_listing(values)}" for name, values in choices.items())
    message = (
        f"the request is ambiguous. Choose among the stored values, or say `all`, for {listed}"
    )
    if any("(none)" in values for values in choices.values()):
        message += ". To choose (none), give every key that such a field does have"
    return BadRequest(message)


def incomplete(missing: list[Missing], hints: Sequence[str] = ()) -> Incomplete:
    """The refusal for an answer with missing keys. `hints` are the verdict's."""
    lines = [" ".join([_cause(missing), *(hint for hint in hints if "\n" not in hint)])]
    for entry in missing[:_MOST_SHOWN]:
        key = {name: shorten(value, 120) for name, value in entry.key.items()}
        lines.append(f"  {replace(entry, key=key)}")
    if len(missing) > _MOST_SHOWN:
        lines.append(f"  and {len(missing) - _MOST_SHOWN:,} more entries")
    lines += [hint for hint in hints if "\n" in hint]  # These end with a command.
    if any(entry.reason == "unreachable" for entry in missing):
        lines.append("If other sites hold all that you want, name them in the request: site=A/B.")
    elif not hints and all(entry.reason == "absent" and entry.count is None for entry in missing):
        lines.append("`cubelake ls LAKE SIMULATION` shows what a run holds.")
    lines.append("Ask for a partial answer (partial=True, --partial) to get the rest.")
    return Incomplete("\n".join(lines), missing=missing)


def _cause(missing: list[Missing]) -> str:
    reasons = {entry.reason for entry in missing}
    if reasons <= {INCOMPLETE}:
        return "some periods lack steps: the request cuts them, or the stored series does."
    # While a site is silent, each key that has gone is listed as unreachable too.
    repeated = GONE if "unreachable" in reasons else ()
    known = sum(entry.count or 0 for entry in missing if entry.reason not in repeated)
    amount = f"{known:,} field{'s' * (known != 1)}" if known else "some fields"
    if known and any(entry.count is None for entry in missing):
        amount = f"at least {amount}"
    return f"{amount} asked for cannot be delivered."
