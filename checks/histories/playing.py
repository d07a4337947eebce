"""Plays one history on a lake, and compares it with the model after each call."""

import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

from checks.histories import amending, closing, mirroring, receipts, spreading
from checks.histories.calls import EVERY_EVENT, FORECAST, LONG, PARAMS, SITES, UPLOADS, Call, Key
from checks.histories.fields import message
from checks.histories.findings import Disagreement, Verdict
from checks.histories.following import Subscribers
from checks.histories.keeping import Ledger
from checks.histories.model import Run, Shown, Unspecified
from checks.histories.naming import Names
from checks.histories.reading import Reader
from checks.histories.stage import Stage
from checks.histories.uploading import upload
from cubelake.errors import CubelakeError

DRY = ("ingest", "restart", "withdraw", "reinstate", "release")  # These have dry runs.
SHORT = 5  # A history of so few calls gets every comparison after each.
CATCHES_UP_WITHIN = 40  # seconds
RULES = amending.RULES | mirroring.RULES | closing.RULES
EXPIRING = ("wait", "reopen", "outwait")
MOST_RUNS = 200  # that the model keeps in mind at once


def play(stage: Stage, history: list[Call], seed: int) -> Verdict:
    params = sorted({*PARAMS, *(param for call in history for param in call.params)})
    names = Names(stage.begin(), history[0] == FORECAST, tuple(params))
    with Player(stage, names, seed, history) as player:
        try:
            for at, call in enumerate(history):
                player.make(call, last=at == len(history) - 1)
            if player.runs[0].cuts:
                player.make(Call("heal"), last=True)
            for _ in player.runs[0].closed:
                player.make(Call("reopen"), last=True)
        except Disagreement as found:
            player.verdict.rule, player.verdict.detail = found.rule, found.detail
        except Unspecified as reason:
            player.verdict.counts[f"histories cut short by {reason}"] += 1
        return player.verdict


