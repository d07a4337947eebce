"""What the manual says that a run holds. It imports nothing of the product.

Where the manual allows several outcomes, a rule calls `either`, and `outcomes` gives a run for
each. The player keeps those that fit what the lake shows, and the lake is wrong once none is left.
"""

import pickle
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from checks.histories.calls import Call, Key

Shown = dict[tuple[str, Key], int]  # the readable version of each field at each site


class Refused(Exception):
    """The lake must raise the error of this name, and change nothing more."""


class Unspecified(Exception):
    """The manual does not say what this call does, so it is not made."""


@dataclass
class Held:
    """One version of a field at one site.

    A step may last longer than was asked, so that it stays whole. So a field must be there until
    `least`, and must be gone at `most`. In between, the lake's answers tell.
    """

    site: str
    key: Key
    version: int
    attempt: int
    least: int
    most: int
    batch: int  # the call that saved it here
    state: str = "live"  # or withdrawn, superseded (for good) or expired
    before_free: tuple[int, int] | None = None  # `least` and `most`
    doubtful: bool = False  # whether it is in that state, or hidden for good
    sent_by: set[int] = field(default_factory=set)  # the jobs, with `supersede`
    ran_out: bool = False  # whether it could be read until it expired

    def expire(self) -> None:
        self.ran_out |= self.state == "live" and not self.doubtful
        self.state = "expired"


@dataclass
class Job:
    attempts: dict[int, int] = field(default_factory=dict)  # by member
    named: int | None = None
    opened: dict[int, int] = field(default_factory=dict)  # with `supersede`, by member
    # The members and attempts for which it did more than go further.
    restarts: set[tuple[int, int]] = field(default_factory=set)
    last_days: dict[tuple[int, int], int] = field(default_factory=dict)  # by member and attempt


@dataclass
class Part:
    call: Call
    versions: dict[Key, int]


@dataclass
class Run:
    held: list[Held] = field(default_factory=list)
    attempts: dict[tuple[int, int], int] = field(default_factory=dict)  # by member and day
    jobs: dict[int, Job] = field(default_factory=dict)
    parts: list[Part] = field(default_factory=list)  # that wait
    declared: dict[Key, str] = field(default_factory=dict)  # daily, irregular or unknown
    readings: dict[str, bool] = field(default_factory=dict)
    silent: str | None = None
    now: int = 0  # the waits so far
    calls: int = 0
    # Of the last call:
    error: str | None = None
    attempt: int | None = None  # on its receipt
    pending: bool = False
    retaken: set[Key] = field(default_factory=set)  # unchanged fields that a new attempt took
    choices: list[bool] = field(default_factory=list, compare=False)
    chosen: int = field(default=0, compare=False)

    def either(self) -> bool:
        """False in one outcome, and True in another."""
        if self.chosen == len(self.choices):
            self.choices.append(False)
        self.chosen += 1
        return self.choices[self.chosen - 1]

    def reads(self, reading: str) -> bool:
        """As `either`, for a sentence with two meanings. The lake must keep to one of them."""
        if reading not in self.readings:
            self.readings[reading] = self.either()
        return self.readings[reading]

    def outcomes(self, rule: Callable[["Run"], None]) -> Iterator["Run"]:
        self.error, self.attempt, self.pending, self.retaken = None, None, False, set()
        saved = pickle.dumps(self)
        choices: list[bool] = []
        while True:
            run: Run = pickle.loads(saved)
            run.choices, run.chosen, run.calls = choices, 0, run.calls + 1
            try:
                rule(run)
            except Refused as refusal:
                run.error = str(refusal)
            yield run
            while choices and choices[-1]:
                choices.pop()
            if not choices:
                return
            choices[-1] = True

    def live(self, site: str | None = None) -> list[Held]:
        return [one for one in self.held if one.state == "live" and site in (None, one.site)]

    def shown(self) -> Shown:
        return {(one.site, one.key): one.version for one in self.live()}

    def readable(self) -> dict[Key, int]:
        return {one.key: one.version for one in self.live()}

    def has_had_the_run(self, site: str | None) -> bool:
        waiting = any(part.call.site == site for part in self.parts)
        return waiting or any(one.site == site for one in self.held)

    def keep(self, one: Held, until: int) -> None:
        """The rest of its step may be kept as long, unless that is only a copy of this site's."""
        one.least = max(one.least, until)
        here = {other.key for other in self.live(one.site)}
        step = [
            other
            for other in self.held
            if other.key.day == one.key.day and other.state != "expired"
            if other.site == one.site or other.key not in here
        ]
        longest = max(until, *(max((other.most, *(other.before_free or ()))) for other in step))
        for other in step:
            other.most = longest

    def settle(self, seen: Shown) -> None:
        """Learn from the lake's answers what the manual leaves open."""
        for one in self.live():
            if one.site == self.silent:
                continue
            if seen.get((one.site, one.key)) == one.version:
                one.least, one.doubtful = max(one.least, self.now + 1), False
            elif one.least <= self.now:
                one.expire()
            elif one.doubtful:
                one.state = "superseded"
