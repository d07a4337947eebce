"""Sites' copies of a record agree, in whatever order and pieces they hear from each other."""

import functools
import itertools
import random

import numpy as np
import pytest

from cubelake.model.moments import DAY, Moments
from cubelake.runs import attempts
from cubelake.runs.attempts import claims_in
from cubelake.runs.orders import Order
from cubelake.runs.record import (
    FieldSelection,
    RunName,
    RunRecord,
    Withdrawal,
    in_turns,
    merge,
    news_since,
    stamped,
)

RUN, SITES, MEMBERS, DAYS = RunName("run"), ("kestrel", "orca", "lynx"), (1, 2), 20


def days(*numbers):
    return Moments.of((number * DAY, 0) for number in numbers)


def stating(record, facts, site, now):
    return merge(record, stamped(record, facts, site, now, urgent=bool(facts.withdrawals)))


def any_facts(dice, record, site, now, ranks):
    """Also raises `ranks`, which is the plain model: a rank for each member and day."""
    kind, member, first = dice.choice("sssowp"), dice.choice(MEMBERS), dice.randrange(DAYS)
    if kind == "w":
        fields = (FieldSelection("run", ((first, first),), None),)
        return RunRecord(RUN, withdrawals={site: (Withdrawal("withdrawn", site, "", fields),)})
    if kind == "p":
        names = frozenset([f"name{first}"])
        return RunRecord(
            RUN, frozenset([site]), names, reserved=first % 2 == 0, agreed=first % 5 == 0
        )
    known = claims_in(record.claims)
    if kind == "o":
        number, taken = attempts.highest_of_run(known, None).number + 1, range(first, DAYS)
        attempt = attempts.numbered(known, None, number)
        claims = attempts.claim_range(attempt, member, first * DAY, DAYS * DAY, 7)
    else:
        attempt = attempts.numbered(known, None, dice.randint(1, 3))
        taken = sorted(dice.sample(range(DAYS), dice.choice([1, 1, 4])))
        claims = attempts.claim_steps(attempt, member, days(*taken))
    ranks[member][taken] = np.maximum(ranks[member][taken], attempt.rank)
    return RunRecord(RUN, claims=claims.tobytes())


def history(seed):
    """Three sites with wrong clocks state facts, and now and then hear a few of each other's."""
    dice, copies = random.Random(seed), dict.fromkeys(SITES, RunRecord(RUN))
    ranks = {member: np.zeros(DAYS, complex) for member in MEMBERS}
    for tick in range(40):
        site, other = dice.sample(SITES, 2)
        if dice.random() < 0.3:
            news = news_since(copies[other], copies[site].seen, dice.choice([1, 3, None]))
            copies[site] = merge(copies[site], news)
        else:
            now = 100.0 + tick // 4 + 5 * SITES.index(site)
            facts = any_facts(dice, copies[site], site, now, ranks)
            copies[site] = stating(copies[site], facts, site, now)
    return list(copies.values()), ranks


@pytest.mark.parametrize("seed", range(40))
def test_the_merge_is_commutative_associative_and_idempotent(seed):
    copies, ranks = history(seed)
    whole = functools.reduce(merge, copies)
    for one, two, three in itertools.permutations(copies):
        assert merge(one, two) == merge(two, one)
        assert merge(merge(one, two), three) == merge(one, merge(two, three)) == whole
        assert merge(one, one) == one and merge(whole, one) == whole
    times = days(*range(DAYS)).sortable()
    for member in MEMBERS:
        assert (attempts.ranks_at(claims_in(whole.claims), member, times) == ranks[member]).all()


@pytest.mark.parametrize("seed", range(20))
def test_news_in_small_pieces_adds_up_to_the_whole(seed):
    copies, _ = history(seed)
    whole, copy = functools.reduce(merge, copies), copies[0]
    while copy != whole:
        before, copy = copy, merge(copy, news_since(whole, copy.seen, 2))
        assert copy != before


def test_evenly_spaced_steps_make_one_claim_which_leaves_the_steps_between_alone():
    record, second = RunRecord(RUN), attempts.Attempt(2, 2)
    for day in range(0, 100, 2):
        facts = RunRecord(RUN, claims=attempts.claim_steps(second, 1, days(day)).tobytes())
        record = stating(record, facts, "orca", day)
    assert len(claims := claims_in(record.claims)) == 1
    assert attempts.ranks_at(claims, 1, days(0, 1, 98, 100).sortable()).tolist() == [2, 0, 2, 0]


def test_no_piece_has_an_uploads_claims_without_its_order():
    attempt = attempts.Attempt(2, 2)
    claims = attempts.joined([attempts.claim_steps(attempt, one, days(1)) for one in MEMBERS])
    order = Order("superseded", (), attempt=(2.0, 0.0))
    upload = RunRecord(RUN, claims=claims.tobytes(), orders={"orca": (order,)})
    record = stating(RunRecord(RUN), upload, "orca", 1e9)
    record = stating(record, RunRecord(RUN, orders={"orca": (order,)}), "orca", 1e9 + 1)
    for piece in news_since(record, {}, 1), next(in_turns(record, {})):
        assert len(claims_in(piece.claims)) == 2 and len(piece.orders["orca"]) == 1
