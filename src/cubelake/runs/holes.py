"""Facts that a copy of a record lacks, though it has seen later ones of the same site.

A site that goes back to a backup loses its own latest facts. If it states another before it has
heard from the sites that have them, `seen` passes over them, and no news would ever bring them.
"""

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from cubelake.runs import attempts
from cubelake.runs.attempts import claims_in
from cubelake.runs.record import RunRecord, Versions, given_between
from cubelake.runs.scopes import scopes_of

Stamps = NDArray[np.float64]


def stamps_of(record: RunRecord) -> Stamps:
    """Each claim has the stamp that it was born with, however it has been lengthened since."""
    ordered = [order.stamp for own in record.orders.values() for order in own]
    return np.append(claims_in(record.claims)["born"], ordered).astype("<f8")


def passed_over(record: RunRecord, seen: Versions, held: Stamps) -> RunRecord:
    """Returns the facts that a copy has `seen`, but does not hold, as news."""
    if stamps_of(record).tobytes() == held.tobytes():  # A starting gateway asks this of every run.
        return RunRecord(record.run)
    claims, rows, reached = claims_in(record.claims), [], {}
    known = set(held.tolist())
    orders = {
        site: lacking
        for site, own in given_between(record.orders, {}, seen).items()
        if (lacking := tuple(one for one in own if one.stamp not in known))
    }
    for site, last in seen.items():
        is_due = (claims["site"] == attempts.code_of(site)) & (claims["stamp"] <= last)
        rows.append(attempts.chosen(claims, is_due & ~np.isin(claims["born"], held)))
        if stamps := [*rows[-1]["stamp"].tolist(), *(one.stamp for one in orders.get(site, ()))]:
            reached[site] = max(stamps)
    new = attempts.merged(claims[:0], attempts.joined(rows))
    scopes = scopes_of(new, record.scopes)
    return RunRecord(record.run, claims=new.tobytes(), seen=reached, orders=orders, scopes=scopes)


def lacking(record: RunRecord, news: RunRecord) -> RunRecord:
    """Returns the facts of the news that the record has passed over. A spent claim is none."""
    held, claims = [stamps_of(record)], claims_in(news.claims)
    for site, spent in record.spent.items():
        own = attempts.chosen(claims, claims["site"] == attempts.code_of(site))
        held.append(own["born"][spent.covers(own)])
    return passed_over(news, record.seen, np.concatenate(held))


def as_before(record: RunRecord, news: RunRecord) -> RunRecord:
    """Returns the record as one that has not seen the news, if that is all from a hole."""
    if not news.seen or record.lacks(news.seen):
        return record
    if lacking(record, news) != news:
        return record
    return replace(record, seen=record.seen | dict.fromkeys(news.seen, 0.0))
