"""Claims, by which an attempt at a simulation takes keys. See ranking.py for whose each key is.

An upload claims the variables that it brought, at its steps, for each ensemble member. A restart
claims all variables in a range. A claim whose scope is not in the record is for whole steps: only
those were made before format 5.

Claims are rows of one array, so that no question about them runs Python once for each.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from cubelake.model.arrays import Flags
from cubelake.model.field import Variable
from cubelake.model.moments import ROW, Moments

Times = NDArray[np.complex128]  # moments, as from `Moments.sortable`
Ranks = NDArray[np.complex128]  # attempts, as from `Attempt.rank`
Claims = NDArray[np.void]  # rows of CLAIM
Rank = tuple[float, float]  # the two parts of `Attempt.rank`, which Python can compare

CLAIM = np.dtype(
    [
        ("born", "<f8"),  # the stamp with which its site made it. With the site, this names it
        ("site", "<u8"),
        ("stamp", "<f8"),  # of its last change. It only ever grows longer
        ("rank", "<c16"),
        ("number", "<i8"),
        ("scope", "<u8"),  # the code of a Scope
        ("member", "<u8"),
        ("first", "<c16"),
        ("last", "<c16"),
        ("stride", "<c16"),  # between its steps. 0 if it takes every step from first to last
    ]
)
_OPAQUE = np.dtype(f"V{CLAIM.itemsize}")  # Rows are copied far faster without their fields.
MEMBER_KEY = "number"
EVERY_MEMBER = 0
CONTINUES = 1  # in place of a scope: it takes whole steps, and hides nothing
NO_NUMBER = -1j  # the rank of a key that nobody has claimed
_ANY_LEAD = -(2**53)  # with which a restart's range begins
RESTARTS_TOLD, MOST_TOLD = 8, 256  # with a result, and their claims


class Attempt(NamedTuple):
    """A job's try at a simulation. Before format 5 the lake could number one, and noted when."""

    number: int = 0
    named: int = 0  # the highest number that a job had named by then
    opened: float = 0.0

    @property
    def rank(self) -> complex:
        """Orders attempts as their numbers do."""
        return complex(self.named, self.opened)

    @classmethod
    def of(cls, claim: np.void) -> "Attempt":
        return cls(int(claim["number"]), int(claim["rank"].real), float(claim["rank"].imag))


def rank_from(rank: complex) -> Rank:
    return rank.real, rank.imag


def has_no_number(rank: Rank) -> bool:
    return rank[1] < 0


class Senders(NamedTuple):
    """The attempts that have sent a field's bytes."""

    first: Rank  # of the one that saved them
    last: Rank  # of the one that the field belongs to

    def joined(self, other: "Senders") -> "Senders":
        """For two versions that have the same bytes."""
        first = min(self.first, other.first, key=lambda rank: (not has_no_number(rank), rank))
        return Senders(first, max(self.last, other.last))

    def predate(self, other: "Senders") -> bool:
        """Whether their field is mixed if it shares a step with the other's."""
        is_numbered = not (has_no_number(self.last) or has_no_number(other.first))
        return is_numbered and self.last < other.first


def just_below(attempt: Attempt) -> Attempt:
    """Stands for no number, in a run whose highest attempt is that one."""
    return Attempt(0, attempt.named, NO_NUMBER.imag)


def code_of(text: str) -> int:
    """The number that stands for a site or a member in a claim."""
    return xxhash.xxh3_64_intdigest(text.encode())


def member_of(variable: Variable) -> int:
    """Variables that are of no ensemble member count as one member."""
    return code_of(variable.key.get(MEMBER_KEY, ""))


def end_of(forecast: int | None) -> tuple[float, float]:
    """The end of time, or of the operational forecast with that base time."""
    return math.inf if forecast is None else forecast, math.inf


def claims_in(packed: bytes) -> Claims:
    return np.frombuffer(packed, CLAIM)


def chosen(claims: Claims, which: Flags | NDArray[np.intp]) -> Claims:
    return claims.view(_OPAQUE)[which].view(CLAIM)


def joined(parts: Iterable[Claims]) -> Claims:
    return claims_in(b"".join(part.view(_OPAQUE).tobytes() for part in parts))


def is_open_ended(claims: Claims) -> Flags:
    return np.isinf(claims["last"].imag)


def is_restart(claims: Claims) -> Flags:
    return claims["first"].imag == _ANY_LEAD


def has_scope(claims: Claims, codes: list[int]) -> Flags:
    return np.isin(claims["scope"], np.array(codes, "<u8"))


def replacing(claims: Claims) -> Claims:
    """Returns those that may hide what lower attempts have saved."""
    return chosen(claims, (claims["scope"] != CONTINUES) & (claims["rank"].imag >= 0))


# Making claims. Their site and stamps are filled in when the catalog takes them.


def claim_steps(attempt: Attempt, member: int, moments: Moments, scope: int = 0) -> Claims:
    rows = []
    for count, base, base_stride, lead, lead_stride in ROW.iter_unpack(moments.pack()):
        first, stride = complex(base, lead), complex(base_stride, lead_stride)
        rows.append(_row(attempt, scope, member, first, first + (count - 1) * stride, stride))
    return np.array(rows, CLAIM)


