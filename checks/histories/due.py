"""What a request for `all` lacks, by "What is due" in docs/schedules.md.

It imports nothing of the product. Where a run is too short to show its schedule, it says nothing.
"""

from collections import Counter
from itertools import product

from checks.histories.calls import DAYS, EVERY_KEY, Key
from checks.histories.model import Held, Run


def expired_halves(run: Run) -> list[Held]:
    """Fields that have expired while another site or stream name has some of their step."""
    live, readable = run.live(), run.readable()
    steps = Counter(key[:2] for key in {one.key for one in run.held})

    def is_rest_of(one: Held, other: Held) -> bool:
        """A constant under another name at the same site is the rest of a constant only."""
        is_constant = one.site == other.site and steps[other.key[:2]] == 1 < steps[one.key[:2]]
        return other.place != one.place and other.key.step == one.key.step and not is_constant

    return [
        one
        for one in run.held
        if one.state == "expired" and one.key not in readable
        if any(is_rest_of(one, other) for other in live)
    ]


def surely_missing(run: Run) -> set[Key]:
    readable = run.readable()
    kept = (one for one in run.held if one.least > run.now or one.key[:2] not in run.afresh)
    saved = {one.key for one in kept if not _is_restarted(run, one)}
    series = Counter(key[:2] for key in saved)  # One date may be that of a constant field.
    daily = {key for key, said in run.declared.items() if said in ("daily", "dated")}
    daily = set() if run.is_forecast else daily
    days = [key.day for key in readable if series[key[:2]] > 1 or key in daily] or [0]
    missing = {  # a step that is split between sites or names
        one.key for one in expired_halves(run) if _is_last(run, one)
    }
    expired = {one.key for one in run.held if one.least <= run.now}
    hidden = {one.key for one in run.held if one.state == "withdrawn"}
    hidden -= {
        key for key in hidden for old in expired if old.param == key.param and old.day >= key.day
    }
    for member, param in {key[:2] for key in readable.keys() | hidden}:
        own = [Key(member, param, day) for day in DAYS]
        is_declared = any(key.param == param for key in run.declared)
        is_daily = any(key in saved and key._replace(day=key.day + 1) in saved for key in own)
        for key in own if readable.keys() & own else hidden.intersection(own):
            is_begun = min(days) <= key.day or (  # the span, or a declared first date
                key in daily and run.declared[key] == "dated" and not expired
            )
            if (
                (key in daily or (is_daily and not is_declared))
                and is_begun
                and key.day <= max(days)
            ):
                missing.add(key)
    return missing - readable.keys()


def never_missing(run: Run) -> set[Key]:
    readable = run.readable()
    days = [key.day for key in readable] or DAYS
    spared = {key for key, said in run.declared.items() if said == "irregular"}
    spared -= {one.key for one in run.held}
    dated = [key.day for key, said in run.declared.items() if said in ("dated", "unknown")]
    outside = {key for key in EVERY_KEY if not min([*days, *dated]) <= key.day <= max(days)}
    outside -= {one.key for one in expired_halves(run)}
    left, delivered = {key[:2] for key in readable}, {key.param for key in readable}
    outside = {key for key in outside if key[:2] in left or key.param not in delivered}
    if run.is_forecast and run.declared:  # Its steps are then due to the end.
        spared = outside = set()
    variables = {one.key[:2] for one in run.held}
    members, params = {each[0] for each in variables}, {each[1] for each in variables}
    unknown = {key for key in EVERY_KEY if key[:2] not in {*product(members, params)}}
    return ((spared | outside | unknown if readable else set()) | readable.keys()) - run.shut_in()


def _is_last(run: Run, one: Held) -> bool:
    """Whether it was its key's latest version, and no writer has hidden it."""
    later = (o for o in run.held if o.key == one.key and o.edition >= one.edition)
    is_hidden = any({"withdrawn", "superseded"} & {other.state, other.was} for other in later)
    return one.ran_out and not is_hidden and not _is_restarted(run, one)


def _is_restarted(run: Run, one: Held) -> bool:
    return any(c.kind == "restart" and c.key == one.key and c.rank > one.rank for c in run.claims)


def reasons(run: Run, key: Key) -> set[str]:
    """What may be given for a field that cannot be read."""
    if key in run.shut_in():
        return {"maintenance"}
    versions = [one for one in run.held if one.key == key]
    allowed = {one.state.replace("released", "expired") for one in versions} or {"absent"}
    if any(one.least <= run.now for one in versions):
        allowed.add("expired")
    if "expired" in allowed:
        allowed |= {"withdrawn", "superseded"}  # It may have been hidden before it expired.
    if "superseded" in allowed:
        allowed |= {"withdrawn"}
    return allowed
