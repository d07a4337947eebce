"""The listing of simulations says what the keys of the stored fields say."""

import itertools
import random
from collections import Counter
from datetime import datetime, timedelta

import pytest

from cubelake.gateway.listing.summaries import cross_products
from cubelake.model.moments import EPOCH
from tests import gribs
from tests.frontends.conftest import SHAPE
from tests.lake import eventually
from tests.skipping import BRIEF, SkippingCluster

START = datetime(2020, 1, 1)


def spelled_out(products):
    rows = (
        zip(own, row, strict=True) for own in products for row in itertools.product(*own.values())
    )
    return Counter(frozenset(row) for row in rows)


@pytest.mark.parametrize("seed", range(20))
def test_cross_products_hold_each_key_once_and_no_other(seed):
    draw = random.Random(seed)
    keys = [
        {name: str(draw.randrange(4)) for name in "abcd" if draw.random() < 0.9}
        for _ in range(draw.randrange(1, 200))
    ]
    assert spelled_out(cross_products(keys)) == Counter({frozenset(key.items()) for key in keys})


def test_a_simulation_over_streams_and_sites_with_parts_that_expire(make_cluster):
    def field(param, day, expver="0001"):
        date = int(f"{START + timedelta(day):%Y%m%d}")
        keys = {"class": "ea", "type": "an", "expver": expver, "paramId": param, "dataDate": date}
        return gribs.message(keys, grid="global_ll")

    def days(listed):
        return [
            (EPOCH + timedelta(seconds=end) - START).days for end in (listed.first, listed.last)
        ]

    cluster = make_cluster(SkippingCluster, **SHAPE, settings={"silence": 10})
    lake = cluster.connect()
    lake.ingest([field(167, 5), field(151, 5)], expires=BRIEF)
    lake.ingest([*(field(167, day) for day in range(6, 10)), field(165, 7), field(165, 8)])
    lake.ingest([field(167, day) for day in range(3)])  # a backfill, and so a side stream
    lake.ingest(
        [field(167, 10), field(167, 10, "0002"), field(167, 11, "0002")], "orca", None, "mixed"
    )
    cluster.expire_brief_steps()
    eventually(lambda: "msl" not in lake.simulations("expver=0001").simulations[0].params)

    first, second = lake.simulations().simulations
    assert (first.fields, days(first), first.params) == (10, [0, 10], ["10u", "2t"])
    assert (second.fields, days(second), second.keys["expver"]) == (2, [10, 11], "0002")
    held = [(each.site, each.steps, days(each), len(each.streams)) for each in first.sites]
    assert held == [("kestrel", 7, [0, 9], 1), ("orca", 1, [10, 10], 1)]
    [detailed] = lake.simulations(name=first.name).simulations
    assert {each.name: days(each) for each in detailed.parameters} == {"10u": [7, 8], "2t": [0, 10]}
    assert first.fields == len(list(lake.keys(first.keys)))


def analysis(hour, **keys):
    when = START + timedelta(hours=hour)
    dated = {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": 100 * when.hour}
    own = {"class": "ea", "type": "an", "paramId": 167}
    return gribs.message(own | dated | keys, grid="global_ll")


@pytest.fixture(scope="module")
def lake(make_module_cluster):
    return make_module_cluster(nodes=1, copies=1, settings={"silence": 10}).connect()


def in_detail(lake, search):
    [listed] = lake.simulations(search).simulations
    return lake.simulations(name=listed.name).simulations[0]


def test_a_withdrawal_leaves_a_gap_until_the_steps_are_saved_again(lake):
    days = [analysis(24 * day, expver="0012") for day in range(9)]
    lake.ingest(days)
    lake.withdraw({"expver": "0012", "date": "20200104/to/20200106"}, reason="a slip")
    [holding] = in_detail(lake, "expver=0012").sites
    assert holding.gaps == [(holding.first + 2 * 86400, holding.first + 6 * 86400)]
    lake.ingest(days[3:6])
    assert in_detail(lake, "expver=0012").sites[0].gaps == []


def test_a_search_in_ordinary_words_finds_the_variable(lake):
    member = {"expver": "0013", "stream": "enda", "productDefinitionTemplateNumber": 1}
    aloft = [{"typeOfLevel": "isobaricInhPa", "level": z, "paramId": 130} for z in (500, 850)]
    surface = {"typeOfLevel": "heightAboveGround", "level": 2}
    lake.ingest([analysis(0, **member, number=n, **on) for n in (2, 3) for on in [*aloft, surface]])

    def found(search):
        listed = lake.simulations(f"expver 0013 {search}").simulations
        return [[own.found.get(key) for key in ("param", "levelist", "number")] for own in listed]

    assert found("member 3, 850 hPa") == [[["130"], ["850"], ["3"]]]
    assert found("2m temperature") == found("2 metre temperature (2t)")
    assert found("2m temperature") == [[["167"], None, ["2", "3"]]]
    assert found("") == [[None, None, None]]
    assert found("member 4") == found("700 hPa") == []


def test_times_are_spelled_out_for_a_silent_site_only_if_they_hold_every_step(make_cluster):
    cluster = make_cluster(**SHAPE, settings={"silence": 2})
    lake = cluster.connect("kestrel")
    for expver in ("0011", "0012"):
        lake.ingest([analysis(hour, expver=expver) for hour in range(0, 600, 120)])
    forecast = {"class": "od", "type": "fc"}
    lake.ingest([analysis(hour, **forecast, step=step) for hour in (0, 12) for step in (0, 6)])
    lake.simulations()
    lake.ingest(analysis(492, expver="0012"))  # so that no cross product holds its times
    cluster.kill(*cluster.names(site="orca"))
    eventually(lambda: lake.simulations().partial)
    [regular], [irregular] = (in_detail(lake, own).parameters for own in ("0011", "0012"))
    assert regular.times == {"date": "20200101/to/20200121/by/5", "time": "0000", "step": "0"}
    assert regular.periods == ["month", "season", "year"]
    assert irregular.times == {}
    [noon] = in_detail(lake, "class=od time=1200").parameters
    assert noon.times == {"date": "20200101", "time": "1200", "step": "0/6"}
    window = {"expver": "0011", "valid": "2020-01-02/to/2020-01-21T00:00", "match": "exact"}
    request = in_detail(lake, "0011").keys | {"param": "2t", "levtype": "sfc"} | window
    request |= {name: values[0] for name, values in regular.keys[0].items()}
    place = {"type": "Point", "coordinates": [10, 50]}
    [series] = lake.extract(request | regular.times, feature=place).series()
    assert len(series) == 4
    assert lake.extract(request, feature=place, partial=True).partial