def claim_range(attempt: Attempt, member: int, first: int, last: int, scope: int) -> Claims:
    """For a restart, whose scope says which steps between these base times are meant."""
    ends = complex(first, _ANY_LEAD), complex(last, math.inf)
    return np.array([_row(attempt, scope, member, *ends, 0)], CLAIM)


def _row(attempt: Attempt, scope: int, member: int, *times: complex) -> tuple:
    return 0, 0, 0, attempt.rank, attempt.number, scope, member, *times


def lengthening(claims: Claims, new: np.void) -> np.void | None:
    """Returns a longer copy of the site's last claim, if the new one carries straight on from it.

    So a job that writes evenly spaced steps keeps one claim, however long it runs.
    """
    same = (claims["member"] == new["member"]) & (claims["site"] == new["site"])
    same &= claims["scope"] == new["scope"]
    places = np.flatnonzero(same & (claims["rank"] == new["rank"]) & ~is_open_ended(claims))
    if not len(places) or np.isinf(new["last"].imag):
        return None
    longer = claims[places[-1]].copy()
    gap = new["first"] - longer["last"]
    if gap <= 0 or longer["stride"] not in (0, gap) or new["stride"] not in (0, gap):
        return None
    longer["last"], longer["stride"] = new["last"], gap
    return longer


def merged(claims: Claims, others: Claims) -> Claims:
    """Returns the claims of both, in order of birth, each in its latest form."""
    if not len(others):
        return claims
    touched = np.isin(claims["born"], others["born"])
    latest: dict[tuple[float, int], tuple[float, bytes]] = {}
    for row in joined([chosen(claims, touched), others]):
        name, form = (row["born"], row["site"]), (row["stamp"], row.tobytes())
        latest[name] = max(form, latest.get(name, form))
    news = claims_in(b"".join(latest[name][1] for name in sorted(latest)))
    rest = chosen(claims, ~touched) if touched.any() else claims
    places = np.searchsorted(rest["born"], news["born"])
    if not len(news) or places[0] == len(rest):
        return joined([rest, news])
    return np.insert(rest.view(_OPAQUE), places, news.view(_OPAQUE)).view(CLAIM)


# Asking about claims


def covers(claim: np.void, times: Times) -> Flags:
    within = (claim["first"] <= times) & (times <= claim["last"])
    if stride := claim["stride"]:
        offsets = times - claim["first"]
        counts = offsets.real // stride.real if stride.real else offsets.imag // stride.imag
        within &= offsets == counts * stride
    return within


def is_for(claims: Claims, member: int) -> Flags:
    return (claims["member"] == member) | (claims["member"] == EVERY_MEMBER)


def ranks_at(claims: Claims, member: int, times: Times, unclaimed: complex = 0j) -> Ranks:
    """Returns the rank of the highest of these claims on each of a member's steps."""
    ranks, unsettled = np.full(len(times), unclaimed), np.ones(len(times), bool)
    places = np.flatnonzero(is_for(claims, member))
    while len(places) and len(left := times[unsettled]):
        reaching = (claims["first"][places] <= left.max()) & (claims["last"][places] >= left.min())
        if not len(places := places[reaching]):
            break
        highest = claims["rank"][places].argmax()
        taken = unsettled & covers(claim := claims[places[highest]], times)
        ranks[taken], unsettled = claim["rank"], unsettled & ~taken
        places = np.delete(places, highest)
    return ranks


def highest(claims: Claims, among: Flags) -> Attempt:
    places = np.flatnonzero(among)
    if not len(places):
        return Attempt()
    return Attempt.of(claims[places[claims["rank"][places].argmax()]])


def is_in_forecast(claims: Claims, forecast: int | None) -> Flags:
    """Each operational forecast counts its attempts by itself."""
    if forecast is None:
        return np.ones(len(claims), bool)
    return (claims["first"].real <= forecast) & (forecast <= claims["last"].real)


def highest_of_run(claims: Claims, forecast: int | None) -> Attempt:
    return highest(claims, is_in_forecast(claims, forecast) & (claims["rank"].imag >= 0))


def numbered(claims: Claims, forecast: int | None, number: int) -> Attempt:
    """Returns the attempt that a job means by a number."""
    known = highest(claims, is_in_forecast(claims, forecast) & (claims["number"] == number))
    return known if known.opened > 0 else Attempt(number, number)


def latest_restarts(
    claims: Claims, facts_applied: dict[str, float], bounds: tuple[int, int]
) -> Claims:
    """Returns the claims of the last few restarts that may begin or end between two base times."""
    ends = np.stack([claims["first"].real, claims["last"].real])
    is_near = (ends[0] <= bounds[1]) & (bounds[0] <= np.where(is_restart(claims), *ends[::-1]))
    within = (
        is_open_ended(claims) & is_near & (claims["born"] <= max(facts_applied.values(), default=0))
    )
    latest = chosen(claims, np.flatnonzero(within)[-MOST_TOLD:])
    lowest = np.unique(latest["rank"])[-RESTARTS_TOLD:].min(initial=np.inf)
    return chosen(latest, latest["rank"] >= lowest)
