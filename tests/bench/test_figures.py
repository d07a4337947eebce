import math
from collections import Counter

import numpy as np
import pytest

from cubelake.bench.figures import render
from cubelake.bench.figures.phases import Hardware
from cubelake.bench.figures.records import Measurement, Recording, Usage, merge_runs
from cubelake.bench.figures.summary import summarise
from cubelake.bench.workload.places import Atlas
from cubelake.bench.workload.schedule import Traffic, draw_arrivals
from cubelake.errors import BadRequest, TooLarge


@pytest.fixture(scope="module")
def atlas():
    rng = np.random.default_rng(0)
    return Atlas(np.degrees(np.arcsin(rng.uniform(-1, 1, 12288))), rng.uniform(0, 360, 12288))


def run_of(records, rate=50_000, cpu=None):
    return Recording(rate, 1000.0, 20, 0, 80_000, records, Usage(cpu or {}))


def points(waits, outcome="ok", due=1001.0):
    return [Measurement("point", due, 0, wait, outcome) for wait in waits]


def test_arrivals_are_poisson_in_the_design_s_shares(atlas):
    arrivals = draw_arrivals(Traffic(rate=180_000, seconds=60, seed=1), atlas, archives=2)
    assert len(arrivals) == pytest.approx(3000, rel=0.05)
    gaps = np.diff([arrival.due for arrival in arrivals])
    assert gaps.min() >= 0
    assert gaps.std() == pytest.approx(gaps.mean(), rel=0.1)
    sizes = Counter(len(arrival.place.cells) for arrival in arrivals)
    assert sizes == {
        1: pytest.approx(2700, rel=0.05),
        125: pytest.approx(270, rel=0.2),
        1000: pytest.approx(30, rel=0.5),
    }
    assert len({arrival.identity for arrival in arrivals}) > 1400
    assert {arrival.archive for arrival in arrivals} == {0, 1}


def test_generators_share_their_cities_and_no_other_point(atlas):
    def asked(generator):
        traffic = Traffic(240_000, 60, 1, {"point": 1}, generator=generator, generators=2)
        return Counter(
            tuple(a.place.feature["points"][0]) for a in draw_arrivals(traffic, atlas, 1)
        )

    first, second = asked(0), asked(1)
    assert first == asked(0)
    assert first.total() == pytest.approx(2000, rel=0.1)
    assert first.most_common(1)[0][0] == second.most_common(1)[0][0]
    both = first + second
    assert both.most_common(1)[0][1] == pytest.approx(2000 / 7.49, rel=0.2)  # Zipf over 1,000
    assert 0.5 < Counter(both.values())[1] / both.total() < 0.62


def test_unreasonable_traffic_is_refused(atlas):
    with pytest.raises(TooLarge):
        draw_arrivals(Traffic(1e9, 3600, 0), atlas, 1)
    for shares in ({"pont": 1}, {"point": 0}, {"point": 2, "full": -1}):
        with pytest.raises(BadRequest, match="shares"):
            draw_arrivals(Traffic(1000, 1, 0, shares), atlas, 1)


def test_a_quick_refusal_counts_as_the_longest_wait():
    one_in_a_hundred = summarise(run_of(points([0.1] * 99) + points([0.001], "refused")))
    assert (one_in_a_hundred.waits["point"].p99, one_in_a_hundred.within_table) == (0.1, True)
    two = summarise(run_of(points([0.1] * 98) + points([0.001] * 2, "refused")))
    assert (two.waits["point"].p99, two.within_table) == (math.inf, False)
    assert "2 refused" in "\n".join(render.summary(two))


def test_the_table_s_column_follows_the_rate():
    assert not summarise(run_of(points([0.2]), rate=50_000)).within_table
    assert summarise(run_of(points([0.2]), rate=500_000)).within_table
    assert not summarise(run_of([])).within_table


def test_generators_merge_before_percentiles_are_taken(tmp_path):
    run_of(points([0.1] * 95), cpu={"client": 1, "node": 10}).save(tmp_path / "a")
    run_of(points([0.9] * 5, due=1012.0), cpu={"client": 2, "node": 10}).save(tmp_path / "b")
    summary = summarise(merge_runs([tmp_path / "a", tmp_path / "b"]), window=10)
    assert (summary.waits["point"].p50, summary.waits["point"].p99) == (0.1, 0.9)
    assert [(w.start, w.waits["point"].p99) for w in summary.windows] == [(0, 0.1), (10, 0.9)]
    assert summary.cpu_per_request == {"client": 0.03, "node": 0.1}
    run_of([], rate=1).save(tmp_path / "c")
    with pytest.raises(BadRequest, match="not of one run"):
        merge_runs([tmp_path / "a", tmp_path / "c"])


def timed(kind="point", machine="orca-node-1", **more):
    """A request of 100 ms, with `more` seconds in some phases and in those that hold them."""
    phases = {"total": 0.09, "sites": 0.08, "site.reading": 0.01, "site.machines.last": 0.01}
    phases |= {"site.most.computing": 0.001, "site.most.disk": 0.003}
    for phase, seconds in more.items():
        phases[phase] = phases.get(phase, 0) + seconds
    extra = max(more.values(), default=0)
    phases["total"] += extra
    facts = {"answer_bytes": 1_000_000, "timings": phases, "last_machine": machine}
    return Measurement(kind, 1001.0, 0, 0.1 + extra, "ok", **facts)


def test_the_table_gives_the_limit_and_why_the_last_were_last():
    helped = {"sites": 2, "site.reading": 2, "site.machines.last": 2, "site.last.helpers": 2}
    records = [timed() for _ in range(297)] + points([9], "refused")
    records += [timed(machine="orca-node-7", **helped) for _ in range(2)] + [timed(admission=5)]
    figures = summarise(run_of(records), hardware=Hardware(0.06, 0.001, link_rate=250))
    point = figures.breakdowns["point"]
    assert point.limit == pytest.approx(0.06 + 0.002 + 0.004 + 0.004)
    assert (point.typical["wait"], point.typical["client"]) == pytest.approx((0.1, 0.01))
    assert point.slowest["wait"] == pytest.approx(3.1)
    assert point.causes == {
        "waiting for others: the last machine's helpers": 2,
        "waiting for others: the entry's queue": 1,
    }
    lines = [" ".join(line.split()) for line in render.summary(figures)]
    assert {"The limit 70.0 70.0", "The wait 100.0 3,100.0"} <= set(lines)
    assert "orca-node-7 was last in 2" in lines
