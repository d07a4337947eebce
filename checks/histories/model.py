"""What the manual says that a run holds. It imports nothing of the product.

A call has one outcome in a known state. But the manual gives only bounds for two times: that of an
expiry, and that in which news spreads. Where one of those matters, a rule calls `either`, and
`outcomes` gives a run for each case. The lake is wrong once none of them fits its answers.
"""

import pickle
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field

from checks.histories.calls import SITES, Call, Key, Link

Shown = dict[tuple[str, Key], int]  # the readable version of each field at each site
UNREAD = 0  # in place of the version of a field that a site in maintenance is said to have
Sites = Collection[str | None]
Step = tuple[int, int]  # member and day
THERE = ("live", "withdrawn")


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
    is_named: bool = False  # Otherwise it is under the default stream name.
    first: int = 0  # the attempt that first saved its bytes, or 0 for none
    mixed_by: int = 0  # the attempt for which its site has marked it
    edition: int = 0  # It is the same for all copies of a version, however they were made.
    known_at: set[str] = field(default_factory=set)  # the sites that have compared it with theirs
    origin: int = 0  # for a copy, the call that saved its original
    is_saved_again: bool = False  # behind a cut, since it was withdrawn
    withdrawn_by: int = 0  # the call
    restarted_by: int = 0  # the call
    is_taken_over: bool = False  # whether a higher attempt's upload has hidden it
    owed: int = 0  # After a release, this copy or another must last until then.
    was: str = ""  # its state when it expired
    ran_out: bool = False  # whether it could be read until it expired

    @property
    def attempt(self) -> float | None:
        return self.rank if self.is_numbered else None

    @property
    def place(self) -> tuple[str, bool]:
        """Its site and stream name, within which a step has one expiry."""
        return self.site, self.is_named

    def mixes(self, other: "Held") -> bool:
        """Whether it makes the other `mixed`, if both can be read."""
        is_beside = self.key != other.key and self.key.step == other.key.step
        return is_beside and other.is_numbered and other.rank < self.first

    def copy_to(self, site: str, batch: int) -> "Held":
        copy = Held(site, self.key, self.version, self.rank, 0, 0, batch)
        copy.is_numbered, copy.first, copy.edition = self.is_numbered, self.first, self.edition
        copy.origin, copy.is_named = self.origin or self.batch, self.is_named
        return copy

    def expire(self) -> None:
        self.ran_out |= self.state == "live" and not self.doubtful
        self.was, self.state = self.was or self.state, "expired"


@dataclass
class Claim:
    """What the run's record says of a key. It outlasts the field."""

    key: Key
    rank: float
    kind: str  # a restart, or a numbered or unnumbered upload
    asked: tuple[str, ...]  # the sites that answered its call
    versions: set[int]  # the bytes that it sent, or that a restart spares
    call: int = 0
    known_at: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.known_at.update(self.asked)


@dataclass
class Part:
    call: Call
    versions: dict[Key, int]


@dataclass
class Order:
    """A mirror."""

    call: Call
    gone_before: list[int]  # places in `held`


