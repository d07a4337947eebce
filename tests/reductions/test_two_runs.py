"""Statistics and joins of two experiments, which must not be mixed up with each other."""

import pytest

import cubelake
from tests.client.test_grid_file_versions import outcome
from tests.reductions.test_meanings import POINT, by_day, field

JOINED = {"expver": "1/2", "join": "expver", "feature": POINT}


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(sites=("kestrel",), nodes=1, copies=1).connect()


@pytest.mark.parametrize("is_running", [False, True])
def test_a_join_takes_no_shorter_totals_where_the_first_run_has_longer_ones(lake, is_running):
    case = {"case": f"spans{is_running:d}"}
    for expver, every, an_hour in (("0001", 6, 1), ("0002", 3, 2)):
        keys = {"expver": expver, "paramId": 228228, "stepType": "accum"}
        spans = [(0 if is_running else at - every, at) for at in range(every, 49, every)]
        fields = [field(0, keys | {"stepRange": f"{a}-{b}"}, an_hour * (b - a)) for a, b in spans]
        lake.ingest(fields, set=case)
    request = JOINED | case | {"step": "all"}
    assert outcome(lambda: by_day(lake, request, "daily-total")) == {1: 24, 2: 24}


def test_a_join_of_runs_that_start_apart_gives_each_valid_time_once(lake):
    for expver, start in (("0001", 0), ("0002", 24)):
        fields = [field(start, {"expver": expver, "step": at}, 1) for at in (0, 24, 48)]
        lake.ingest(fields, set={"case": "starts"})
    request = JOINED | {"case": "starts"}
    for times in {"valid": "20200101/to/20200104"}, {"date": "all", "step": "all"}:
        with pytest.raises(cubelake.BadRequest, match=r"2020-01-02.* twice"):
            lake.extract(request | times, partial=True)
    [series] = lake.extract(request | {"date": "all", "step": 24}).series()
    assert len(set(series.times.tolist())) == len(series) == 2


def test_archives_of_overlapping_forecasts_can_be_joined(lake):
    for expver, start in (("0001", 0), ("0001", 24), ("0002", 48)):
        fields = [field(start, {"expver": expver, "step": at}, 1) for at in (0, 24, 48)]
        lake.ingest(fields, set={"case": "archives"})
    assert len(lake.extract(JOINED | {"case": "archives", "date": "all", "step": "all"})) == 9


def test_a_join_of_all_models_lists_the_run_that_one_lacks(lake):
    for model, expver, start in (("a", "0001", 0), ("a", "0002", 24), ("b", "0001", 0)):
        lake.ingest(field(start, {"expver": expver}, 1), set={"case": "lacks", "model": model})
    result = lake.extract(JOINED | {"case": "lacks", "model": "all", "date": "all"}, partial=True)
    assert [(own.key["model"], own.key["expver"]) for own in result.missing] == [("b", "0002")]


def test_a_wind_speed_is_not_made_of_two_runs_components(lake):
    for expver, param in (("0001", 165), ("0002", 165), ("0002", 166)):
        keys = {"expver": expver, "paramId": param}
        lake.ingest(field(0, keys, 3), set={"case": "wind"})
    request = JOINED | {"case": "wind", "param": "10u/10v"}
    result = lake.extract(request, partial=True, reduce="wind-speed")
    assert result.partial and "components" in result.missing[0].note
    assert not lake.extract(request | {"expver": "2/1"}, reduce="wind-speed").partial
    assert lake.extract(request, partial=True, reduce="wind-speed/overall-mean").partial
    with pytest.raises(cubelake.BadRequest, match="must be the first stage"):
        lake.extract(request, partial=True, reduce="overall-mean/wind-speed")


@pytest.mark.parametrize(
    ("expvers", "join", "means"),
    [("1122", None, [1.5, 3.5]), ("1122", "expver", [2.5]), ("1234", None, [2.5])],
)
def test_two_ensembles_are_pooled_only_by_a_join(lake, expvers, join, means):
    keys = {"productDefinitionTemplateNumber": 1, "type": "pf", "stream": "enfo"}
    for number, expver in enumerate(expvers, 1):
        member = field(0, keys | {"expver": f"000{expver}", "number": number}, number)
        lake.ingest(member, set={"case": f"e{expvers}"})
    request = {"case": f"e{expvers}", "expver": "/".join(sorted(set(expvers))), "number": "all"}
    result = lake.extract(request, feature=POINT, join=join, reduce="ensemble-mean")
    assert [series.values.item() for series in result.series()] == means
