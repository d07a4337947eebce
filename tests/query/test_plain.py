"""The quick check says yes only where the full hearing finds nothing to report or leave out."""

from collections import Counter
from itertools import product
from random import Random

import pytest

from cubelake.errors import BadRequest
from cubelake.query.completeness import verdict
from tests.query.lake import Lake, every, variable

DAYS = every("2020-01-01", 6)
STORED = {"model": ["a", "b"], "param": ["130", "228"], "levelist": ["500", "850"]}
ODD_KEYS = [
    *({"param": "228228"}, {"levelist": "500.0"}, {"levelist": "700"}, {"model": "A"}),
    *({"gridspec": "h8"}, {"timespan": "6h"}, {"number": "1"}, {"level": "500"}),
]
ODD_ASKS = [
    *({name: how} for name in (*STORED, "gridspec", "timespan", "number") for how in ("all", None)),
    *({"param": "t/tp"}, {"param": "tp/228"}, {"model": "a/b/c"}, {"gridspec": "h8/h64"}),
    *({"levelist": "500/to/850"}, {"levelist": "500/600/to/700"}, {"gridspec": "h64"}),
    *({"date": "all"}, {"date": "20200101/to/20200107"}, {"time": None}, {"timespan": "6h"}),
]


def random_case(random):
    """A lake and a request that fit each other, but for a few oddities."""
    stored = {name: own[: random.randint(1, 2)] for name, own in STORED.items()}
    cuts = random.choice([[DAYS], [DAYS[:3], DAYS[3:]]])
    holdings = [
        [dict(zip(stored, values, strict=True)), days, []]
        for values in product(*stored.values())
        for days in cuts
    ]
    for _ in range(random.randint(0, 2)):
        key, days, _ = holding = random.choice(holdings)
        odd = key | random.choice(ODD_KEYS)
        fewer = {name: value for name, value in key.items() if name != "levelist"}
        changes = [odd, days, []], [fewer, days, []], [key, days[1:], days[:1]], [key, [], []]
        if random.random() < 0.5:
            holding[:] = random.choice(changes)
        else:
            holdings.append(random.choice(changes))
    lake = Lake()
    for key, live, expired in holdings:
        axes = "date" if random.random() < 0.02 else "date time"
        lake.add(variable(axes, **key), live, expired, random.choice(["kestrel", "orca"]))
    raw = stored | {"date": "20200101/to/20200106", "time": "0"}
    for odd in random.sample(ODD_ASKS, random.randint(0, 2)):
        raw |= odd
    return lake, {name: value for name, value in raw.items() if value}


@pytest.mark.parametrize("seed", range(4))
def test_the_quick_check_agrees_with_the_full_hearing(seed, monkeypatch):
    quick, said, outcomes = verdict.is_plainly_whole, [], Counter()
    monkeypatch.setattr(verdict, "is_plainly_whole", lambda *facts: said.append(quick(*facts)))
    random = Random(seed)
    for _ in range(500):
        lake, raw = random_case(random)
        said.clear()
        try:
            whole = lake.ask(raw)[1] == verdict.Verdict([], [], [])
        except BadRequest:
            whole = False
        assert whole or not any(said), raw
        outcomes[whole, any(said)] += 1
    assert outcomes[False, False] > 100
    assert outcomes[True, True] > 2 * outcomes[True, False]
