"""Judges how a lake treats a disk that hangs, fails, or belongs to another lake."""

import math
from collections.abc import Iterator
from itertools import pairwise

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import REPAIR_WITHIN, History, Step
from checks.promises.judge.progress import IN_REACH, is_served, only_site, time_outside
from checks.promises.judge.refusals import BAD_DISKS
from checks.promises.record import DISK_DEADLINE, Call, Fault, Inspection, Look, Read, Write

LOSSES = ("empty-two-disks", "spoil-shards", "foreign-disk")  # which may strike two disks
ROLLBACKS = ("old-machine", "snapshot-rollback")
STOPS = ("kill", "pause", "power-cut")  # how the names of such faults begin
MARKED_WITHIN = 10.0  # seconds from when a disk hangs
AT_ONCE = 2.0  # seconds, of which the client may pause for one before it tries again


def judge_hardware(history: History) -> Iterator[Finding]:
    for inspection in history.all(Inspection):
        if inspection.changed:
            rule = "another lake's disk is changed"
            yield Finding(Promise.SAVED, rule, str(inspection), inspection.at)
    for look in history.all(Look):
        if look.ailing and (look.error or look.ailing in look.nodes_in_use):
            rule = "the status does not mark a node whose disk hangs or fails"
            yield Finding(Promise.PROGRESS, rule, str(look), look.start)
    for fault in history.all(Fault):
        if fault.kind in BAD_DISKS:
            yield from _delays(history, fault)


def _delays(history: History, fault: Fault) -> Iterator[Finding]:
    """The site was well when the fault began, and has enough other nodes.

    A call that was running already is timed from then.
    """
    for call in history.calls():
        lingers = isinstance(call, Read) and call.first_values
        within = fault.start < call.end and call.start < fault.end
        if within and only_site(history, call) == fault.targets[0] and not lingers:
            served = is_served(history, call)
            early = call.start < fault.start + DISK_DEADLINE
            took = call.end - max(call.start, fault.start)
            if took <= DISK_DEADLINE and (early or served):
                continue
            if _met_a_stopped_site(history, fault, call, served):
                continue
            if not (
                _needs_third_disk(history, fault, call) and _is_prompt(history, fault, call, served)
            ):
                rule = "a disk that hangs or fails costs more than seconds"
                yield Finding(Promise.PROGRESS, rule, f"{fault.targets}: {call}", call.start)


def _met_a_stopped_site(history: History, fault: Fault, call: Call, served: bool) -> bool:
    """No gateway ran for all but a few seconds of it, and the disk was back by then.

    It must not have been refused before that, nor have failed once the site was back.
    """
    stops = [
        (one.start, one.end)
        for one in history.all(Fault)
        if one.outage and one.kind.startswith(STOPS) and one.may_be_inside(fault.targets[0])
        if one.kind.endswith("-site") or sum("-gateway-" in name for name in one.targets) > 1
        if fault.end < one.start < call.end
    ]
    refusals = call.refused_at if isinstance(call, Write) else []
    return (
        bool(stops)
        and all(at >= min(stops)[0] for at in refusals)
        and (served or call.end <= max(stops)[1])
        and time_outside(call.start, call.end, stops) <= IN_REACH
    )


def _later_stops(history: History, fault: Fault) -> list[tuple[float, float]]:
    """The outages of the site that began once this disk was back."""
    return [
        (one.start, one.end + AT_ONCE)
        for one in history.all(Fault)
        if one.outage and one.may_be_inside(fault.targets[0])
        if one.start > fault.end and one.kind != "hung-third-disk"
    ]


def _needs_third_disk(history: History, fault: Fault, call: Call) -> bool:
    """It needs bytes that were stored before two other disks were lost, and repair had no time to
    end. A step that is sent again needs them too, to be compared with.
    """
    if isinstance(call, Write) and call.intent != "abort":
        steps = [history.step(call.stream, sequence) for sequence in call.sequences]
    else:
        steps = list(history.asked(call.selection).values()) if isinstance(call, Read) else []
    first_sent = min((step.sent for step in steps), default=math.inf)
    return fault.kind == "hung-disk" and any(
        loss.targets[:1] == fault.targets[:1]
        and _took_two_others(loss, fault)
        and first_sent < loss.end <= fault.start < loss.end + REPAIR_WITHIN
        and (loss.kind in LOSSES or _may_lack(history, loss, call))
        for loss in history.all(Fault)
    )


def _may_lack(history: History, rollback: Fault, call: Call) -> bool:
    """Disks that went back still have every step that was saved before their backup."""

    def is_since(step: Step) -> bool:
        return rollback.start < step.visible and step.sent < rollback.end

    if isinstance(call, Write):
        return any(is_since(history.step(call.stream, one)) for one in call.sequences)
    assert isinstance(call, Read)
    asked, site = history.asked(call.selection), rollback.targets[0]
    gaps = [gap for gap in map(Gap.of, call.missing) if gap.names_silent(site) and gap.counted]
    refused = [step for key, step in asked.items() if any(gap.covers(key) for gap in gaps)]
    return all(map(is_since, refused)) and any(map(is_since, asked.values()))


def _took_two_others(loss: Fault, hang: Fault) -> bool:
    if loss.kind in ROLLBACKS:  # Their victims are whole nodes, and may include gateways.
        return sum(not f"{hang.targets[1]}-".startswith(f"{one}-") for one in loss.nodes) >= 2
    return loss.kind in LOSSES and len(set(loss.targets) - set(hang.targets)) == 2


def _is_prompt(history: History, fault: Fault, call: Call, served: bool) -> bool:
    """Once the disk is marked, each try is refused at once. The client may try for longer.

    A try may also meet the site's next hang, which has its own time to be marked, or be held up
    by an outage of the site that began once this disk was back. Those excuse only their own time.
    """
    refusals = call.refused_at if isinstance(call, Write) else []
    tries = list(pairwise([call.start, *refusals, call.end]))
    if served:  # The last try may take longer, but must not wait for the disk to come back.
        start, end = tries.pop()
        waited = min(end, fault.end) - max(start, fault.start + MARKED_WITHIN)
        if end - start > DISK_DEADLINE or waited > AT_ONCE:
            return False
    own = [f for f in history.all(Fault) if f.may_be_inside(fault.targets[0])]
    excused = [(f.start, f.start + MARKED_WITHIN) for f in own if f.kind == fault.kind]
    excused += _later_stops(history, fault)
    return all(
        end <= start + AT_ONCE
        or (
            any(since < end <= until for since, until in excused)
            and time_outside(start, end, excused) <= AT_ONCE
        )
        for start, end in tries
    )
