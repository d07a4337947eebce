"""What a request for `all` lacks, by "What is due" in docs/requests.md.

It imports nothing of the product. Where a run is too short to show its schedule, it says nothing.
"""

from collections import Counter
from itertools import product

from checks.histories.calls import DAYS, EVERY_KEY, Key
from checks.histories.model import Held, Run


def expired_halves(run: Run) -> list[Held]:
    """Fields that have expired at one site, while another has some of their step."""
    shown, readable = run.shown(), run.readable()
    return [
        one
        for one in run.held
        if one.state == "expired" and one.key not in readable
        if any(site != one.site and key[::2] == one.key[::2] for site, key in shown)
    ]


def surely_missing(run: Run) -> set[Key]:
    readable = run.readable()
    series = Counter(key[:2] for key in readable)  # One date may be that of a constant field.
    days = [
        key.day for key in readable if series[key[:2]] > 1 or run.declared.get(key) == "daily"
    ] or [0]
    missing = {
        one.key
        for one in expired_halves(run)
        if one.ran_out and one.attempt >= run.attempts.get(one.key[::2], 0)
    }
    for member, param in {key[:2] for key in readable}:
        own = [Key(member, param, day) for day in DAYS]
        said = {run.declared.get(key) for key in own}
        daily = any(key in readable and key._replace(day=key.day + 1) in readable for key in own)
        for key in own:
            due = run.declared.get(key) == "daily" or (daily and said == {None})
            if due and min(days) <= key.day <= max(days) and key not in readable:
                missing.add(key)
    return missing


def never_missing(run: Run) -> set[Key]:
    readable = run.readable()
    days = [key.day for key in readable] or DAYS
    spared = {key for key, said in run.declared.items() if said == "irregular"}
    spared -= {one.key for one in run.held}
    outside = {key for key in EVERY_KEY if not min(days) <= key.day <= max(days)}
    outside -= {one.key for one in expired_halves(run)}
    left = {key[:2] for key in readable}  # One with no readable step has all its steps listed.
    outside = {key for key in outside if key[:2] in left}
    variables = {one.key[:2] for one in run.held}
    members, params = {each[0] for each in variables}, {each[1] for each in variables}
    unknown = {key for key in EVERY_KEY if key[:2] not in {*product(members, params)}}
    return (spared | outside | unknown if readable else set()) | readable.keys()


def reasons(run: Run, key: Key) -> set[str]:
    """What may be given for a field that cannot be read."""
    versions = [one for one in run.held if one.key == key]
    allowed = {one.state for one in versions} or {"absent"}
    if any(one.least <= run.now for one in versions):
        allowed.add("expired")
    if "expired" in allowed:
        allowed |= {"withdrawn", "superseded"}  # It may have been hidden before it expired.
    if "superseded" in allowed:
        allowed |= {"withdrawn"}
    return allowed
