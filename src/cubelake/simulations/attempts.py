"""Which attempt at a simulation each step belongs to.

An attempt claims the steps that it writes, for each ensemble member. With `supersede` it claims
all steps from its first one on. A step belongs to the highest attempt that has claimed it, and to
attempt 0 if none has. A site hides the fields of a step when that step passes to a higher attempt.

An upload that names no attempt must replace nothing, though it cannot see every site. So it makes
continuing claims, which take a step with whatever fields it has.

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
from cubelake.model.moments import ROW, Moment, Moments

Times = NDArray[np.complex128]  # moments, as from `Moments.sortable`
Ranks = NDArray[np.complex128]  # attempts, as from `Attempt.rank`
Claims = NDArray[np.void]  # rows of CLAIM

CLAIM = np.dtype(
    [
        ("born", "<f8"),  # the stamp with which its site made it. With the site, this names it
        ("site", "<u8"),
        ("stamp", "<f8"),  # of its last change. It only ever grows longer
        ("rank", "<c16"),
        ("number", "<i8"),
        ("job", "<u8"),
        ("member", "<u8"),
        ("first", "<c16"),
        ("last", "<c16"),
        ("stride", "<c16"),  # between its steps. 0 if it takes every step from first to last
    ]
)
_OPAQUE = np.dtype(f"V{CLAIM.itemsize}")  # Rows are copied far faster without their fields.
MEMBER_KEY = "number"
EVERY_MEMBER = 0
_CONTINUES = 1  # in place of a job, from format 4 on. A job is a hash of 64 bits.
RESTARTS_TOLD, MOST_TOLD = 8, 256  # with a result, and their claims


class Attempt(NamedTuple):
    """A job's try at a simulation. One that `supersede` opened has a time, and a job."""

    number: int = 0
    named: int = 0  # the highest number that a job had named by then
    opened: float = 0.0
    job: int = 0

    @property
    def rank(self) -> complex:
        """Orders attempts as their numbers do, unless they were opened on both sides of a cut.

        Two sites may then have given out the same numbers, and the later attempt ranks higher.
        """
        return complex(self.named, self.opened)

    @classmethod
    def of(cls, claim: np.void) -> "Attempt":
        rank, job = claim["rank"], 0 if claim["job"] == _CONTINUES else int(claim["job"])
        return cls(int(claim["number"]), int(rank.real), float(rank.imag), job)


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


def replacing(claims: Claims) -> Claims:
    """Returns those that hide what lower attempts have saved."""
    return chosen(claims, claims["job"] != _CONTINUES)


# Making claims. Their site and stamps are filled in when the catalog takes them.


def claim_steps(attempt: Attempt, member: int, moments: Moments) -> Claims:
    rows = []
    for count, base, base_stride, lead, lead_stride in ROW.iter_unpack(moments.pack()):
        first, stride = complex(base, lead), complex(base_stride, lead_stride)
        rows.append(_row(attempt, member, first, first + (count - 1) * stride, stride))
    return np.array(rows, CLAIM)


def claim_onwards(attempt: Attempt, member: int, first: Moment, forecast: int | None) -> Claims:
    return np.array([_row(attempt, member, complex(*first), complex(*end_of(forecast)), 0)], CLAIM)


def continuing(claims: Claims) -> Claims:
    marked = claims.copy()
    marked["job"] = _CONTINUES
    return marked


def _row(attempt: Attempt, member: int, first: complex, last: complex, stride: complex) -> tuple:
    return 0, 0, 0, attempt.rank, attempt.number, attempt.job, member, first, last, stride


def lengthening(claims: Claims, new: np.void) -> np.void | None:
    """Returns a longer copy of the site's last claim, if the new one carries straight on from it.

    So a job that writes evenly spaced steps keeps one claim, however long it runs.
    """
    same = (claims["member"] == new["member"]) & (claims["site"] == new["site"])
    same &= (claims["job"] == _CONTINUES) == (new["job"] == _CONTINUES)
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


def ranks_at(claims: Claims, member: int, times: Times) -> Ranks:
    """Returns the rank of the attempt that each of a member's steps belongs to."""
    ranks, unsettled = np.zeros(len(times), complex), np.ones(len(times), bool)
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
    return np.ones(len(claims), bool) if forecast is None else claims["first"].real == forecast


def numbered(claims: Claims, forecast: int | None, number: int) -> Attempt:
    """Returns the attempt that a job means by a number."""
    known = highest(claims, is_in_forecast(claims, forecast) & (claims["number"] == number))
    return known if known.number == number else Attempt(number, number)


def following(claims: Claims, forecast: int | None, now: float, job: int) -> Attempt:
    """Returns a new attempt, higher than every one that is known."""
    among = is_in_forecast(claims, forecast)
    top, number = highest(claims, among), int(claims["number"][among].max(initial=0))
    return Attempt(number + 1, top.named, max(now, math.nextafter(top.opened, math.inf)), job)


def latest_restarts(claims: Claims, heeded: dict[str, float], bounds: tuple[int, int]) -> Claims:
    """Returns the claims of the last few restarts that began between two base times."""
    bases, is_heeded = claims["first"].real, claims["born"] <= max(heeded.values(), default=0)
    within = is_open_ended(claims) & is_heeded & (bounds[0] <= bases) & (bases <= bounds[1])
    latest = chosen(claims, np.flatnonzero(within)[-MOST_TOLD:])
    lowest = np.unique(latest["rank"])[-RESTARTS_TOLD:].min(initial=np.inf)
    return chosen(latest, latest["rank"] >= lowest)