@dataclass
class Run:
    held: list[Held] = field(default_factory=list)
    claims: list[Claim] = field(default_factory=list)
    parts: list[Part] = field(default_factory=list)  # that wait
    declared: dict[Key, str] = field(default_factory=dict)  # daily, dated, irregular or unknown
    afresh: list[tuple[int, int]] = field(default_factory=list)  # series that may have started so
    mirrors: list[Order] = field(default_factory=list)
    is_forecast: bool = False
    cuts: set[Link] = field(default_factory=set)
    closed: tuple[str, ...] = ()  # the sites in maintenance
    untold: set[Link] = field(default_factory=set)  # A closed site's account has not crossed these.
    unaccounted: set[Link] = field(default_factory=set)  # It is not in use beyond these.
    writers: dict[str, set[str]] = field(default_factory=dict)  # and the sites that know of each
    rumours: dict[str, set[str]] = field(default_factory=dict)  # and the sites that may know
    ahead: str | None = None  # the only site to know of a change to a closed one
    now: int = 0  # the waits so far
    calls: int = 0
    # Of the last call:
    error: str | None = None
    pending: bool = False
    troubled: set[tuple[str, Key]] | None = None  # as the sites knew before it, if it was a heal
    sent: set[Key] = field(default_factory=set)  # with the other part's
    choices: list[bool] = field(default_factory=list, compare=False)
    chosen: int = field(default=0, compare=False)

    def either(self) -> bool:
        """False in one outcome, and True in another."""
        if self.chosen == len(self.choices):
            self.choices.append(False)
        self.chosen += 1
        return self.choices[self.chosen - 1]

    def outcomes(self, rule: Callable[["Run"], None]) -> Iterator["Run"]:
        self.error, self.pending, self.sent, self.troubled = None, False, set(), None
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
        """The sites that answer it, if only by an account."""
        site = site or self.entry
        return tuple(
            other
            for other in SITES
            if {site, other} not in (self.unaccounted if other in self.closed else self.cuts)
        )

    @property
    def entry(self) -> str:
        """The site that takes a call which names none."""
        return self.ahead or max(self.serving, key=lambda site: len(self.side_of(site)))

    @property
    def is_cut(self) -> bool:
        return any(self.side_of(site) != SITES for site in self.serving)

    @property
    def serving(self) -> tuple[str, ...]:
        return tuple(site for site in SITES if site not in self.closed)

    @property
    def readers(self) -> tuple[str, ...]:
        """The sites of which the model knows how they see a closed one."""
        return (self.ahead,) if self.ahead else self.serving

    def shut_in(self) -> set[Key]:
        """What only the site in maintenance has."""
        return self.readable().keys() - self.readable(self.serving).keys()

    def expire_what_is_due(self) -> None:
        for one in self.held:
            if one.most <= self.now and one.site not in self.closed:
                one.expire()

    def claims_at(self, site: str | None) -> list[Claim]:
        side = set(self.side_of(site))
        return [claim for claim in self.claims if side.difference(self.closed) & claim.known_at]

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

    def mixed(self, sites: Sites = SITES) -> tuple[set[Key], set[Key]]:
        """The keys that these sites must call so, and those that they may while one is silent."""
        live = self.live(sites)
        marked = {one.key for one in live if one.rank < one.mixed_by}
        surely = marked - {one.key for one in live if one.rank >= one.mixed_by}
        return surely, marked | {one.key for one in live if self._is_suspect(one)}

    def _is_suspect(self, one: Held) -> bool:
        """Whether its site has heard of a higher attempt that did not see it, and cannot look."""
        return any(
            claim.key.step == one.key.step and claim.key != one.key and claim.rank > one.rank
            for claim in self.claims
            if claim.kind == "numbered" and one.site in claim.known_at.difference(claim.asked)
        ) and (one.is_numbered and self.keeps_marks(one.site))

    def known_trouble(self) -> set[tuple[str, Key]]:
        """The fields that their sites know to be mixed, or to have a rival."""
        live = self.live()
        rivalled = {
            (one.site, one.key)
            for one in live
            for other in live
            if one.key == other.key and one.version != other.version and one.site in other.known_at
        }
        return rivalled | {(one.site, one.key) for one in live if one.rank < one.mixed_by}

    def add_writer(self, site: str) -> None:
        for writers in (self.writers, self.rumours):
            writers.setdefault(site, set()).update(self.side_of(site))

    def misses_a_writer(self, site: str | None) -> bool:
        """Whether a known writer of the run is silent. A third site need not have told of it."""
        return self._misses(site, self.writers) or (self.may_miss_a_writer(site) and self.either())

    def may_miss_a_writer(self, site: str | None) -> bool:
        return self._misses(site, self.rumours)

    def keeps_marks(self, site: str) -> bool:
        return site in self.closed or self.may_miss_a_writer(site)

    def _misses(self, site: str | None, writers: dict[str, set[str]]) -> bool:
        side = self.side_of(site)
        return any(site in known and one not in side for one, known in writers.items())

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

    def share_expiry(self) -> None:
        """At a site, the readable fields that a member's step has under one stream name do."""
        sure = [one for one in self.live() if one.least > self.now and not one.doubtful]
        for one in sure:
            step = (o for o in sure if (o.site, o.key.step) == (one.site, one.key.step))
            one.least = max(other.least for other in step if other.is_named == one.is_named)
            one.most = max(one.most, one.least)

    def with_versions(self, seen: Shown) -> Shown:
        return seen | {at: one for at, one in self.shown().items() if seen.get(at) == UNREAD}

    def settle(self, seen: Shown) -> None:
        """Learn from the lake's answers what the manual leaves open."""
        seen = self.with_versions(seen)
        for one in self.live():
            is_closed = one.site in self.closed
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
