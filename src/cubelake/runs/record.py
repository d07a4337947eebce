"""The record of one simulation, of which every site keeps a copy.

A record only gains facts, so `merge` gives the same result in any order and however often it is
repeated. Sites therefore agree after any cut, with no consensus.

Each site stamps the facts that it adds, with rising numbers. `seen` has the last stamp of each site
that a copy holds, so one site sends another only what is newer.
"""

import bisect
import itertools
import math
from collections.abc import Iterator
from operator import attrgetter, itemgetter
from typing import Literal, NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import replace

from cubelake.model.arrays import Flags
from cubelake.runs import attempts, schedules
from cubelake.runs.attempts import Claims, Senders, claims_in
from cubelake.runs.copies import Copies
from cubelake.runs.orders import Order
from cubelake.runs.scopes import Scopes, scopes_of

Versions = dict[str, float]  # a stamp for each site
_STAMP = attrgetter("stamp")
ONE_CALL = 1e-3  # seconds between the stamps of its facts, at most


class RunName(NamedTuple):
    """Another project's fields under the same keys are no part of the simulation."""

    name: str  # the default name, without any forecast's time
    project: str = ""  # empty if it is open to all


ANY_PROJECT = RunName("", "?")  # Its record says that the lake has projects.


def of_unknown_project(name: str) -> RunName:
    """A rescue reserves this for the keys that it finds, so that no site takes them to be open."""
    return RunName(name, ANY_PROJECT.project)


