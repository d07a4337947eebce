"""The short ways for evenly spaced series, against the long ways that list every time."""

from datetime import timedelta
from random import Random

from cubelake.errors import BadRequest
from cubelake.model.moments import EPOCH, Beat, Moments
from cubelake.query import parse_request
from cubelake.query.completeness import proof, verdict
from tests.query.lake import Lake, every, variable

START, STEPS, CASES = "2020-02-25", 16, 1500


def _draw_series(random):
    hours, lead = random.choice([24, 24, 12, 6, 48, 5]), random.choice([0, 0, 0, 6 * 3600])
    start = f"{START}T{random.choice([0, 0, 6]):02}"
    axes = "date time step" if lead or random.random() < 0.3 else "date time"
    return axes, [(base, lead) for base, _ in every(start, STEPS, hours=hours)]


def _draw_times(random, steps):
    """They mostly end at the series' ends, or one step beyond."""
    stride, lead = steps[1][0] - steps[0][0], steps[0][1]
    first = steps[0][0] + stride * random.choice([0, 0, 1, 3, -1])
    last = steps[-1][0] - stride * random.choice([0, 0, 1, 3, -1])
    a, b = (EPOCH + timedelta(seconds=end) for end in (first, last))
    c, d = ((end + timedelta(seconds=random.choice([0, lead]))).isoformat() for end in (a, b))
    dates = f"{a:%Y%m%d}/to/{b:%Y%m%d}"
    raw = random.choice(
        [{"date": own} for own in (dates, dates, f"{dates}/by/1", f"{dates}/by/2", "all")]
        + [{"valid": own} for own in (f"{c}/to/{d}", f"{c}/to/..", f"../to/{d}", f"{c}/{d}")]
        + [{}, {"year": "2020"}, {"date": dates, "valid": f"{c}/to/.."}]
    )
    times = [None, None, "all", "all", "0000", "0600", "0/12", "0/6/12/18", "0/to/18", "0/3"]
    others = {"time": random.choice(times), "step": random.choice([None] * 4 + ["all", "0", "6"])}
    return raw | {name: value for name, value in others.items() if value}


def _draw_lake(random, axes, steps):
    lake, cut = Lake(), random.choice([1, 8, 15])
    for param in ("167", "130"):
        own = steps[random.choice([0, 0, 0, 1]) : STEPS - random.choice([0, 0, 0, 1])]
        parts = {"kestrel": own[:cut], "orca": own[cut + random.choice([0] * 6 + [1, -1]) :]}
        for site, part in parts.items():
            gone = random.choice([0] * 9 + [1])
            if part:
                lake.add(variable(axes, param=param), part[gone:], part[:gone], site=site)
    return lake.declare("every=3h") if random.random() < 0.05 else lake


def _outcome(lake, raw):
    try:
        keys, judged = lake.ask(raw)
    except BadRequest as error:
        return str(error)
    return keys, judged.missing, judged.omitted, judged.hints


def test_a_series_that_is_proved_unbroken_gets_the_verdict_of_the_long_way(monkeypatch):
    random, proofs = Random(1), []

    def noting(*facts):
        proofs.append(proof.is_unbroken(*facts))
        return proofs[-1]

    for _ in range(CASES):
        axes, steps = _draw_series(random)
        lake, raw = _draw_lake(random, axes, steps), {"param": "2t"} | _draw_times(random, steps)
        monkeypatch.setattr(verdict, "is_unbroken", noting)
        short = _outcome(lake, raw)
        if proofs[-1:] == [True]:
            monkeypatch.setattr(verdict, "is_unbroken", lambda *_: False)
            assert short == _outcome(lake, raw), raw
    assert sum(proofs) > CASES / 20


def test_a_request_takes_all_of_a_beat_only_if_its_mask_does():
    random, taken = Random(2), 0
    for _ in range(CASES):
        axes, steps = _draw_series(random)
        request = parse_request(_draw_times(random, steps))
        beat = Beat(steps[0][0], steps[-1][0], steps[1][0] - steps[0][0], steps[0][1])
        assert beat.pack() == Moments.of(steps).pack()
        timing = request.timing(variable(axes, **random.choice([{}, {}, {"hdate": "20000101"}])))
        if request.takes_all(timing, beat):
            taken += 1
            assert request.mask(timing, Moments.of(steps)) is None
    assert taken > CASES / 20