class Player(ExitStack):
    def __init__(self, stage: Stage, names: Names, seed: int, history: list[Call]) -> None:
        super().__init__()
        self.thorough = len(history) <= SHORT
        self.stage, self.seed, self.names = stage, seed, names
        self.runs = [Run()]  # all that fit what the lake has shown
        self.before = self.runs[0]
        self.verdict = Verdict([])
        self.lakes = {site: self.enter_context(stage.connect(site)) for site in SITES}
        self.reader = Reader(self.lakes, names, self.require)
        by_name = not any(call.named for call in history)
        self.subscribers = Subscribers(self.lakes, names, random.Random(seed), by_name=by_name)
        self.ledger = Ledger()
        self._last: dict[Key, int] = {}  # the version that was last saved
        self._mirrors: dict[Call, str] = {}  # their ids
        self.callback(stage.mend)

    def make(self, call: Call, *, last: bool) -> None:
        if call == EVERY_EVENT:
            self.verdict.history.append(call)
            return self.subscribers.demand_every_event()
        self.before = before = self.runs[0]
        versions = self._versions(call)
        try:
            if call.expires <= before.now:
                raise Unspecified("an expiry in the past")
            rule = partial(obey, call=call, versions=versions)
            self.runs = [outcome for run in self.runs for outcome in run.outcomes(rule)]
        except Unspecified as reason:
            self.verdict.counts[f"calls left out: {reason}"] += 1
            return
        self.verdict.history.append(call)
        dice = random.Random(f"{self.seed} {call}")  # the same after other calls are shrunk away
        try:
            self._compare(call, versions, dice, last)
        except CubelakeError as error:
            found = Disagreement(f"a read fails with {type(error).__name__}", str(error))
            raise self._unless_late(found, call) from error
        except Disagreement as found:
            raise self._unless_late(found, call) from None

    def require(self, check: Callable[[Run], None]) -> None:
        """Keep the runs that pass. If none does, raise the first one's disagreement."""
        kept, found = [], []
        for run in self.runs:
            try:
                check(run)
                if run not in kept:
                    kept.append(run)
            except Disagreement as disagreement:
                found.append(disagreement)
        if not kept:
            raise found[0]
        if len(kept) > MOST_RUNS:
            raise Unspecified("too many outcomes")
        self.runs = kept

    def _unless_late(self, found: Disagreement, call: Call) -> Exception:
        late = self.stage.is_late(self.before.now + (call.kind in ("wait", "outwait")))
        return Unspecified("a slow machine") if late and self._is_timed() else found

    def _is_timed(self) -> bool:
        history = self.verdict.history
        return any(call.free or call.kind == "part" or call.expires < LONG for call in history)

    def _compare(
        self, call: Call, versions: dict[Key, int], dice: random.Random, last: bool
    ) -> None:
        before, counts = self.before, self.verdict.counts
        plan = None
        if call.kind in DRY and (dice.random() < 0.3 or last):
            plan = self._send(call, versions, dry_run=True)
        answer = self._send(call, versions)
        refused = isinstance(answer, CubelakeError)
        counts[f"{call.kind}{' refused' * refused}"] += 1
        if not refused and call.kind in DRY + UPLOADS and len(before.side_of(call.site)) == 1:
            counts["changes at the silent site"] += 1
        self.require(partial(receipts.check_outcome, call=call, answer=answer))
        if not refused:
            self._last |= versions

        self.ledger.note(call, versions, answer)
        if _needs_a_moment(before, self.runs[0]):
            time.sleep(self.stage.catching_up)
        is_mirrored = bool(self._mirrors)
        if not is_mirrored:
            self._look(dice)
        elif call.kind in ("reinstate", *EXPIRING):  # What has expired is neither shown nor copied.
            self.require(partial(Run.settle, seen=self.reader.shown(self.runs[0], dice)))
        if not refused and answer is not None:
            terms: dict[str, Any] = {"names": self.names, "expiry": self.stage.expiry}
            self.require(partial(receipts.check, before=before, call=call, receipt=answer, **terms))
        if plan is not None:
            receipts.check_plan(call, plan, answer)
        if is_mirrored:  # A receipt tells of the time before the mirror has copied.
            self.require(mirroring.catch_up)
            self.require(spreading.spread)
            for order in [*self._mirrors] * len(self._mirrors):  # One may copy from another.
                self._await_mirror(order)
            self._look(dice)
            counts["calls under a mirror"] += 1

        run = self.runs[0]
        counts["calls that leave rival versions"] += bool(run.rivals())
        self.subscribers.note(run)
        checks = [partial(self.subscribers.check_live, run)]
        if call.kind in EXPIRING:
            checks.append(partial(_check_whole_steps, before, run))
        for check in (*self.reader.checks(), *self.subscribers.checks()):
            own = random.Random(dice.random())
            if own.random() < 0.2 or last or self.thorough:
                checks.append(partial(check, run, own))
        for each in checks:
            each()

    def _look(self, dice: random.Random) -> None:
        seen = self.reader.shown(self.runs[0], dice)
        self.ledger.check(seen)
        self.require(partial(_check_shown, seen=seen))
        self.require(spreading.spread)  # What has expired makes nothing mixed.

    def _await_mirror(self, order: Call) -> None:
        """A source that is silent or closed may hold `caught_up` back, but not other sources."""
        began, site, run = time.time(), str(order.site), self.runs[0]
        troubled = {key.day for key in run.rivals() | run.mixed()[1]}.intersection(order.days)
        is_held_back = run.is_cut or troubled or run.shut_in().intersection(order.keys)
        while site not in self.stage.closed and order in self._mirrors:
            mirrors = self.lakes[site].mirrors(site)
            listed = [one for one in mirrors if one.id == self._mirrors[order]]
            if all(order != one.call for one in run.mirrors):
                if not listed:
                    del self._mirrors[order]
                    return
            elif not listed:
                raise Disagreement("a mirror has ended by itself")
            elif (listed[0].caught_up or 0) > began or (is_held_back and time.time() > began + 10):
                return
            if time.time() > began + CATCHES_UP_WITHIN:
                raise Disagreement("a mirror neither catches up nor ends", str(listed))
            time.sleep(0.5)

    def _versions(self, call: Call) -> dict[Key, int]:
        if call.kind not in UPLOADS:
            return {}
        run = self.before
        old = self._last | run.readable() | run.readable(run.side_of(call.site))
        old = {k: v for k, v in old.items() if call.again or (call.partly and k.param == PARAMS[0])}
        return {key: old.get(key, len(self.verdict.history) + 1) for key in call.keys}

    def _send(self, call: Call, versions: dict[Key, int], **options: Any) -> Any:
        """Returns the receipt, or the refusal."""
        lake = self.lakes[call.site if call.site in self.before.serving else self.before.entry]
        named = self.names.selector(call)
        expires = self.stage.expiry(call.expires)
        try:
            match call.kind:
                case "forecast":
                    return None
                case "restart":
                    return lake.restart(named, attempt=call.attempt, site=call.site, **options)
                case "release":
                    return lake.release(named, site=call.site, **options)
                case "withdraw":
                    return lake.withdraw(
                        named, "a check", site=call.site, free=call.free, **options
                    )
                case "reinstate":
                    return lake.reinstate(named, site=call.site, **options)
                case "extend":
                    return lake.extend(named, expires, site=call.site)
                case "copy":
                    return lake.copy(named, call.site, expires)
                case "mirror":
                    self._mirrors[call] = lake.mirror(named, call.site, expires=expires).id
                    return None
                case "unmirror":
                    orders = (one.call for one in self.before.mirrors if one.call.site == call.site)
                    lake.end_mirror(self._mirrors[next(orders)])
                    return None
                case "declare":
                    return self._declare(lake, call, named)
                case "wait":
                    self._wait()
                    return self.stage.await_links()
                case "cut":
                    return self.stage.cut(call.links)
                case "close":
                    return self.stage.close(str(call.site), off=call.off)
                case "reopen" | "outwait":
                    return self._reopen(call)
                case "heal":
                    return self.stage.heal(call.links)
            return self._upload(call, versions, expires=expires, **options)
        except CubelakeError as error:
            return error

    def _declare(self, lake: Any, call: Call, named: dict[str, str]) -> Any:
        span = f"{self.names.at(call.days[0])}/to/{self.names.at(call.days[-1])}"
        dates = f"date={span}, " * bool(named.pop(self.names.time, None))
        if self.names.is_forecast:
            return lake.declare(named, "irregular" if call.irregular else f"step={span}/by/24")
        return lake.declare(named, dates + ("irregular" if call.irregular else "every=1d"))

    def _wait(self) -> None:
        if self.stage.is_late(self.before.now):
            raise Unspecified("a slow machine")
        self.stage.wait(self.before.now + 1)

    def _reopen(self, call: Call) -> None:
        """A client that has found a site's gateway off would go on entering by another site."""
        site = call.site or self.stage.closed[0]
        self.stage.reopen(site, call.stopped, self._wait if call.kind == "outwait" else None)
        for each in sorted({site, *call.stopped}.difference(self.stage.closed)):
            self.lakes[each] = self.enter_context(self.stage.connect(each))

    def _upload(self, call: Call, versions: dict[Key, int], **options: Any) -> Any:
        lake = self.lakes[str(call.site)]
        options |= {"site": call.site, "attempt": call.attempt}
        if call.named:
            options["stream"] = self.names.own_stream
        messages = [message(self.names, key, version) for key, version in versions.items()]
        if call.kind == "ingest":
            return lake.ingest(messages, replace=call.replace, **options)
        if call.kind == "part":
            options |= {"part": call.part, "of": 2}
        with lake.step(**options) as step:
            for each in messages:
                step.put(each)
        return step.receipt


