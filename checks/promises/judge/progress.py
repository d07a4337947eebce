"""A lake that refuses everything breaks no promise. This is what it fails instead."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import AFTERSHOCK, History
from checks.promises.judge.refusals import (
    FILLING,
    had_to_be_refused,
    has_a_cause,
    may_refuse,
    silent_sites,
)
from checks.promises.judge.rivals import REFUSALS
from checks.promises.judge.writes import rivals_of
from checks.promises.record import (
    LARGE_GENERATION,
    Call,
    Change,
    EnsembleChange,
    Extend,
    Fault,
    Follow,
    Healed,
    JobFollow,
    Knock,
    Listen,
    Mend,
    Pry,
    Read,
    Repeated,
    Send,
    Summary,
    Trouble,
    Unnamed,
    Write,
)

LONGEST_WAIT = 120.0  # for one call, and for a step that is sent again and again
# A call may pass its limit only if no lake could have served it for all but so many seconds.
IN_REACH = 10.0
LONGEST_TRY = 30.0  # of such a call
# These changes need every site that may hold the run.
CORRECTIONS = {"replace", "try replace", "correct"}
OF_ALL_SITES = {"withdrawal", "reinstatement", "publication", "free", "reinstate"}
OF_ALL_SITES |= {"try withdraw", "withdraw", *CORRECTIONS}
SAVING = {"save", "replace", "correct", "copy", "same part"}
LEAST_SHARE = 0.5  # of each sort of call, that must be served, unless a fault forbids it


def judge_troubles(history: History) -> Iterator[Finding]:
    for trouble in history.all(Trouble):
        yield Finding(Promise.PROGRESS, "a hang or a crash", trouble.what, trouble.at)
    if not history.all(Healed):
        yield Finding(Promise.PROGRESS, "the record has no sweep", "")


def judge_progress(history: History) -> Iterator[Finding]:
    yield from judge_troubles(history)
    for call in history.calls():
        for rule in _breaches(history, call):
            yield Finding(Promise.PROGRESS, rule, str(call), call.start)
    yield from _unnamed(history)
    yield from _shares(history)
    yield from _stalls(history)


def _unnamed(history: History) -> Iterator[Finding]:
    """A site may ask for the project only of a run that is new to it, and cannot ask another."""
    for one in history.all(Unnamed):
        call, others = Call(start=one.start, end=one.end), set(history.run.sites) - {one.site}
        if one.was_saved or not history.may_be_parted(call, one.site, others):
            rule = "an upload must name a project that its site could establish"
            yield Finding(Promise.PROGRESS, rule, str(one), one.start)


def _breaches(history: History, call: Call) -> Iterator[str]:
    served = is_served(history, call)
    if call.error and not _is_excused(history, call):
        yield f"an unexpected {call.error} error"
    elif not served and _needs_only_a_sound_site(history, call):
        yield "a site with no fault of its own does not serve its own clients"
    elif not served and not silent_sites(call) and not has_a_cause(history, call):
        yield "a call is refused, and no fault explains it"
    if silent_sites(call) and not has_a_cause(history, call):
        yield "a site is called unreachable though no fault is near"
    if call.end - call.start > LONGEST_WAIT and not _had_to_wait(history, call):
        yield "a call takes too long"
    if isinstance(call, Repeated) and not all(may_refuse(history, one) for one in call.refusals):
        yield "a change has to be made again, and no fault explains it"


def _had_to_wait(history: History, call: Call) -> bool:
    """A change that the workload made again and again, while a site that it needs was away."""
    change: Change | Mend | EnsembleChange
    if isinstance(call, Send):
        sent = call.simulation, call.change
        change = next(one for one in history.all(Change) if (one.simulation, one.number) == sent)
    elif isinstance(call, Mend | EnsembleChange):
        change = call
    else:
        return False
    away = [
        (fault.start, fault.end)
        for fault in history.all(Fault)
        if fault.outage and fault.kind not in FILLING
        if any(fault.may_part(change.site, other) for other in _sites_needed(history, change))
    ]
    tries = pairwise([call.start, *(one.end for one in call.refusals), call.end])
    return (
        change.kind in OF_ALL_SITES
        and all(end - start <= LONGEST_TRY for start, end in tries)
        and time_outside(call.start, call.end, away) <= IN_REACH
    )


def _sites_needed(history: History, change: Change | Mend | EnsembleChange) -> set[str]:
    """A correction needs only its own site, and those that may have held its run."""
    if isinstance(change, Change) or change.kind not in CORRECTIONS:
        return set(history.run.sites)
    calls = history.all(Mend) if isinstance(change, Mend) else history.all(EnsembleChange)
    earlier = (one for one in calls if one.run == change.run and one.start < change.start)
    return {change.site, *(one.site for one in earlier if one.kind in SAVING)}


def time_outside(start: float, end: float, spans: list[tuple[float, float]]) -> float:
    """The seconds from `start` to `end` that lie in none of these, which may overlap."""
    outside = 0.0
    for since, until in sorted(spans):
        outside += max(0.0, min(since, end) - start)
        start = max(start, until)
    return outside + max(0.0, end - start)


def _shares(history: History) -> Iterator[Finding]:
    outcomes: dict[str, list[bool]] = defaultdict(list)
    forbidden: Counter[str] = Counter()
    for call in history.calls():
        outcomes[sort := sort_of(history, call)].append(is_served(history, call))
        forbidden[sort] += not outcomes[sort][-1] and had_to_be_refused(history, call)
    needed = {"Listen", "extract", "download", "keys", *(f"Write {s}" for s in history.run.sites)}
    for sort in sorted(needed | set(outcomes)):
        served = outcomes[sort]
        never = sort in needed and not any(served)
        if never or sum(served) < LEAST_SHARE * (len(served) - forbidden[sort]):
            detail = f"{sum(served)} of {len(served)}, {forbidden[sort]} rightly refused: {sort}"
            yield Finding(Promise.PROGRESS, "too few calls are served", detail)


def _stalls(history: History) -> Iterator[Finding]:
    stop = history.run.start + history.run.seconds
    refused = {  # for a rival's bytes, and never sent again. Other rules say if that was right.
        history.step(write.stream, sequence): write.end
        for write in history.all(Write)
        for sequence in write.sequences
        if write.intent == "save" and write.error == "conflict" and rivals_of(history, write)
    }
    for step in history.steps.values():
        if min(step.visible, refused.get(step, stop), stop) - step.sent > LONGEST_WAIT:
            yield Finding(Promise.PROGRESS, "a step cannot be saved", str(step), step.sent)


def sort_of(history: History, call: Call) -> str:
    if isinstance(call, Write):
        return f"Write {history.streams[call.stream].site}"
    if isinstance(call, Read) and history.has_rivals(call.selection):
        return "read of rivals"
    if isinstance(call, Read) and call.selection.generation == LARGE_GENERATION:
        return "read of large fields"
    if isinstance(call, Read) and call.front_end:
        return call.front_end
    if isinstance(call, Summary):
        return "reduction over time"
    if isinstance(call, Read) and call.as_json:
        return "extract as JSON"
    if isinstance(call, Listen) and call.server_sent:
        return "server-sent events"
    return call.verb if isinstance(call, Read) else type(call).__name__


def is_served(history: History, call: Call) -> bool:
    if _is_judged_refusal(history, call) or (
        isinstance(call, Listen) and call.server_sent and call.events
    ):
        return True
    if isinstance(call, Follow | JobFollow) and call.error == "unavailable":
        return bool(call.events)  # It was served until it had to wait for a silent site.
    if isinstance(call, Summary) and call.periods:
        return True
    if isinstance(call, Read) and not call.fields:
        return call.error in (None, "incomplete") and all(
            missing.reason != "unreachable" for missing in call.missing
        )
    return call.error in (None, "conflict")


def _needs_only_a_sound_site(history: History, call: Call) -> bool:
    """Sites are autonomous, so faults of links and of other sites excuse nothing."""
    site = only_site(history, call)
    return site is not None and history.is_undisturbed(call, AFTERSHOCK, site)


def only_site(history: History, call: Call) -> str | None:
    """The site that a call both enters by and is meant for, if there is one."""
    if isinstance(call, Write | Extend):
        return history.streams[call.stream].site
    return call.entry if isinstance(call, Read) and call.selection.site == call.entry else None


def _is_judged_refusal(history: History, call: Call) -> bool:
    """Other rules say whether it was right."""
    if isinstance(call, Extend):
        return call.error == "incomplete"
    if isinstance(call, Knock):
        return call.error == "unauthorized"
    if isinstance(call, Pry) or (isinstance(call, Read) and call.front_end == "EDR"):
        return call.error in ("not_found", "bad_request")
    return isinstance(call, Read) and call.error in REFUSALS and history.has_rivals(call.selection)


def _is_excused(history: History, call: Call) -> bool:
    if call.error in ("conflict", "incomplete") or _is_judged_refusal(history, call):
        return True
    if call.error == "storage_full":
        return any(
            fault.kind in (*FILLING, "outside") and fault.start < call.end < fault.end + 30
            for fault in history.all(Fault)
        )
    return call.error in ("unavailable", "overloaded") and not call.final
