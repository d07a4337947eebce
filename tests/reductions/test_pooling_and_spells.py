"""Statistics that must not pass over a model, or over a step that was not asked for."""

import pytest

import cubelake
from tests.reductions.test_meanings import POINT, field


@pytest.fixture(scope="module")
def lake(shared_cluster):
    return shared_cluster.connect()


@pytest.mark.parametrize("over", ["model", "realization"])
def test_two_codings_of_a_parameter_are_not_pooled(lake, over):
    for member, param, edition in (1, 164, 1), (2, 228164, 2):
        cloud = field(0, {"paramId": param}, 1, edition=edition)
        lake.ingest(cloud, stream=f"cloud-{over}", set={"case": f"cloud-{over}", over: member})
    request = {"case": f"cloud-{over}", "param": "tcc", over: "all", "feature": POINT}
    with pytest.raises(cubelake.BadRequest, match=r"228164 \(%\).*cannot be pooled"):
        lake.extract(request, partial=True, reduce={over: "mean"})


def test_a_mean_that_lacks_one_of_the_answers_models_is_not_whole(lake):
    for model, param in ("a", 167), ("a", 168), ("b", 167):
        keys = {"case": "fewer", "model": model}
        lake.ingest(field(0, {"paramId": param}, 1), stream="fewer", set=keys)
    request = {"case": "fewer", "param": "all", "model": "all", "feature": POINT}
    result = lake.extract(request, partial=True, reduce="model-mean")
    whole = {series.key["param"]: series.whole.item() for series in result.series()}
    assert result.partial and whole == {"167": True, "168": False}


@pytest.mark.parametrize(
    ("dates", "times", "longest"),
    [
        ("20200101/to/20200115", "all", 30),
        ("20200101/to/20200115", 12, 15),
        ("20200101/20200108/20200115", 12, 1),
        ("20200101/to/20200115/by/2", 0, 1),
        ("20200101/20200102/20200108", "all", 4),
    ],
)
def test_a_day_that_was_not_asked_for_ends_a_spell(lake, dates, times, longest):
    hot = [field(hour, {}, 305) for hour in range(0, 15 * 24, 12)]
    lake.ingest(hot, stream="hot", set={"case": "hot"})
    request = {"case": "hot", "date": dates, "time": times, "feature": POINT}
    spell = {"time": "spell", "above": 300, "period": "all"}
    assert lake.extract(request, reduce=spell).series()[0].values.item() == longest


def test_a_step_that_was_not_asked_for_ends_a_spell(lake):
    warm = [field(0, {"step": step}, 305) for step in range(0, 49, 6)]
    lake.ingest(warm, stream="warm", set={"case": "warm"})
    spell = {"time": "spell", "above": 300, "period": "all"}
    for steps, longest in ("all", 9), ("0/24/48", 1):
        result = lake.extract({"case": "warm", "step": steps}, True, feature=POINT, reduce=spell)
        assert result.series()[0].values.item() == longest


def test_a_spell_goes_on_where_the_steps_of_one_of_several_forecasts_widen(lake):
    steps = [*range(0, 24, 3), *range(24, 73, 6)]
    warm = [field(start, {"step": step}, 305) for start in (0, 48, 96) for step in steps]
    lake.ingest(warm, set={"case": "widening"})
    request = {"case": "widening", "date": "20200101/20200105", "step": "all", "feature": POINT}
    result = lake.extract(request, reduce={"time": "spell", "above": 300, "period": "all"})
    assert result.series()[0].values.item() == len(steps)
