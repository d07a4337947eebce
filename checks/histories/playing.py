"""Plays one history on a lake, and compares it with the model after each call."""

import random
import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

from checks.histories import amending, closing, mirroring, receipts
from checks.histories.calls import FORECAST, LONG, PARAMS, SITES, UPLOADS, Call, Key
from checks.histories.fields import message
from checks.histories.findings import Disagreement, Verdict
from checks.histories.following import Subscribers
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
EXPIRING = ("wait", "reopen")
MOST_RUNS = 200  # that the model keeps in mind at once


def play(stage: Stage, history: list[Call], seed: int) -> Verdict:
    names = Names(stage.begin(), is_forecast=history[0] == FORECAST)
    with Player(stage, names, seed, thorough=len(history) <= SHORT) as player:
        try:
            for at, call in enumerate(history):
                player.make(call, last=at == len(history) - 1)
            if player.runs[0].silent:
                player.make(Call("heal"), last=True)
            if player.runs[0].closed:
                player.make(Call("reopen"), last=True)
        except Disagreement as found:
            player.verdict.rule, player.verdict.detail = found.rule, found.detail
        except Unspecified as reason:
            player.verdict.counts[f"histories cut short by {reason}"] += 1
        return player.verdict


class Player(ExitStack):
    def __init__(self, stage: Stage, names: Names, seed: int, *, thorough: bool) -> None:
        super().__init__()
        self.thorough = thorough
        self.stage, self.seed, self.names = stage, seed, names
        self.runs = [Run()]  # all that fit what the lake has shown
        self.before = self.runs[0]
        self.verdict = Verdict([])
        self.lakes = {site: self.enter_context(stage.connect(site)) for site in SITES}
        self.reader = Reader(self.lakes, names, self.require)
        self.subscribers = Subscribers(self.lakes, names, random.Random(seed))
        self._last: dict[Key, int] = {}  # the version that was last saved
        self._silent: str | None = None
        self._mirror = ""  # its id
        self.callback(self._heal)
        self.callback(stage.reopen)

    def make(self, call: Call, *, last: bool) -> None:
        self.before = before = self.runs[0]
        versions = self._versions(call)
        try:
            if call.expires <= before.now:
                raise Unspecified("an expiry in the past")
            rule = partial(_obey, call=call, versions=versions)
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
        late = self.stage.is_late(self.before.now + (call.kind == "wait"))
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
        if not refused and call.kind in DRY + UPLOADS and call.site and call.site == before.silent:
            counts["changes at the silent site"] += 1
        self.require(partial(receipts.check_outcome, call=call, answer=answer))
        if not refused:
            self._last |= versions

        order = self.runs[0].mirror
        if not order:
            self.require(partial(_check_shown, seen=self.reader.shown(self.runs[0], dice)))
        elif call.kind in ("reinstate", "reopen"):  # What has expired is neither shown nor copied.
            self.require(partial(Run.settle, seen=self.reader.shown(self.runs[0], dice)))
        if not refused and answer is not None:
            terms: dict[str, Any] = {"names": self.names, "expiry": self.stage.expiry}
            self.require(partial(receipts.check, before=before, call=call, receipt=answer, **terms))
        if plan is not None:
            receipts.check_plan(call, plan, answer)
        if order:  # A receipt tells of the time before the mirror has copied.
            self.require(mirroring.catch_up)
            self._await_mirror(order)
            self.require(partial(_check_shown, seen=self.reader.shown(self.runs[0], dice)))
            counts["calls under a mirror"] += 1

        run = self.runs[0]
        counts["calls that leave rival versions"] += bool(run.rivals())
        self.subscribers.note(run, expiry=call.kind in EXPIRING)
        checks = [partial(self.subscribers.check_live, run)]
        if call.kind in EXPIRING:
            checks.append(partial(_check_whole_steps, before, run))
        for check in (*self.reader.checks(), *self.subscribers.checks()):
            own = random.Random(dice.random())
            if own.random() < 0.2 or last or self.thorough:
                checks.append(partial(check, run, own))
        for each in checks:
            each()

    def _await_mirror(self, order: Call) -> None:
        """A source that is silent or closed may hold `caught_up` back, but not other sources."""
        began, site = time.time(), str(order.site)
        is_held_back = self._silent or self.runs[0].shut_in().intersection(order.keys)
        while site != self.stage.closed:
            listed = [one for one in self.lakes[site].mirrors(site) if one.id == self._mirror]
            if not self.runs[0].mirror:
                if not listed:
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
        entries = [call.site, *(site for site in SITES if site != self._silent)]
        lake = self.lakes[next(site for site in entries if site and site != self.stage.closed)]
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
                    self._mirror = lake.mirror(named, call.site, expires=expires).id
                    return None
                case "unmirror":
                    lake.end_mirror(self._mirror)
                    return None
                case "declare":
                    return self._declare(lake, call, named)
                case "wait":
                    if self.stage.is_late(self.before.now):
                        raise Unspecified("a slow machine")
                    return self.stage.wait(self.before.now + 1)
                case "cut":
                    self._silent = call.site
                    return self.stage.cut(str(call.site))
                case "close":
                    return self.stage.close(str(call.site), off=call.off)
                case "reopen":
                    return self._reopen()
                case "heal":
                    return self._heal()
            return self._upload(call, versions, expires=expires, **options)
        except CubelakeError as error:
            return error

    def _declare(self, lake: Any, call: Call, named: dict[str, str]) -> Any:
        span = f"{self.names.at(call.days[0])}/to/{self.names.at(call.days[-1])}"
        dates = f"date={span}, " * bool(named.pop(self.names.time, None))
        if self.names.is_forecast:
            return lake.declare(named, "irregular" if call.irregular else f"step={span}/by/24")
        return lake.declare(named, dates + ("irregular" if call.irregular else "every=1d"))

    def _reopen(self) -> None:
        """A client that has found the site's gateway off would go on entering by another site."""
        site = str(self.stage.closed)
        self.stage.reopen()
        self.lakes[site] = self.enter_context(self.stage.connect(site))

    def _heal(self) -> None:
        if self._silent:
            self.stage.heal(self._silent)
        self._silent = None

    def _upload(self, call: Call, versions: dict[Key, int], **options: Any) -> Any:
        lake = self.lakes[str(call.site)]
        options |= {"site": call.site, "attempt": call.attempt}
        messages = [message(self.names, key, version) for key, version in versions.items()]
        if call.kind == "ingest":
            return lake.ingest(messages, replace=call.replace, **options)
        if call.kind == "part":
            options |= {"part": call.part, "of": 2}
        with lake.step(**options) as step:
            for each in messages:
                step.put(each)
        return step.receipt


def _obey(run: Run, call: Call, versions: dict[Key, int]) -> None:
    closing.admit(run, call, versions)
    if call.kind in UPLOADS:
        return upload(run, call, versions)
    RULES[call.kind](run, call)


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
    """A member's step expires as a whole at each site. Across sites, see `due.expired_halves`."""
    for site in SITES:
        had = {one.key for one in before.live([site])}
        added = set(run.mirror.keys) - had if run.mirror and run.mirror.site == site else set()
        left = {one.key for one in run.live([site])} - added
        gone = had - left
        if halves := [key for key in gone if any(key[::2] == other[::2] for other in left)]:
            raise Disagreement("half of a step expires", f"{site}: {sorted(halves)}")
