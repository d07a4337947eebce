"""Judges `replace`, dry runs, `free` and mixed parts, by what a step may hold after each call."""

from collections import defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import History
from checks.promises.record import Key, Mend, MendedRead, digest

Fields = frozenset[tuple[int, int]]  # of one step: each parameter, with its message's digest
NOTHING: Fields = frozenset()
EXPIRY_LAG = 10.0  # seconds that a healthy site may take to see that a step has expired
WOULD_HIDE = {"try replace": 1, "try restart": 2, "try withdraw": 2}  # fields
RULES = {
    "save": "an acknowledged step is not as it was saved",
    "replace": "a correction does not replace just its field",
    "free": "a freed step is delivered",
    "reinstate": "a reinstatement brings back too much or too little",
} | dict.fromkeys(WOULD_HIDE, "a dry run changes a step")
MIXED = "a step of two jobs is delivered"


def judge_mistakes(history: History) -> Iterator[Finding]:
    steps: defaultdict[tuple[int, int], list[Mend]] = defaultdict(list)
    for call in sorted(history.all(Mend), key=lambda call: call.start):
        steps[call.run, call.day].append(call)
        if call.error == "conflict":
            yield Finding(Promise.SAVED, "a sound correction is refused", _told([call]), call.start)
        is_complete = call.kind in WOULD_HIDE and not (call.error or call.unasked)
        if is_complete and call.hidden != WOULD_HIDE[call.kind]:
            rule = "a dry run does not say what would be hidden"
            yield Finding(Promise.NEVER_SILENT, rule, _told([call]), call.start)
    for read in history.all(MendedRead):
        for day in sorted({key.day for key in read.keys}):
            calls = [call for call in steps[read.run, day] if call.start < read.end]
            keys = [key for key in read.keys if key.day == day]
            for promise, rule in _breaches(history, read, keys, calls):
                detail = f"{read.message or [*map(str, read.missing)]} after {_told(calls)}"
                yield Finding(promise, rule, f"through {read.entry}: {detail}", read.start)


def _breaches(
    history: History, read: MendedRead, keys: list[Key], calls: list[Mend]
) -> Iterator[tuple[Promise, str]]:
    if read.error == "conflict" and read.keys[-1] in keys and not calls[-1].error:
        yield Promise.SNAPSHOT, "a corrected run has two versions"
    if read.error:
        return
    got = {field for call in calls for field in _fields_of(call) if field[1] in read.digests}
    gaps = list(map(Gap.of, read.missing))
    absent = [key for key in keys if key.param not in dict(got)]
    if not all(any(gap.covers(key) for gap in gaps) for key in absent):
        yield Promise.NEVER_SILENT, "a key is neither delivered nor listed"
    silent = [gap for gap in gaps if gap.reason == "unreachable" and not read.final]
    silent = [gap for gap in silent if any(gap.names_silent(call.site) for call in calls)]
    excused = {key.param for key in absent if any(gap.covers(key) for gap in silent)}
    allowed = [one for one in _possible(history, calls) if got == _without(one, excused)]
    if not allowed:
        is_mixed = calls[0].kind == "dead part"
        yield Promise.SNAPSHOT, MIXED if is_mixed else RULES[calls[-1].kind]
    elif all(_is_torn(state, got, calls) for state in allowed):
        yield Promise.SNAPSHOT, "half a step is delivered"


def _without(state: Fields, params: set[int]) -> Fields:
    return frozenset(field for field in state if field[0] not in params)


def _is_torn(state: Fields, got: set[tuple[int, int]], calls: list[Mend]) -> bool:
    """Only a correction lies apart from the rest of its step, which was saved at one instant."""
    rest = state.difference(*(_fields_of(call) for call in calls if call.kind == "replace"))
    return bool(rest & got and rest - got)


def _possible(history: History, calls: list[Mend]) -> set[Fields]:
    """What a step may hold after these calls. One that failed may have taken effect or not."""
    states = {NOTHING}
    for number, call in enumerate(calls):
        after = {one for state in states for one in _after(history, state, call, calls[:number])}
        states = states | after if call.error else after
    return states


def _after(history: History, state: Fields, call: Mend, earlier: list[Mend]) -> set[Fields]:
    match call.kind:
        case "save" | "replace":
            return {_fields_of(call) | {field for field in state if field[0] not in call.messages}}
        case "free":
            return {NOTHING}
        case "same part":  # The restart's other part may have been given up by then.
            return {NOTHING, _fields_of(earlier[-1]) | _fields_of(call)}
        case "reinstate" if state == NOTHING and earlier[0].kind == "save":
            saved, freed = earlier[:2]
            return {
                _fields_of(saved) if is_kept else NOTHING for is_kept in _kept(history, freed, call)
            }
    return {state}


def _kept(history: History, freed: Mend, reinstated: Mend) -> list[bool]:
    """Whether the freed step can still have been there. Any of the tries may have freed it."""
    if not freed.free_at:
        return [True, False]
    latest = freed.free_at - history.run.wall_offset
    if reinstated.end < latest - (freed.end - freed.start):
        return [True]
    return [False] if reinstated.final and reinstated.start > latest + EXPIRY_LAG else [True, False]


def _fields_of(call: Mend) -> Fields:
    return frozenset((param, digest(grib)) for param, grib in call.messages.items())


def _told(calls: list[Mend]) -> str:
    return ", ".join(
        f"[{call.kind} of run {call.run} day {call.day} at {call.site} from {call.start:.2f} to"
        f" {call.end:.2f}, hiding {call.hidden}: {call.message or 'done'}]"
        for call in calls
    )
