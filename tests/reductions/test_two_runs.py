"""Statistics and joins of two experiments, which must not be mixed up with each other."""

import pytest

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a join compares dates and steps")
def test_a_join_of_runs_that_start_apart_gives_each_valid_time_once(lake):
    for expver, start in (("0001", 0), ("0002", 24)):
        fields = [field(start, {"expver": expver, "step": at}, 1) for at in (0, 24, 48)]
        lake.ingest(fields, set={"case": "starts"})
    [series] = lake.extract(JOINED | {"case": "starts", "valid": "20200101/to/20200104"}).series()
    assert len(set(series.times.tolist())) == len(series)


def test_a_wind_speed_is_not_made_of_two_runs_components(lake):
    for expver, param in (("0001", 165), ("0002", 165), ("0002", 166)):
        keys = {"expver": expver, "paramId": param}
        lake.ingest(field(0, keys, 3), set={"case": "wind"})
    request = JOINED | {"case": "wind", "param": "10u/10v"}
    result = lake.extract(request, partial=True, reduce="wind-speed")
    assert result.partial and "components" in result.missing[0].note
    assert not lake.extract(request | {"expver": "2/1"}, reduce="wind-speed").partial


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
