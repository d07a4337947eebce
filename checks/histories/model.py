"""What the manual says that a run holds. It imports nothing of the product.

Where the manual allows several outcomes, a rule calls `either`, and `outcomes` gives a run for
each. The player keeps those that fit what the lake shows, and the lake is wrong once none is left.
"""

import pickle
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field

from checks.histories.calls import SITES, Call, Key

Shown = dict[tuple[str, Key], int]  # the readable version of each field at each site
UNREAD = 0  # in place of the version of a field that a site in maintenance is said to have
Sites = Collection[str | None]
Step = tuple[int, int]  # member and day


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
    rank: float  # its attempt. With no number, it is a half below the run's highest.
    least: int
    most: int
    batch: int  # the call that saved it here
    state: str = "live"  # or withdrawn, superseded (for good), released or expired
    before_free: tuple[int, int] | None = None  # `least` and `most`
    doubtful: bool = False  # whether it is in that state, or hidden for good
    may_have_expired: bool = False  # before it was reinstated
    is_numbered: bool = False
    saved_as: float = 0  # its rank before any replay
    mixed_by: float = 0  # an attempt that may have replaced a part of its step, behind a cut
    is_surely_mixed: bool = False
    origin: int = 0  # for a copy, the call that saved its original
    is_saved_again: bool = False  # behind a cut, since it was withdrawn
    withdrawn_by: int = 0  # the call
    owed: int = 0  # After a release, this copy or another must last until then.
    unextended: int | None = None  # `least`, before a mirror raised it
    extended_at: int = 0  # the waits until then
    was: str = ""  # its state when it expired
    ran_out: bool = False  # whether it could be read until it expired

    @property
    def attempt(self) -> float | None:
        return self.rank if self.is_numbered else None

    def expire(self) -> None:
        self.ran_out |= self.state == "live" and not self.doubtful
        self.was, self.state = self.was or self.state, "expired"


@dataclass
class Claim:
    """What the run's record says of a key. It outlasts the field."""

    key: Key
    rank: float
    kind: str  # a restart, or a numbered or unnumbered upload
    known_at: tuple[str, ...]
    version: int | None = None
    saved_as: float = 0
    renews_step: bool = False  # whether its upload took the step over, with some new bytes


@dataclass
class Part:
    call: Call
    versions: dict[Key, int]


@dataclass
class Run:
    held: list[Held] = field(default_factory=list)
    claims: list[Claim] = field(default_factory=list)
    parts: list[Part] = field(default_factory=list)  # that wait
    declared: dict[Key, str] = field(default_factory=dict)  # daily, dated, irregular or unknown
    afresh: list[tuple[int, int]] = field(default_factory=list)  # series that may have started so
    readings: dict[str, bool] = field(default_factory=dict)
    mirror: Call | None = None  # the standing order
    gone_before_mirror: list[int] = field(default_factory=list)  # places in `held`
    copied_back: set[Key] = field(default_factory=set)  # perhaps, once a healed cut had hidden them
    is_forecast: bool = False
    silent: str | None = None
    closed: str | None = None  # the site in maintenance
    held_at_cut: int = 0  # how many of `held` both sides know of
    now: int = 0  # the waits so far
    calls: int = 0
    # Of the last call:
    error: str | None = None
    pending: bool = False
    sent: set[Key] = field(default_factory=set)  # with the other part's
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
        self.error, self.pending, self.sent = None, False, set()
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

    def side_of(self, site: str | None) -> tuple[str, ...]:
        """The sites that it can reach. A call that names none enters by the larger side."""
        is_alone = site is not None and site == self.silent
        return tuple(other for other in SITES if (other == self.silent) == is_alone)

    def sides(self) -> set[tuple[str, ...]]:
        return {self.side_of(site) for site in SITES}

    @property
    def serving(self) -> tuple[str, ...]:
        return tuple(site for site in SITES if site != self.closed)

    def shut_in(self) -> set[Key]:
        """What only the site in maintenance has."""
        return self.readable().keys() - self.readable(self.serving).keys()

    def expire_what_is_due(self) -> None:
        for one in self.held:
            if one.most <= self.now and one.site != self.closed:
                one.expire()

    def claims_at(self, site: str | None) -> list[Claim]:
        return [claim for claim in self.claims if self.side_of(site)[0] in claim.known_at]

    def live(self, sites: Sites = SITES) -> list[Held]:
        return [one for one in self.held if one.state == "live" and one.site in sites]

    def shown(self) -> Shown:
        return {(one.site, one.key): one.version for one in self.live()}

    def readable(self, sites: Sites = SITES) -> dict[Key, int]:
        return {one.key: one.version for one in self.live(sites)}

    def versions(self, sites: Sites = SITES) -> defaultdict[Key, set[int]]:
        versions = defaultdict[Key, set[int]](set)
        for one in self.live(sites):
            versions[one.key].add(one.version)
        return versions

    def rivals(self, sites: Sites = SITES) -> set[Key]:
        return {key for key, versions in self.versions(sites).items() if len(versions) > 1}

    def mixed(self) -> tuple[set[Key], set[Key]]:
        """The keys that must be called so, and those that may."""
        may = [one for one in self.live() if one.rank < one.mixed_by]
        unsure = {one.key for one in self.live() if not (one in may and one.is_surely_mixed)}
        return {one.key for one in may} - unsure, {one.key for one in may}

    def is_held_behind_the_cut(self, site: str | None) -> bool:
        holders = {one.site for one in self.held}
        return not holders.issubset(self.side_of(site))

    def keep(self, one: Held, until: int) -> None:
        """The rest of its step may be kept as long, unless that is only a copy of this site's."""
        one.least = max(one.least, until)
        here = {other.key for other in self.live([one.site])}
        step = [
            other
            for other in self.held
            if other.key.day == one.key.day and other.state != "expired"
            if other.site == one.site or other.key not in here
        ]
        longest = max(until, *(max((other.most, *(other.before_free or ()))) for other in step))
        for other in step:
            other.most = longest

    def with_versions(self, seen: Shown) -> Shown:
        return seen | {at: one for at, one in self.shown().items() if seen.get(at) == UNREAD}

    def settle(self, seen: Shown) -> None:
        """Learn from the lake's answers what the manual leaves open."""
        seen = self.with_versions(seen)
        for one in self.live():
            is_closed = one.site == self.closed
            elsewhere = any(seen.get((site, one.key)) == one.version for site in SITES)
            if seen.get((one.site, one.key)) == one.version:
                one.least = one.least if is_closed else max(one.least, self.now + 1)
                one.doubtful = one.may_have_expired = False
            elif is_closed and not one.doubtful:
                continue  # It expires nothing.
            elif one.least <= self.now and (elsewhere or one.owed <= self.now):
                one.expire()
            elif one.doubtful:
                one.state = "superseded"
                one.least = self.now if one.may_have_expired else one.least
