"""Judges how a lake treats a disk that hangs, fails, or belongs to another lake."""

from collections.abc import Iterator

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.history import History
from checks.promises.judge.progress import is_served, only_site
from checks.promises.record import DISK_DEADLINE, Call, Fault, Inspection, Look, Read, Write

LOSSES = ("empty-two-disks", "spoil-shards", "foreign-disk")  # which may strike two disks
REPAIR_WITHIN = 20.0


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
        if fault.kind in ("hung-disk", "failing-disk"):
            yield from _delays(history, fault)


def _resends_to_third_disk(history: History, fault: Fault, call: Call) -> bool:
    """A step that is sent again is compared with its stored bytes. If it was stored before two
    other disks were lost, and repair had no time to end, those may need the hung disk.
    """
    if fault.kind != "hung-disk" or not isinstance(call, Write) or call.intent == "abort":
        return False
    first_sent = min(history.step(call.stream, sequence).sent for sequence in call.sequences)
    return any(
        loss.kind in LOSSES
        and loss.targets[0] == fault.targets[0]
        and len(set(loss.targets) - set(fault.targets)) == 2
        and first_sent < loss.end <= fault.start < loss.end + REPAIR_WITHIN
        for loss in history.all(Fault)
    )


def _delays(history: History, fault: Fault) -> Iterator[Finding]:
    """The site was well when the fault began, and has enough other nodes."""
    for call in history.calls():
        lingers = isinstance(call, Read) and call.first_values
        within = fault.start < call.start < fault.end
        if within and only_site(history, call) == fault.targets[0] and not lingers:
            early = call.start < fault.start + DISK_DEADLINE
            late = call.end - call.start > DISK_DEADLINE or not (early or is_served(history, call))
            if late and not _resends_to_third_disk(history, fault, call):
                rule = "a disk that hangs or fails costs more than seconds"
                yield Finding(Promise.PROGRESS, rule, f"{fault.targets}: {call}", call.start)
