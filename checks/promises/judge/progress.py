"""A lake that refuses everything breaks no promise. This is what it fails instead."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import AFTERSHOCK, History
from checks.promises.judge.rivals import REFUSALS
from checks.promises.record import (
    LARGE_GENERATION,
    Call,
    Extend,
    Fault,
    Follow,
    Healed,
    Knock,
    Listen,
    Pry,
    Read,
    Summary,
    Trouble,
    Write,
)

LONGEST_WAIT = 120.0  # for one call, and for a step that is sent again and again
LEAST_SHARE = 0.5  # of each sort of call, that must be served, or refused as a fault demands


def judge_progress(history: History) -> Iterator[Finding]:
    for trouble in history.all(Trouble):
        yield Finding(Promise.PROGRESS, "a hang or a crash", trouble.what, trouble.at)
    if not history.all(Healed):
        yield Finding(Promise.PROGRESS, "the record has no sweep", "")

    outcomes: dict[str, list[bool]] = defaultdict(list)
    forbidden: Counter[str] = Counter()
    for call in history.calls():
        outcomes[sort := sort_of(history, call)].append(is_served(history, call))
        forbidden[sort] += not outcomes[sort][-1] and _had_to_be_refused(history, call)
        if _blames_a_sound_site(history, call):
            rule = "a site is called unreachable though no fault is near"
            yield Finding(Promise.PROGRESS, rule, str(call), call.start)
        if call.error and not _is_excused(history, call):
            rule = f"an unexpected {call.error} error"
            yield Finding(Promise.PROGRESS, rule, str(call), call.start)
        if not is_served(history, call) and _needs_only_a_sound_site(history, call):
            rule = "a site with no fault of its own does not serve its own clients"
            yield Finding(Promise.PROGRESS, rule, str(call), call.start)
        if call.end - call.start > LONGEST_WAIT:
            yield Finding(Promise.PROGRESS, "a call takes too long", str(call), call.start)
    needed = {"Listen", "extract", "download", "keys", *(f"Write {s}" for s in history.run.sites)}
    for sort in needed | set(outcomes):
        served = outcomes[sort]
        never = sort in needed and not any(served)
        if never or sum(served) + forbidden[sort] < LEAST_SHARE * len(served):
            detail = f"{sum(served)} of {len(served)}, {forbidden[sort]} rightly refused: {sort}"
            yield Finding(Promise.PROGRESS, "too few calls are served", detail)

    stop = history.run.start + history.run.seconds
    refused = {  # and never sent again. Other rules say whether that was right.
        history.step(write.stream, sequence): write.end
        for write in history.all(Write)
        for sequence in write.sequences
        if write.intent == "save" and write.error == "conflict"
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
    if isinstance(call, Follow) and call.error == "unavailable":  # It must wait for a silent site.
        return bool(call.events) or not history.is_undisturbed(call, AFTERSHOCK)
    if isinstance(call, Summary) and call.periods:
        return True
    if isinstance(call, Read) and not call.fields:
        return call.error in (None, "incomplete") and all(
            missing.reason != "unreachable" for missing in call.missing
        )
    return call.error in (None, "conflict")


def _silent_sites(read: Read) -> set[str]:
    gaps = map(Gap.of, read.missing)
    return {site for gap in gaps if gap.reason == "unreachable" for site in gap.sites if site}


def _had_to_be_refused(history: History, call: Call) -> bool:
    """Its site was down or full, or each site that it calls unreachable was so."""
    faults = history.faults_near(call, 0)
    if isinstance(call, Write):
        site, full = history.streams[call.stream].site, call.error == "storage_full"
        own = (fault for fault in faults if fault.may_be_inside(site))
        return any(fault.kind == "full-disk" if full else fault.outage for fault in own)
    if not isinstance(call, Read | Listen) or not (sites := _needed_in_vain(history, call)):
        return False
    return all(any(f.outage and f.may_part(call.entry, site) for f in faults) for site in sites)


def _needed_in_vain(history: History, call: Read | Listen) -> set[str]:
    if isinstance(call, Read):
        return _silent_sites(call)
    return {history.streams[call.stream].site} if call.error == "unavailable" else set()


def _blames_a_sound_site(history: History, call: Call) -> bool:
    """The lake's start counts as a fault, since its sites may not have met yet."""
    if not isinstance(call, Read) or call.start < history.run.start + AFTERSHOCK:
        return False
    return any(
        not any(fault.may_part(call.entry, site) for fault in history.faults_near(call, AFTERSHOCK))
        for site in _silent_sites(call)
    )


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
            fault.kind in ("full-disk", "outside") and fault.start < call.end < fault.end + 30
            for fault in history.all(Fault)
        )
    return call.error in ("unavailable", "overloaded") and not call.final