class FieldSelection(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Fields of one stream, by their site's own numbers."""

    stream: str
    steps: tuple[tuple[int, int], ...]  # first and last sequences
    variables: frozenset[int] | None  # None for all

    def has(self, variable: int, sequence: int) -> bool:
        at = bisect.bisect_right(self.steps, (sequence, math.inf))
        has_step = at > 0 and sequence <= self.steps[at - 1][1]
        return has_step and (self.variables is None or variable in self.variables)


class SentFields(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    fields: FieldSelection
    senders: Senders


class Withdrawal(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """An order to hide, or to show again, exactly the fields that its caller saw at one site."""

    kind: Literal["withdrawn", "superseded", "reinstated"]
    site: str
    mark: str  # of that site's catalog, when the caller looked
    fields: tuple[FieldSelection, ...]
    reason: str = ""
    free_at: float = 0.0  # when steps that are left with no field expire. 0 keeps their expiry
    stamp: float = 0.0
    unused: tuple[tuple[str, int], ...] = ()  # Stored orders have it.
    copies: Copies | None = None  # that are hidden too, wherever they were on their way to


class Spent(NamedTuple):
    """The claims that a site has given up: see spent.py."""

    until: float  # all up to this stamp, but for those that are `kept`
    kept: tuple[tuple[float, float], ...]  # ascending ranges of `born`

    def covers(self, claims: Claims) -> Flags:
        firsts, lasts = np.array([(-math.inf, -math.inf), *self.kept]).T
        is_kept = claims["born"] <= lasts[firsts.searchsorted(claims["born"], "right") - 1]
        return (claims["stamp"] <= self.until) & ~is_kept


Stamped = TypeVar("Stamped", bound=Withdrawal | Order)
BySite = dict[str, tuple[Stamped, ...]]


class RunRecord(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """A whole record, or the part of one that is news. Its members are never changed in place."""

    run: RunName
    sites: frozenset[str] = frozenset()  # that have saved steps of it
    published: frozenset[str] = frozenset()  # names under which everyone may read it
    schedule: bytes = b""  # as declared: see schedules.py
    claims: bytes = b""  # see attempts.py
    withdrawals: dict[str, tuple[Withdrawal, ...]] = {}  # the orders of formats 3 and 4
    seen: Versions = {}
    # The last stamps of facts that may hide fields at other sites. No answer joins what one site
    # holds with what another holds before both have seen them.
    urgent: Versions = {}
    writers: frozenset[str] = frozenset()  # that own an open run. Old entries name stand-ins.
    reserved: bool = False  # whether a site has asked the others to keep the keys for this owner
    agreed: bool = False  # whether they all did, and none had the keys for another project
    orders: dict[str, tuple[Order, ...]] = {}  # by the site that took each
    scopes: Scopes = {}  # of the claims
    spent: dict[str, Spent] = {}  # by the site that made the claims
    older: Versions = {}  # Facts up to these stamps were stated before format 6.
    credits: dict[str, tuple[float, str]] = {}  # such as its licence, each with when it was given

    @property
    def stated_credits(self) -> dict[str, str]:
        return {name: text for name, (_, text) in self.credits.items() if text}

    @property
    def reserves_for_any_project(self) -> bool:
        """The record of an admin's run in doubt has that owner too, but reserves nothing."""
        return self.run.project == ANY_PROJECT.project and (self.reserved or self.agreed)

    def lacks(self, versions: Versions) -> bool:
        return is_behind(self.seen, versions)


def is_behind(seen: Versions, others: Versions) -> bool:
    return any(seen.get(site, 0.0) < stamp for site, stamp in others.items())


def merge(one: RunRecord, other: RunRecord) -> RunRecord:
    """Returns all that either knows. It is commutative, associative and idempotent."""
    claims = one.claims
    if other.claims:
        claims = attempts.merged(claims_in(one.claims), claims_in(other.claims)).tobytes()
    scopes = one.scopes | other.scopes if other.scopes else one.scopes
    spent = dict(sorted([*one.spent.items(), *other.spent.items()]))  # Each site's latest counts.
    for site, own in spent.items() if other.claims or spent != one.spent else ():
        rows = claims_in(claims)
        if (gone := (rows["site"] == attempts.code_of(site)) & own.covers(rows)).any():
            rows = attempts.chosen(rows, ~gone)
            claims, scopes = rows.tobytes(), scopes_of(rows, scopes)
    return RunRecord(
        one.run,
        one.sites | other.sites,
        one.published | other.published,
        schedules.merge(one.schedule, other.schedule),
        claims,
        _united(one.withdrawals, other.withdrawals),
        latest(one.seen, other.seen),
        latest(one.urgent, other.urgent),
        one.writers | other.writers,
        one.reserved or other.reserved,
        one.agreed or other.agreed,
        _united(one.orders, other.orders),
        scopes,
        spent,
        latest(one.older, other.older),
        dict(sorted([*one.credits.items(), *other.credits.items()])),  # The latest of each counts.
    )


def latest(one: Versions, other: Versions) -> Versions:
    return {site: max(one.get(site, 0.0), other.get(site, 0.0)) for site in sorted({*one, *other})}


def _united(one: BySite[Stamped], other: BySite[Stamped]) -> BySite[Stamped]:
    sites = sorted({*one, *other})
    return {site: _in_order(one.get(site, ()), other.get(site, ())) for site in sites}


def _in_order(one: tuple[Stamped, ...], other: tuple[Stamped, ...]) -> tuple[Stamped, ...]:
    if not (one and other) or one[-1].stamp < other[0].stamp:
        return one + other
    return tuple(sorted({*one, *other}, key=_STAMP))


def news_since(record: RunRecord, seen: Versions, most: int | None = None) -> RunRecord:
    """Returns what a copy that has `seen` so much lacks: at most `most` facts of each site.

    The result's own `seen` says how far it goes.
    """
    claims, parts = claims_in(record.claims), []
    reached = {}
    for site, last in record.seen.items():
        if last <= (after := seen.get(site, 0.0)):
            continue
        newer = (claims["site"] == attempts.code_of(site)) & (claims["stamp"] > after)
        ordered = [
            *map(_STAMP, _between(record.withdrawals.get(site, ()), after, last)[:most]),
            *map(_STAMP, _between(record.orders.get(site, ()), after, last)[:most]),
        ]
        stamps = np.sort(np.append(claims["stamp"][newer], ordered))
        end = float(stamps[most - 1]) if most and len(stamps) >= most else last
        reached[site] = min(last, _end_of_upload(record, site, end))
        parts.append(attempts.chosen(claims, newer & (claims["stamp"] <= reached[site])))
    # No fact may overtake an earlier one of another site.
    cut = min((at for site, at in reached.items() if at < record.seen[site]), default=math.inf)
    if cut < max(reached.values(), default=0.0):
        return _until(record, seen, cut)
    new = attempts.merged(claims[:0], attempts.joined(parts))
    return replace(
        record,
        claims=new.tobytes(),
        scopes=scopes_of(new, record.scopes),
        withdrawals=given_between(record.withdrawals, seen, reached),
        orders=given_between(record.orders, seen, reached),
        seen=reached,
    )


def in_turns(news: RunRecord, seen: Versions) -> Iterator[RunRecord]:
    """Parts news into the pieces that a site would have taken, had it heard each fact at once.

    A fact's stamp is above all that its site had heard. A piece has an attempt's uploads with
    the last one's orders, its restarts, or orders of one kind.
    """
    claims, facts = claims_in(news.claims), list[tuple[float, str, object]]()
    for site in news.seen:
        is_new = (claims["site"] == attempts.code_of(site)) & (claims["stamp"] > seen.get(site, 0))
        new = zip(
            claims[is_new][["stamp", "rank"]].tolist(),
            attempts.is_restart(claims[is_new]).tolist(),
            strict=True,
        )
        facts += [(at, site, (rank, restarts)) for (at, rank), restarts in new]
    for site, given in given_between(news.orders, seen, news.seen).items():
        facts += [(order.stamp, site, order.kind) for order in given]
    for (stamp, *kind), (_, *following) in itertools.pairwise(sorted(facts, key=itemgetter(0))):
        if kind != following and (piece := _until(news, seen, stamp)).seen:
            yield piece
            seen = seen | piece.seen
    yield news_since(news, seen)


def _until(record: RunRecord, seen: Versions, stamp: float) -> RunRecord:
    ends = {site: _end_of_upload(record, site, stamp) for site in record.seen}
    return news_until(record, seen, ends)


def _end_of_upload(record: RunRecord, site: str, stamp: float) -> float:
    """Returns the stamp, or else that of the last order of an upload whose claims reach it.

    A site that took the claims first would pass its field to the attempt that is to hide it.
    """
    later = _between(record.orders.get(site, ()), stamp, stamp + ONE_CALL)
    if not (own := [*itertools.takewhile(attrgetter("attempt"), later)]):
        return stamp
    claims = claims_in(record.claims)
    stamps = claims["stamp"][claims["site"] == attempts.code_of(site)]
    return own[-1].stamp if ((stamp - ONE_CALL < stamps) & (stamps <= stamp)).any() else stamp


def news_until(record: RunRecord, seen: Versions, until: Versions) -> RunRecord:
    """Returns what a copy that has `seen` so much lacks of the record as it was earlier."""
    reached = {site: min(last, until.get(site, 0.0)) for site, last in record.seen.items()}
    return news_since(replace(record, seen=reached), seen)


def older_stamps(news: RunRecord) -> Versions:
    """Returns how far its facts were stated before format 6."""
    return {site: min(last, news.older.get(site, 0.0)) for site, last in news.seen.items()}


def given_between(orders: BySite[Stamped], after: Versions, until: Versions) -> BySite[Stamped]:
    return {
        site: own
        for site, last in until.items()
        if (own := _between(orders.get(site, ()), after.get(site, 0.0), last))
    }


def _between(orders: tuple[Stamped, ...], after: float, until: float) -> tuple[Stamped, ...]:
    start, stop = (bisect.bisect_right(orders, stamp, key=_STAMP) for stamp in (after, until))
    return orders[start:stop]


def is_news(record: RunRecord, news: RunRecord) -> bool:
    """Whether merging the news would change the record."""
    known, told = (
        replace(one, claims=b"", scopes={}, withdrawals={}, orders={}) for one in (record, news)
    )
    return merge(known, told) != known


def stamped(
    record: RunRecord, facts: RunRecord, site: str, now: float, *, urgent: bool
) -> RunRecord:
    """Returns a site's own new facts as news for the record, each with the next stamp.

    Stamps follow the clock, so a site that is restored from an older copy does not use one twice.
    """
    claims, stamp = claims_in(record.claims), max([now, *record.seen.values()])
    new, rows, orders = claims_in(facts.claims).copy(), [], []
    new["site"] = attempts.code_of(site)
    if site in record.older:  # Its claims from before format 6 must keep their stamps.
        claims = attempts.chosen(claims, claims["stamp"] > record.older[site])
    lengthened = set()
    for claim in new:
        claim["born"] = stamp = math.nextafter(stamp, math.inf)
        # Only the first new claim of a kind can carry on from an earlier one.
        kind = claim["member"], claim["scope"], claim["rank"]
        longer = None if kind in lengthened else attempts.lengthening(claims, claim)
        lengthened.add(kind)
        rows.append(claim if longer is None else longer)
        rows[-1]["stamp"] = stamp
    for order in facts.withdrawals.get(site, ()):
        stamp = math.nextafter(stamp, math.inf)
        orders.append(replace(order, stamp=stamp))
    named = []
    for unnamed in facts.orders.get(site, ()):
        stamp = math.nextafter(stamp, math.inf)
        named.append(replace(unnamed, stamp=stamp, site=site))
    seen = {site: stamp} if rows or orders or named else {}
    return replace(
        facts,
        claims=b"".join(row.tobytes() for row in rows),
        withdrawals={site: tuple(orders)} if orders else {},
        orders={site: tuple(named)} if named else {},
        seen=seen,
        urgent=seen if urgent else {},
    )


def with_uploaders(record: RunRecord, here: str) -> RunRecord:
    """Returns it with scopes that name the other sites, so that `here` can state their claims."""
    claims, scopes = claims_in(record.claims).copy(), dict(record.scopes)
    uploads = {code: scope for code, scope in scopes.items() if scope.variables}
    for site in sorted(record.seen.keys() - {here}):
        is_theirs = claims["site"] == attempts.code_of(site)
        for code in sorted(uploads.keys() & set(claims["scope"][is_theirs].tolist())):
            named = replace(uploads[code], uploader=site)
            scopes[named.code] = named
            claims["scope"][is_theirs & attempts.has_scope(claims, [code])] = named.code
    return replace(record, claims=claims.tobytes(), scopes=scopes)
