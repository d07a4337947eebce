"""Each refusal needs a cause: a fault near it, in a place that the call depends on."""

import math
from collections.abc import Iterator
from itertools import product
from typing import Any

from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import AFTERSHOCK, History
from checks.promises.record import (
    Call,
    Change,
    EnsembleChange,
    EnsembleRead,
    Fault,
    Fetch,
    Follow,
    JobFollow,
    JobRead,
    JobStep,
    Listen,
    Mend,
    MendedRead,
    Read,
    TokenChange,
    Try,
    Write,
)

FILLING = ("full-disk", "fill-site")
BAD_DISKS = ("hung-disk", "failing-disk")  # hardware.py says which calls these may cost


def has_a_cause(history: History, call: Call) -> bool:
    faults = history.faults_near(call, AFTERSHOCK)
    if any(not fault.targets for fault in faults):  # Nothing is known of a remote lake's faults.
        return True
    if isinstance(call, TokenChange):
        return any(_keeps_from(history, fault, call, call.site, call.site) for fault in faults)
    if isinstance(call, Write):
        site = history.streams[call.stream].site
        during = history.faults_near(call, 0)
        bad_disk = any(f.kind in BAD_DISKS and f.may_be_inside(site) for f in during)
        return _stops_write(history, call, faults) or (bad_disk and call.error != "storage_full")
    return _parts_it_from_its_sites(history, call, faults)


def may_refuse(history: History, one: Try) -> bool:
    """One try of a change, which the client had itself repeated. Other rules judge conflicts."""
    faults = history.faults_near(Call(start=one.start, end=one.end), AFTERSHOCK)
    return one.error == "conflict" or any(
        fault.kind in (*FILLING, *BAD_DISKS)
        or fault.may_part(site, other)
        or history.may_hide_fields(fault, site, -math.inf)
        for fault in faults
        for site, other in product(history.run.sites, repeat=2)
    )


def hidden_sent_by(history: History, call: Call, site: str) -> float:
    """When the last of the steps that an answer calls unreachable at the site was first sent.

    If it lists none, that of the first step that it asked for. Infinite if it needs no fields.
    """
    if not isinstance(call, Read | Fetch | JobRead):
        return math.inf
    gaps = [gap for gap in map(Gap.of, call.missing) if gap.names_silent(site)]
    if isinstance(call, Read):
        asked = history.asked(call.selection).items()
        sent = [(k, step.first_sent) for k, step in asked if step.stream.site == site]
        hidden = [at for key, at in sent if any(gap.covers(key) for gap in gaps)]
    else:
        sent_on = _days_sent(history, call)
        days = {day for gap in gaps for day in gap.axes[3] or sent_on}
        sent, hidden = [*sent_on.items()], [sent_on[day] for day in days & sent_on.keys()]
    first = min((at for _, at in sent), default=math.inf)
    return max((at for at in hidden if at < call.end), default=first)


def _days_sent(history: History, call: Fetch | JobRead) -> dict[Any, float]:
    """When each day of the call's run was first sent."""
    if isinstance(call, Fetch):
        changes = (one for one in history.all(Change) if one.simulation == call.simulation)
        sends = [(one.at, day) for one in changes for day in one.days]
    elif isinstance(call, EnsembleRead):
        own = (one for one in history.all(EnsembleChange) if one.run == call.run)
        sends = [(one.start, day) for one in own for day in one.days]
    else:
        steps = history.all(Mend) if isinstance(call, MendedRead) else history.all(JobStep)
        sends = [(one.start, one.day) for one in steps if one.run == call.run]
    return {day: at for at, day in sorted(sends, reverse=True)}


def had_to_be_refused(history: History, call: Call) -> bool:
    """While it ran, its site was down or full, or the sites that it needed were out of reach."""
    faults = history.faults_near(call, 0)
    if isinstance(call, Write):
        return _stops_write(history, call, faults)
    outages = [fault for fault in faults if fault.outage]
    if isinstance(call, TokenChange):
        return any(fault.may_be_inside(call.site) for fault in outages)
    waits = isinstance(call, Listen | Follow | JobFollow) and call.error == "unavailable"
    return bool(waits or silent_sites(call)) and _parts_it_from_its_sites(history, call, outages)


def silent_sites(call: Call) -> set[str]:
    """Those that an answer calls unreachable. An `as_of` repeats what its first answer said."""
    if isinstance(call, Fetch) and call.as_of:
        return set()
    gaps = map(Gap.of, call.missing) if isinstance(call, Read | Fetch | JobRead) else ()
    return {site for gap in gaps if gap.reason == "unreachable" for site in gap.sites if site}


def _stops_write(history: History, write: Write, faults: list[Fault]) -> bool:
    site = history.streams[write.stream].site
    return any(
        fault.kind in FILLING if write.error == "storage_full" else fault.outage
        for fault in faults
        if fault.may_be_inside(site)
    )


def _sites_of_run(history: History, stream: int) -> set[str]:
    run = history.streams[stream].generation, history.streams[stream].realization
    return {
        one.site for one in history.streams.values() if (one.generation, one.realization) == run
    }


def _parts_it_from_its_sites(history: History, call: Call, faults: list[Fault]) -> bool:
    """From each site that it calls unreachable, or else from any."""

    def parted_from(site: str) -> Iterator[bool]:
        entries = [entry] if (entry := getattr(call, "entry", None)) else history.run.sites
        return (_keeps_from(history, f, call, one, site) for f in faults for one in entries)

    if isinstance(call, Listen):  # It waits for every site that holds a part of its run.
        return any(any(parted_from(site)) for site in _sites_of_run(history, call.stream))
    if needed := silent_sites(call):
        return all(any(parted_from(site)) for site in needed)
    return any(any(parted_from(site)) for site in history.run.sites)


def _keeps_from(history: History, fault: Fault, call: Call, entry: str, site: str) -> bool:
    """The site may not have answered, or have lacked the nodes or the room that the call needs."""
    if call.error == "storage_full":
        return fault.kind in FILLING and fault.may_be_inside(site)
    if fault.may_part(entry, site):
        return True
    return history.may_hide_fields(fault, site, hidden_sent_by(history, call, site))
