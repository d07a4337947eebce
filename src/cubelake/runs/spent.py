"""A claim goes once every site has heard of it, and none remembers a stream of its times.

It can then hide nothing more. A restart may be for times that are still to come, so it stays until
the whole run is forgotten. One claim always keeps the run's highest attempt.
"""

from typing import NamedTuple

import numpy as np

from cubelake.model.arrays import Flags
from cubelake.model.moments import Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import Claims, claims_in
from cubelake.runs.record import RunRecord, Spent, Versions

_NO_MEMBER, _NO_TIME = 1, (1, 0)  # of the claim that keeps the highest attempt


class Remembered(NamedTuple):
    """What one site still knows of a run."""

    seen: Versions
    spans: list[tuple[int, int]]  # the first and last base times of each stream, expired or not
    has_forgotten: bool  # any stream


def own_claims(record: RunRecord, site: str) -> Claims:
    claims = claims_in(record.claims)
    return attempts.chosen(claims, claims["site"] == attempts.code_of(site))


def are_spent(claims: Claims, site: str, sites: list[Remembered]) -> Flags:
    """Judges the claims that `site` made, by what these sites remember."""
    heard = min(one.seen.get(site, 0.0) for one in sites)
    spent = (claims["stamp"] <= heard) & (claims["member"] != _NO_MEMBER)
    if spans := sorted(span for one in sites for span in one.spans):
        firsts, lasts = np.array(spans).T
        reach = np.append(-np.inf, np.maximum.accumulate(lasts))
        spent &= reach[firsts.searchsorted(claims["last"].real, "right")] < claims["first"].real
        spent &= ~attempts.is_open_ended(claims)
    return spent


def giving_up(record: RunRecord, site: str, sites: list[Remembered]) -> RunRecord | None:
    """Returns the facts by which a site drops its spent claims. `sites` must be all the lake's."""
    own = own_claims(record, site)
    spent = are_spent(own, site, sites)
    if not (spent.any() and any(one.has_forgotten for one in sites)):
        return None
    stay = ~spent & (own["member"] != _NO_MEMBER)
    edges = np.flatnonzero(np.diff(stay, prepend=False, append=False))
    kept = zip(own["born"][edges[::2]].tolist(), own["born"][edges[1::2] - 1].tolist(), strict=True)
    highest = attempts.highest_of_run(claims_in(record.claims), None)
    claim = attempts.claim_steps(highest, _NO_MEMBER, Moments.of([_NO_TIME]), attempts.CONTINUES)
    given_up = {site: Spent(record.seen[site], tuple(kept))}
    return RunRecord(record.run, claims=claim.tobytes(), spent=given_up)
