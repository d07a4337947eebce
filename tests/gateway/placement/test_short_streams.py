"""Plans over many short streams, as a backfill in reverse leaves, beside a dictionary."""

import random

import pytest

from cubelake.catalog import records
from tests.catalog.test_against_a_model import DAY, Site, date


@pytest.mark.parametrize("seed", range(12))
def test_plans_follow_the_model(seed):
    dice, site = random.Random(seed), Site()
    site.roll()
    held, expiry = {}, {}
    for number in range(40):
        gaps = dice.choice([[0], [0, 1], [0, 2, 4], [0, 1, 2, 3], [0, 1, 5]])
        sparse = dice.random() < 0.3
        steps = [
            ((800 - 8 * number + n) * DAY // 2, [0] if sparse and n % 2 else [0, 1]) for n in gaps
        ]
        for some in (steps[:1], steps[1:2], steps[2:]):
            if some:
                expires = dice.choice([5, 10, 10, 10, 10, 10])
                added = site.commit(some, expires, stream=f"side{number}")
                held |= added
                expiry |= dict.fromkeys(added, expires)
            if dice.random() < 0.2:
                site.roll()
    site.apply(records.Expire(5))
    for by, times in ((1, [0, 12]), (1, [12]), (3, [0, 12])):
        days = range(dice.randrange(230, 300), dice.randrange(350, 420), by)
        asked = {day * DAY + hour * 3600 for day in days for hour in times}
        dates = f"{date(days[0] * DAY)}/to/{date(days[-1] * DAY)}/by/{by}"
        assert site.plan({"date": dates, "time": times}) == (
            {key: address for key, address in held.items() if key[1] in asked and expiry[key] > 5},
            {key for key in held if key[1] in asked and expiry[key] == 5},
        )
