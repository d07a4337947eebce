"""Judges ensembles that are copied and moved: each field is read once, and announced once."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap, values_of
from checks.promises.judge.history import History
from checks.promises.record import (
    EnsembleChange,
    EnsembleFollow,
    EnsembleRead,
    Piece,
    day_of,
    digest,
)


@dataclass
class _Lake:
    """What the acknowledged changes have left of one run."""

    digests: dict[Piece, int] = field(default_factory=dict)  # of the fields that can be read
    sites: dict[Piece, set[str]] = field(default_factory=dict)
    versions: Counter[Piece] = field(default_factory=Counter)
    corrected: set[Piece] = field(default_factory=set)

    @classmethod
    def after(cls, changes: list[EnsembleChange], at: float) -> "_Lake":
        lake = cls()
        for change in changes:
            if not change.error and change.end <= at:
                lake._apply(change)
        return lake

    def _apply(self, change: EnsembleChange) -> None:
        for piece, message in change.messages:
            self.digests[piece], self.sites[piece] = digest(message), {change.site}
            self.versions[piece] += 1
            self.corrected |= {piece} if change.kind == "correct" else set()
        for piece in list(self.digests):
            if piece.member not in change.members or piece.day not in change.days:
                continue
            if change.kind == "copy" and change.source in self.sites[piece]:
                self.sites[piece].add(change.site)
            elif change.kind == "release":
                self.sites[piece].discard(change.site)
            if change.kind == "withdraw" or not self.sites[piece]:
                del self.digests[piece]


def judge_ensembles(history: History) -> Iterator[Finding]:
    runs: dict[int, list[EnsembleChange]] = defaultdict(list)
    for change in history.all(EnsembleChange):
        runs[change.run].append(change)
        if change.error == "conflict":
            yield Finding(Promise.SAVED, "a sound change is refused", _told([change]), change.start)
    for read in history.all(EnsembleRead):
        changes = [change for change in runs[read.run] if change.start < read.end]
        for promise, rule in set(_read_breaches(_Lake.after(changes, read.start), read)):
            said = read.message or [*map(str, read.missing)]
            detail = f"through {read.entry}: {said} after {_told(changes)}"
            yield Finding(promise, rule, detail, read.start)
    subscribers: dict[tuple[int, str], list[EnsembleFollow]] = defaultdict(list)
    for life in history.all(EnsembleFollow):
        subscribers[life.run, life.subscriber].append(life)
    for (run, name), lives in subscribers.items():
        for rule, at in _subscriber_breaches(runs[run], lives):
            heard = [(e.kind, e.key, e.expired) for life in lives for e in life.events]
            yield Finding(Promise.EXACTLY_ONCE, rule, f"{_told(runs[run])}; {name}: {heard}", at)
            break  # Others would follow from it.


def _read_breaches(lake: _Lake, read: EnsembleRead) -> Iterator[tuple[Promise, str]]:
    if read.error == "conflict":
        yield Promise.SNAPSHOT, "a copied run has two versions"
    if read.error:
        return
    if Counter(read.digests) - Counter(lake.digests.values()):
        yield Promise.SNAPSHOT, "a member's field is delivered twice, or though it is hidden"
    got = {piece for piece, found in lake.digests.items() if found in read.digests}
    steps = {(piece.member, piece.day) for piece in got - lake.corrected}
    for piece in set(read.pieces) - got:
        gaps = [Gap.of(missing) for missing in read.missing if _covers(missing.key, piece)]
        if not gaps:
            yield Promise.NEVER_SILENT, "a key is neither delivered nor listed"
        elif piece in lake.digests:
            holders = set() if read.final else lake.sites[piece]
            if not any(gap.names_silent(site) for gap in gaps for site in holders):
                yield Promise.SNAPSHOT, "an acknowledged field of a member is left out"
            elif (piece.member, piece.day) in steps and piece not in lake.corrected:
                yield Promise.SNAPSHOT, "half a step is delivered"


def _subscriber_breaches(
    changes: list[EnsembleChange], lives: list[EnsembleFollow]
) -> Iterator[tuple[str, float]]:
    """By the fields that each event's key selects, of those that had been saved by then."""
    heard, standing = Counter[Piece](), set[Piece]()
    for life in lives:
        lake = _Lake.after(changes, life.start)
        if life.error == "conflict":
            yield "a subscriber is refused, though no step was lost", life.start
        for event in life.events:
            named = {piece for piece in lake.versions if _covers(event.key, piece)}
            sound = (named & lake.digests.keys()) - lake.corrected
            if event.kind == "withdrawn":
                if sound or not named or named - standing:
                    yield "a withdrawal names fields that stand, or that were not heard", event.at
                standing -= named
                continue
            heard.update(named)
            standing |= named
            if not named or heard - lake.versions:
                yield "a field is announced again, or before it is saved", event.at
            if event.expired and named == sound:
                yield "a live step is announced as expired", event.at
        if life.final and not life.error:
            if lake.versions - heard or lake.digests.keys() - standing:
                yield "a member's field is never announced", life.start
            if standing - lake.digests.keys():
                yield "a member's withdrawal is never announced", life.start


def _covers(key: dict[str, str], piece: Piece) -> bool:
    members, params = (values_of(key.get(name), int) for name in ("number", "param"))
    axes = members, params, values_of(key.get("date"), day_of)
    return all(axis is None or value in axis for axis, value in zip(axes, piece, strict=True))


def _told(changes: list[EnsembleChange]) -> str:
    return f"run {changes[0].run} had " + ", ".join(
        f"[{one.kind} {one.members} {one.days} at {one.site}: {one.message or 'done'}]"
        for one in changes
    )
