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
