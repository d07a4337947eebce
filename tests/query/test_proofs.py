"""A proof from one lake and request gives the judge's verdict on any other of its shape."""

from collections import Counter, defaultdict
from random import Random

from cubelake.errors import BadRequest
from cubelake.gateway.coordinator.judging import selection_key
from cubelake.query import judge, parse_request
from cubelake.query.completeness.proof import shape_of
from tests.query.lake import Lake, every, variable

KEYS = ["param=167, model=a/b, number=1/2", "param=167, model=a, number=all"]
TIMES = ["date={}/to/{}", "date={}/to/{}/by/1, time=0", "valid={}/to/..", "date=all, time=all"]
SCHEDULES = ["every=1d", "every=12h", "every=1d, number=1/2/3"]


def draw_lake(dice):
    """Runs that move from one site to another. Most lack nothing."""

    def mostly(usual, *others):
        return dice.choice(others) if dice.random() < 0.1 else usual

    lake, steps = Lake(), every("2020-01-01", dice.choice([9, 10]), hours=mostly(24, 12, 48))
    cut, slip = dice.choice([4, 6]), mostly(0, 1, -1)
    odd, oddity = dice.choice("ab"), mostly(slice(None), slice(-1), slice(None, None, 2))
    keys = mostly({"number": 2}, {"number": 1, "origin": "x"})
    declared, has_hole = mostly(None, *SCHEDULES), mostly(False, True)
    parts = [("kestrel", steps[:cut]), ("orca", steps[cut + slip :])]
    parts += [("lynx", steps[: mostly(cut, 3)])] * dice.randrange(2)  # a copy
    for model, number in ("a", 1), ("a", 2), ("b", 1), ("b", 2):
        for site, part in parts:
            if (model, number) != (odd, 2):
                lake.add(variable(model=model, number=number), part, site=site)
                continue
            lake.add(variable(model=model, **keys), part[oddity], site=site, schedule=declared)
            if has_hole:  # which its schedule does not show
                own, live, *rest = lake.sites[site].held.pop()
                lake.sites[site].held.append((own, live[live.base != steps[2][0]], *rest))
    lake.add(variable(model=odd, number=1, param=130), every("2020-01-01", mostly(3, 14)))
    return lake.declare(text) if (text := mostly(None, *SCHEDULES)) else lake


def test_a_proof_holds_only_where_the_judge_finds_all_there():
    dice, proofs, outcomes = Random(1), defaultdict(list), Counter()
    for _ in range(700):
        lake, days = draw_lake(dice), (dice.choice([1, 2, 3]), dice.choice([8, 8, 9, 10]))
        times = dice.choice(TIMES).format(*(20200100 + day for day in days))
        request = parse_request(f"{dice.choice(KEYS)}, {times}")
        results = [site.site_result(request) for site in lake.sites.values()]
        try:
            verdict = judge(request, results, {})
            expected = None if verdict.missing else verdict.inferred
        except BadRequest:
            verdict = expected = None
        known, shape = proofs[selection_key(request, ())], shape_of(results)
        if proof := next((proof for proof in known if proof.shape == shape), None):
            found = proof.check(request, results)
            assert found in (None, expected), times
            if found is not None:
                assert proof.omitted == verdict.omitted
                assert repr(proof.duplicates(results)) == repr(verdict.duplicates)
            outcomes[found is not None, expected is not None] += 1
        elif verdict and verdict.proof:
            known.append(verdict.proof)
    assert outcomes[False, False] > 50 and outcomes[True, True] > 200


def test_a_series_that_gives_way_to_another_spelling_leaves_no_proof():
    days = every("2020-01-01", 3)
    lake = Lake().add(variable(), days).add(variable(timespan="24h"), days)
    keys, verdict = lake.ask("param=167, gridspec=h64, date=all, time=0")
    assert (len(keys), verdict.missing, verdict.proof) == (3, [], None)
