"""A stored field whose reference value is no number keeps its bytes, and gives no values."""

import itertools

import pytest

from cubelake import grib
from cubelake.catalog.state import rescued
from cubelake.errors import BadGrib
from cubelake.gateway.ingest.upload import prepare
from cubelake.node.table import digest
from tests.compatibility.store_bad_references import ARCHIVE, BAD, DAYS, PACKINGS, message
from tests.compatibility.test_rereading import is_done
from tests.compatibility.test_stored_clusters import GLOBE, unpacked
from tests.lake import eventually

CASES = {f"{state}_{own}": own for state, own in itertools.product(["copy", "sealed"], PACKINGS)}


def check(lake, site):
    def request(case, days):
        return {"case": case, "site": site, "date": [20200100 + day for day in days]}

    good = [day for day in DAYS if day not in BAD]
    for case, packing in CASES.items():
        stored = {day: message(packing, day) for day in DAYS}
        assert bytes(lake.download(request(case, DAYS))) == b"".join(stored.values())
        [series] = lake.extract(request(case, good), feature=GLOBE).series()
        assert series.values.tobytes() == b"".join(grib.decode(stored[d]).tobytes() for d in good)
        for day, reduce in itertools.product(BAD, [None, "area-mean", "daily-max"]):
            with pytest.raises(BadGrib, match="reference value is NaN or infinite"):
                lake.extract(request(case, [1, day]) | {"area": "50/2/44/8"}, reduce=reduce)
        for reduce in None, "area-mean", "daily-max":
            rest = lake.extract(request(case, DAYS), feature=GLOBE, reduce=reduce, partial=True)
            [wanted] = lake.extract(
                request(case, good), feature=GLOBE, reduce=reduce, partial=True
            ).series()
            assert rest.series()[0].values.tobytes() == wanted.values.tobytes()
            assert sum(one.count for one in rest.missing if one.reason == "lost") == len(BAD)


def test_its_values_are_refused_wherever_its_bytes_go(make_cluster):
    lake = unpacked(ARCHIVE, make_cluster).up(sites=["kestrel", "orca"]).connect()
    check(lake, "kestrel")
    eventually(lambda: is_done(lake))
    for case in CASES:
        lake.copy(case, "orca")
    check(lake, "orca")
    lake.seal()
    check(lake, "kestrel")
    check(lake, "orca")


def test_ingest_takes_it_only_from_a_rescue():
    bad = message("grid_ccsds", 2)
    [taken] = prepare([bad], {}, rescued.with_digests(b"", [digest(bad)]))
    assert taken.record[0] == bad
    with pytest.raises(BadGrib, match="NaN or infinite"):
        prepare([bad], {}, rescued.with_digests(b"", [digest(b"another")]))
