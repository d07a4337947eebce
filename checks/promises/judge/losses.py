"""Judges what a lake says of fields whose every copy was destroyed."""

from collections.abc import Iterator

from checks.promises.judge.findings import Breach, Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import History
from checks.promises.record import Look, Loss, Read


def judge_losses(history: History) -> Iterator[Finding]:
    for loss in history.all(Loss):
        stream = history.step_of[loss.keys[0]].stream
        reads = [
            read
            for read in history.all(Read)
            if read.start > loss.at
            and read.selection.site == read.entry == stream.site
            and loss.keys[0].is_within(read.selection.axes())
        ]
        for read in reads:
            for rule, (promise, what) in {
                r: (p, w) for p, r, w in _read(history, read, loss)
            }.items():
                detail = f"{what}: {read.error or 'answered'}, {list(map(str, read.missing))}"
                yield Finding(promise, rule, detail, read.start)
        for look in history.all(Look):
            met = any(read.missing and read.end < look.start for read in reads)
            if look.after_loss_in == stream.id and met and not look.lost_fields:
                rule = "the status does not show lost fields"
                yield Finding(Promise.NEVER_SILENT, rule, str(look), look.start)


def _read(history: History, read: Read, loss: Loss) -> Iterator[Breach]:
    """The site is otherwise well. A field may still be delivered, if it was being sealed."""
    delivered = {key for key, _ in history.delivered(read)}
    gaps = list(map(Gap.of, read.missing))
    for key in history.asked(read.selection).keys() - delivered:
        reasons = {gap.reason for gap in gaps if gap.covers(key)}
        if read.error == "incomplete" and not reasons:
            continue
        if key not in loss.keys:
            yield Promise.SAVED, "a lost field withholds sound ones", key
        elif history.may_be_lost(key, read):
            if reasons != {"lost"}:
                yield Promise.NEVER_SILENT, "a field with no sound copy is not listed as lost", key
        elif history.resent(key)[1] == "replayed":
            yield Promise.SAVED, "a field is called replayed, and is not held", key
        else:
            yield Promise.SAVED, "sending a lost field again does not restore it", key
