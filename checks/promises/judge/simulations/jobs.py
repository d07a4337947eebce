"""Judges attempts that write side by side: for each step the highest wins, and none is mixed.

Two uploads that a fault kept from seeing each other are rivals, until the sweep restarts them.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import combinations, permutations

from checks.promises.judge.findings import Finding, Promise
from checks.promises.judge.gaps import Gap
from checks.promises.judge.history import History
from checks.promises.record import SECOND_RUN, Call, JobFollow, JobRead, JobStep, Key, Told, digest

Steps = dict[tuple[int, int], list[JobStep]]  # by run and day


def judge_jobs(history: History) -> Iterator[Finding]:
    steps: Steps = defaultdict(list)
    for step in history.all(JobStep):
        steps[step.run, step.day].append(step)
    for step in history.all(JobStep):
        rivals = steps[step.run, step.day]
        for promise, rule in _upload_breaches(history, step, rivals):
            yield Finding(promise, rule, f"{_describe([step])}, of {_describe(rivals)}", step.start)
    yield from _judge_reads(history, steps)
    for run in sorted({life.run for life in history.all(JobFollow)}):
        lives = [life for life in history.all(JobFollow) if life.run == run]
        own = [s for s in history.all(JobStep) if s.run == run and s.attempt != SECOND_RUN]
        rivalled = {(step.day, step.site) for step in _possible_rivals(history, own)}
        if breach := next(_event_breaches(lives, own, rivalled), None):
            heard = [f"{e.kind} {e.day} {e.site}" for life in lives for e in life.events]
            yield Finding(
                Promise.EXACTLY_ONCE, breach, f"{heard}, of {_describe(own)}", lives[0].start
            )


def _event_breaches(
    lives: list[JobFollow], steps: list[JobStep], rivalled: set[tuple[int, str]]
) -> Iterator[str]:
    """Jobs side by side have no order. But each step comes once, and the winner's is the last."""
    standing: dict[int, str] = {}  # by day, its site
    unheard = Counter((step.day, step.site) for step in steps)
    sequence, before = 0, None
    unhidden = set[tuple[int, str]]()  # announced, and not withdrawn since
    ended = set[tuple[int, str]]()  # of those, the rivals that another's withdrawal stood for
    for event in (event for life in lives for event in life.events):
        last, before = before, (event.kind, event.day, event.sequence)
        is_rival = event.kind != "withdrawn" and (event.day, event.site) in rivalled
        if is_rival and last == ("withdrawn", event.day, event.sequence):
            if (event.day, event.site) not in unhidden:
                yield "a version is told again that is hidden, or was never announced"
            standing[event.day] = event.site  # The change that hides one tells the other again.
            ended.discard((event.day, event.site))
            continue
        sequence += 1
        if event.sequence != sequence:
            yield "a simulation's events are not counted from 1"
        if (event.kind == "withdrawn") != (event.day in standing) and not is_rival:
            yield "a step and its withdrawal are announced out of turn"
        if event.kind == "withdrawn":
            standing.pop(event.day, None)
            if (event.day, event.site) in rivalled - unhidden:
                yield "a step and its withdrawal are announced out of turn"
            unhidden.discard((event.day, event.site))
            ended |= unhidden & _hidden_by_its_call(event, steps)
            continue
        if (event.day, event.site) in rivalled & (unhidden - ended):
            yield "a step and its withdrawal are announced out of turn"
        unhidden.add((event.day, event.site))
        ended.discard((event.day, event.site))
        standing[event.day] = event.site
        unheard[event.day, event.site] -= 1
        if unheard[event.day, event.site] < 0:
            yield "a change is announced again, or before it is made"
    for step in steps if lives[-1].final and not lives[-1].error else ():
        winners = {s.site for s in steps if s.day == step.day and s.attempt >= step.attempt}
        if step.saved and standing.get(step.day) not in winners:
            yield "the highest attempt's step is never announced"


def _hidden_by_its_call(withdrawal: Told, steps: list[JobStep]) -> set[tuple[int, str]]:
    """One call's withdrawal is one event, however many lower attempts' versions it hides."""
    named = re.search(r"by attempt (\d+)", withdrawal.reason or "")
    begun = [step for step in steps if step.day == withdrawal.day and step.start < withdrawal.at]
    if not (named and any(step.attempt == int(named[1]) for step in begun)):
        return set()
    return {(step.day, step.site) for step in begun if step.attempt < int(named[1])}


def _judge_reads(history: History, steps: Steps) -> Iterator[Finding]:
    known = {digest(grib) for step in history.all(JobStep) for grib in step.messages.values()}
    for read in history.all(JobRead):
        days = {key.day for key in read.keys}
        is_settled = read.final and len(days) > 1  # The sweep first looks at each day by itself.
        begun = [step for day in days for step in steps[read.run, day] if step.start < read.end]
        if read.error == "conflict" and (is_settled or not _possible_rivals(history, begun)):
            yield Finding(Promise.SNAPSHOT, "two attempts conflict", str(read), read.start)
    for read in (read for read in history.all(JobRead) if not read.error):
        if not known.issuperset(read.digests) or len(set(read.digests)) < len(read.digests):
            rule = "a field is delivered twice, or with unknown bytes"
            yield Finding(Promise.EXACT, rule, str(read), read.start)
        for day in sorted({key.day for key in read.keys}):
            keys, rivals = [key for key in read.keys if key.day == day], steps[read.run, day]
            for promise, rule in _Day(history, read, keys, rivals).breaches():
                got = [step.attempt for step in rivals if _fields_of(step, read)]
                detail = (
                    f"through {read.entry} from {read.start:.2f} to {read.end:.2f} came attempts "
                    f"{got} of {_describe(rivals)}; missing {list(map(str, read.missing))}"
                )
                yield Finding(promise, rule, detail, read.start)


