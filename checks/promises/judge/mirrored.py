"""Judges the second workload, by docs/mirrors.md, docs/maintenance.md and the five promises."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

from checks.promises.judge.findings import Breach, Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import History
from checks.promises.judge.progress import LONGEST_WAIT
from checks.promises.judge.refusals import may_refuse
from checks.promises.record import (
    Call,
    Key,
    Maintenance,
    MirroredChange,
    MirroredFollow,
    MirroredRead,
    MirrorLook,
    MirrorOrder,
    Try,
    digest,
)

CALLS = (Maintenance, MirroredChange, MirroredFollow, MirroredRead, MirrorLook, MirrorOrder)
REFUSALS = ("unavailable", "overloaded", "storage_full")
EVENTS = {"save": ["told"], "withdraw": ["withdrawn"], "correct": ["withdrawn", "told"]}


@dataclass
class _Change:
    """With all its tries."""

    kind: str = ""
    sent: float = math.inf
    done: float = math.inf
    site: str = ""
    unasked: list[str] = field(default_factory=list)
    digests: dict[int, int] = field(default_factory=dict)  # by parameter


@dataclass
class _Closure:
    """A site may be closed from `asked` to `over`, and surely is from `begun` to `ending`."""

    site: str
    asked: float
    begun: float = math.inf
    ending: float = math.inf
    over: float = math.inf

    def touches(self, call: Call) -> bool:
        return self.asked < call.end and call.start < self.over

    def contains(self, call: Call) -> bool:
        return self.begun < call.start and call.end < self.ending


def judge_mirrored(history: History) -> Iterator[Finding]:
    closures = _closures(history)
    runs = {number: _Run(history, number, closures) for number in _numbers(history)}
    for call in (call for kind in CALLS for call in history.all(kind)):
        breaches = [*_progress(history, closures, call)]
        if isinstance(call, MirroredRead) and not call.error:
            breaches += runs[call.run].judge_read(call)
        is_at_closed = any(
            c.site == getattr(call, "site", "") for c in closures if c.contains(call)
        )
        has_fields = getattr(call, "messages", None) or getattr(call, "digests", None)
        if is_at_closed and has_fields and not call.error:
            breaches.append((Promise.SNAPSHOT, "a site in maintenance saves or serves", ""))
        for promise, rule, what in breaches:
            yield Finding(promise, rule, f"{what} in {call}", call.start)
    for number, run in runs.items():
        for promise, rule, what in (*run.judge_events("live"), *run.judge_events("late")):
            yield Finding(promise, rule, f"run {number}: {what}")
    for kind in CALLS:
        if all(call.error or call.final for call in history.all(kind)):
            yield Finding(Promise.PROGRESS, "too few calls are served", f"no {kind.__name__}")


def _numbers(history: History) -> list[int]:
    return sorted({call.run for call in history.all(MirroredChange)})


def _closures(history: History) -> list[_Closure]:
    closures, current = list[_Closure](), dict[str, _Closure]()
    for call in history.all(Maintenance):
        if not call.ends and call.site not in current:
            closures.append(current.setdefault(call.site, _Closure(call.site, call.start)))
        if not (closure := current.get(call.site)):
            continue
        if call.ends:
            closure.ending = min(closure.ending, call.start)
        if not call.error and call.ends:
            current.pop(call.site).over = call.end
        elif not call.error:
            closure.begun = call.end
    return closures


def _progress(history: History, closures: list[_Closure], call: Call) -> Iterator[Breach]:
    """A maintenance explains a refusal by its own site, or one while it begins or ends."""
    if call.end - call.start > LONGEST_WAIT:
        yield Promise.PROGRESS, "a call takes too long", ""
    is_release = isinstance(call, MirroredChange) and call.kind == "release"
    if not call.error or (is_release and call.error in ("conflict", "not_found")):
        return
    is_end = isinstance(call, Maintenance) and call.ends
    if call.error not in REFUSALS + ("conflict",) * is_end or (call.final and not is_end):
        yield Promise.PROGRESS, f"an unexpected {call.error} error", ""
    elif not may_refuse(history, Try(call.start, call.end, "")) and not any(
        one.touches(call) and (one.site == getattr(call, "site", "") or not one.contains(call))
        for one in closures
    ):
        yield Promise.PROGRESS, "a call is refused, and no fault explains it", ""


class _Run:
    def __init__(self, history: History, number: int, closures: list[_Closure]) -> None:
        self._history, self._number, self._closures = history, number, closures
        self._looks = [look for look in history.all(MirrorLook) if look.run == number]
        self._saves, self._changes = (
            defaultdict[int, _Change](_Change),
            defaultdict[int, _Change](_Change),
        )
        for call in history.all(MirroredChange):
            if call.run == number and call.kind != "release":
                one = (self._saves if call.kind == "save" else self._changes)[call.day]
                one.kind, one.sent = call.kind, min(one.sent, call.start)
                one.digests = {param: digest(grib) for param, grib in call.messages.items()}
                if not call.error:
                    one.done, one.site, one.unasked = call.end, call.site, call.unasked

    def judge_read(self, read: MirroredRead) -> Iterator[Breach]:
        gaps, strays = [*map(Gap.of, read.missing)], Counter(read.digests)
        for day, save in self._saves.items():
            if save.sent < read.end and (read.days is None or day in read.days):
                sent = (one for one in (save, self._changes[day]) if one.sent < read.end)
                strays -= Counter(each for one in sent for each in one.digests.values())
                for promise, rule in self._judge_step(read, day, gaps):
                    yield promise, rule, f"day {day}"
        if strays:
            yield Promise.EXACT, "a field comes twice, or was never sent or asked for", strays
        for gap in gaps:
            if not all(self._is_explained(read, gap.reason, site) for site in gap.sites):
                yield Promise.PROGRESS, f"nothing explains the reason `{gap.reason}`", gap.sites

    def _judge_step(
        self, read: MirroredRead, day: int, gaps: list[Gap]
    ) -> Iterator[tuple[Promise, str]]:
        save, change = self._saves[day], self._changes[day]
        old, new = (
            {p for p, d in one.digests.items() if d in read.digests} for one in (save, change)
        )
        if old and new:
            yield Promise.SNAPSHOT, "a step has fields of two versions"
        if old and self._is_in_force(change, read):
            yield Promise.SNAPSHOT, "a withdrawn or corrected step is delivered"
        is_changing = change.sent < read.end
        if change.kind == "withdraw" and is_changing:
            is_owed = False
        elif read.site:
            is_owed = self._is_mirrored(change if is_changing else save, read)
        else:
            is_owed = save.done < read.start
        for param in save.digests.keys() - old - new:
            reasons = {gap.reason for gap in gaps if gap.covers(Key(1, self._number, param, day))}
            if reasons & {"unreachable", "maintenance"}:
                if "maintenance" in reasons and is_owed and self._is_at_open_target(day, read):
                    yield Promise.SAVED, "a mirror does not stand in for a site in maintenance"
            elif old or new:
                yield Promise.SNAPSHOT, "half a step is delivered"
            elif not reasons and (is_owed or read.days):
                yield Promise.NEVER_SILENT, "a key is neither delivered nor listed"
            elif is_owed and read.site:
                yield Promise.SAVED, "a mirror lacks a step from before `caught_up`"
            elif is_owed:
                yield Promise.SAVED, f"an acknowledged step is called {min(reasons)}"

    def _is_in_force(self, change: _Change, read: MirroredRead) -> bool:
        """A site that the receipt names as unasked serves the old bytes until it hears."""
        unaware = (
            self._history.may_not_have_heard(site, change.site, change.done, read.start)
            for site in change.unasked
        )
        return change.done < read.start and (read.final or not any(unaware))

    def _is_mirrored(self, one: _Change, read: MirroredRead, site: str | None = None) -> bool:
        target = site or read.site
        is_known = read.final or one.site == target
        since = one.done if is_known else max(one.done, self._known.get(one.site, math.inf))
        return any(
            look.lag is not None and since < look.start - look.lag and look.end <= read.start
            for look in self._looks
            if look.site == target
        )

    @cached_property
    def _known(self) -> dict[str, float]:
        """Since when the target knows that each site has had the run, and counts it in its lag.

        It does once that site has saved a step within its reach, or it has served such a step.
        """
        if not self._looks:
            return {}
        history, target = self._history, self._looks[0].site
        signs, sent_to = list[tuple[float, str]](), defaultdict[int, set[str]](set)
        for call in history.all(MirroredChange):
            for grib in call.messages.values() if call.run == self._number else ():
                sent_to[digest(grib)].add(call.site)
                if not call.error and not history.may_be_parted(call, call.site, [target]):
                    signs.append((call.end, call.site))
        for read in (read for read in history.all(MirroredRead) if read.site == target):
            sources = (sent_to[each] for each in read.digests if len(sent_to[each]) == 1)
            signs += [(read.end, site) for site in set().union(*sources)]
        return {site: at for at, site in sorted(signs, reverse=True)}

    def _is_at_open_target(self, day: int, read: MirroredRead) -> bool:
        if not self._looks or self._changes[day].sent < read.end:
            return False
        target = self._looks[0].site
        is_closed = any(one.site == target and one.touches(read) for one in self._closures)
        is_silent = any(Gap.of(gap).names_silent(target) for gap in read.missing)
        return not (is_closed or is_silent) and self._is_mirrored(self._saves[day], read, target)

    def _is_explained(self, read: MirroredRead, reason: str, site: str) -> bool:
        """A site that a fault kept from getting the account takes the closed one for silent."""
        closures = [one for one in self._closures if one.site == site and one.touches(read)]
        if reason != "unreachable":
            return bool(closures) if reason == "maintenance" else reason not in ("lost", "mixed")
        since = min([read.start, *(one.asked for one in closures)])
        is_turning = not all(one.contains(read) for one in closures)
        return not read.final and (
            is_turning or may_refuse(self._history, Try(since, read.end, ""))
        )

    def judge_events(self, subscriber: str) -> Iterator[Breach]:
        calls = [
            call
            for call in self._history.all(MirroredFollow)
            if (call.run, call.subscriber) == (self._number, subscriber)
        ]
        heard = defaultdict[tuple[int, int], list[str]](list)
        for kind, day, params in (event for call in calls for event in call.events):
            for param in params:
                heard[day, param].append("withdrawn" if kind == "withdrawn" else "told")
        lasting = [day for day, _ in heard if not self._changes[day].kind]
        if lasting != sorted(lasting):
            yield Promise.EXACTLY_ONCE, "a mirrored run's steps come out of order", lasting
        is_swept = any(call.final and not call.error for call in calls)
        for day, save in self._saves.items():
            sent = [one for one in (save, self._changes[day]) if one.kind]
            most = [event for one in sent for event in EVENTS[one.kind]]
            least = sum(len(EVENTS[one.kind]) for one in sent if one.done < math.inf)
            for param in save.digests:
                got = heard.pop((day, param), [])
                detail = f"the {subscriber} subscriber hears {got} of day {day}, not {most}"
                if got != most[: len(got)]:
                    yield Promise.EXACTLY_ONCE, "a mirrored step is announced again", detail
                elif is_swept and len(got) < least:
                    yield Promise.EXACTLY_ONCE, "a change to a mirrored run is never told", detail
        if heard:
            yield Promise.EXACTLY_ONCE, "an event tells of nothing that was sent", dict(heard)