def obey(run: Run, call: Call, versions: dict[Key, int]) -> None:
    closing.admit(run, call)
    closed = [(one.state, one.rank) for one in run.held if one.site in run.closed]
    if call.kind in UPLOADS:
        upload(run, call, versions)
    else:
        RULES[call.kind](run, call)
    is_changed = closed != [(one.state, one.rank) for one in run.held if one.site in run.closed]
    if is_changed and call.kind in (*UPLOADS, "restart"):
        run.ahead = call.site
    mirroring.give_expiry(run)
    spreading.spread(run)


def _needs_a_moment(before: Run, run: Run) -> bool:
    """The manual gives some seconds for a mark to go, and for news to pass by a third site."""
    return len(run.cuts) == 1 or bool((before.mixed()[1] - run.mixed()[1]) & run.readable().keys())


def _check_shown(run: Run, seen: Shown) -> None:
    run.settle(seen := run.with_versions(seen))
    due = run.shown()
    if lost := sorted(due.items() - seen.items()):
        raise Disagreement("a field is not readable", f"site, key and version: {lost}")
    if extra := sorted(seen.items() - due.items()):
        raise Disagreement(
            "a field is readable that should not be", f"site, key and version: {extra}"
        )


def _check_whole_steps(before: Run, run: Run) -> None:
    """A member's step expires as a whole under each site's name. See also `due.expired_halves`."""
    for site in SITES:
        had = {one.key for one in before.live([site])}
        added = {
            key for one in before.mirrors if one.call.site == site for key in one.call.keys
        } - had
        left = [one for one in run.live([site]) if one.key not in added]
        gone = [one for one in before.live([site]) if all(o.key != one.key for o in left)]
        steps = {(one.key.step, one.is_named) for one in left}
        if halves := {one.key for one in gone if (one.key.step, one.is_named) in steps}:
            raise Disagreement("half of a step expires", f"{site}: {sorted(halves)}")