def _upload_breaches(
    history: History, step: JobStep, rivals: list[JobStep]
) -> Iterator[tuple[Promise, str]]:
    higher = [other for other in rivals if other.attempt > step.attempt != SECOND_RUN]
    if step.error == "conflict" and not any(other.start < step.end for other in higher):
        yield Promise.SAVED, "an attempt is refused, though no higher one has begun that step"
    for other in higher:
        is_late = step.saved and other.saved and other.end < step.start
        if is_late and not _may_be_parted(history, step, step.site, other.site):
            yield Promise.SNAPSHOT, "an attempt is saved after a higher one"


class _Day:
    """What one answer says of one step."""

    def __init__(
        self, history: History, read: JobRead, keys: list[Key], steps: list[JobStep]
    ) -> None:
        self._history, self._read, self._keys = history, read, keys
        self._steps = [step for step in steps if read.joined or step.attempt != SECOND_RUN]
        self._got = +Counter({step.attempt: _fields_of(step, read) for step in steps})
        self._gaps = [gap for gap in map(Gap.of, read.missing) if any(map(gap.covers, keys))]
        owed = [step for step in self._steps if step.saved and step.end < read.start]
        self._owed = max(owed, key=lambda step: step.attempt, default=None)

    def breaches(self) -> Iterator[tuple[Promise, str]]:
        delivered = [step for step in self._steps if step.attempt in self._got]
        if len(self._got) > 1:
            yield Promise.SNAPSHOT, "a step is delivered from two attempts"
        elif len(delivered) < len(self._got):
            yield Promise.EXACT, "a field is delivered that was not sent or not asked for"
        elif delivered:
            yield from self._delivered(delivered[0])
        else:
            yield from self._left_out()

    def _delivered(self, step: JobStep) -> Iterator[tuple[Promise, str]]:
        owed, read = self._owed, self._read
        if self._got[step.attempt] < len(self._keys):
            yield Promise.SNAPSHOT, "half a step is delivered"
        if not owed or step.attempt >= owed.attempt:
            return
        is_named = any(Gap.of(missing).names_silent(owed.site) for missing in read.missing)
        if step.attempt == SECOND_RUN:
            # A higher attempt that is under way may already have hidden the one that is owed.
            holders = {
                s.site for s in self._steps if s.attempt >= owed.attempt and s.start < read.end
            }
            if (
                not any(gap.names_silent(site) for gap in self._gaps for site in holders)
                and not is_named
            ):
                yield Promise.NEVER_SILENT, "a join passes over a step of its first run unmarked"
            return
        # A site that is cut off serves the attempts that it knows. It must be the answering one.
        answering = read.answered_by or read.entry
        is_cut_off = is_named or _may_be_parted(self._history, read, answering, owed.site)
        is_unseen = _are_unseen(self._history, owed, step)
        since = max(owed.end, step.end)
        is_unheard = self._history.may_not_have_heard(owed.site, step.site, since, read.start)
        is_listed = any(gap.names_silent(owed.site) for gap in self._gaps)
        if not (is_unseen and (is_listed or (is_cut_off and is_unheard))):
            yield Promise.SNAPSHOT, "a lower attempt is delivered after a higher one was saved"

    def _left_out(self) -> Iterator[tuple[Promise, str]]:
        owed, read = self._owed, self._read
        if not all(any(gap.covers(key) for gap in self._gaps) for key in self._keys):
            yield Promise.NEVER_SILENT, "a key is neither delivered nor listed"
        elif owed and (read.final or all(gap.reason != "unreachable" for gap in self._gaps)):
            # Sites are not read at one instant, so a higher attempt may have hidden it meanwhile.
            higher = (step for step in self._steps if step.attempt > owed.attempt)
            is_racing = any(step.start < read.end and read.start < step.end for step in higher)
            if not (is_racing and any(gap.reason == "superseded" for gap in self._gaps)):
                yield Promise.SNAPSHOT, "an acknowledged step of an attempt is left out"


def _are_unseen(history: History, *steps: JobStep) -> bool:
    """Of two uploads, it is the later one that has to find the other."""
    later = [one for one, other in permutations(steps) if other.start < one.end]
    return any(_may_be_parted(history, one, steps[0].site, steps[1].site) for one in later)


def _possible_rivals(history: History, steps: list[JobStep]) -> list[JobStep]:
    """A job that died after its first part saved nothing."""
    own = [step for step in steps if step.attempt != SECOND_RUN and len(step.messages) > 1]
    pairs = [(one, other) for one, other in combinations(own, 2) if one.day == other.day]
    return [step for pair in pairs if _are_unseen(history, *pair) for step in pair]


def _fields_of(step: JobStep, read: JobRead) -> int:
    return sum(digest(grib) in read.digests for grib in step.messages.values())


def _may_be_parted(history: History, call: Call, one: str, other: str) -> bool:
    return one != other and not call.final and history.may_be_parted(call, one, [other])


def _describe(steps: list[JobStep]) -> str:
    return ", ".join(
        f"[run {step.run} day {step.day} attempt {step.attempt} at {step.site} with "
        f"{len(step.messages)} fields from {step.start:.2f} to {step.end:.2f}: "
        f"{step.message or ('saved' if step.saved else 'pending')}]"
        for step in steps
    )
