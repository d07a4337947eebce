"""Statistics and wide reads give the same bits however their work is divided. See scenes.py.

The limits that divide it are made tiny here, so that small fields meet them.
"""

import contextlib
import functools
from datetime import timedelta
from unittest import mock

import numpy as np
import pytest

from cubelake import Incomplete
from cubelake.gateway.reading.maps import RegionBands
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from tests.lake import COPIES, volume_files, when
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
DAYS = range(90)
ALL = {"param": "2t", "date": "all", "area": "global"}
ANOMALY = {"time": "anomaly", "baseline": "19900101/to/19900331", "period": "calendar_month"}
LIMITS = {
    "two passes": {
        "reductions.planning.passes.LEAST_SAVED": -1e12,
        "reductions.planning.passes.BAND_BYTES": 1500,
    },
    "bands of regions": {
        "gateway.reading.site_flow.MANY_REGIONS": 2,
        "gateway.reading.site_flow.MOST_SEGMENTS": 30,
    },
    "bands of cells": {"gateway.reading.batches.BATCH_BYTES": 8000},
}


@contextlib.contextmanager
def in_(way):
    with contextlib.ExitStack() as stack:
        for name, value in LIMITS[way].items():
            stack.enter_context(mock.patch(f"cubelake.{name}", value))
        yield


def field(day, nside=4):
    return climate_field("icon", "2t", when(day), nside=nside)


def spread_over_sites(cluster):
    """January is at one site, February at two, and March in turns of a day. One site is sealed."""
    orca, _ = start(cluster, ["orca", "lynx"])
    at_orca = [day for day in DAYS if day < 40 or (day > 58 and day % 2)]
    orca.ingest(map(field, at_orca))
    orca.ingest((field(day) for day in DAYS if day not in at_orca), "lynx")
    orca.seal("orca")
    return orca


def bits(result):
    return [
        (own.name, own.values.tobytes(), None if own.share is None else own.share.tobytes())
        for own in result.series()
    ]


@scene()
def an_anomaly_in_two_passes_is_the_clients(cluster):
    lake = spread_over_sites(cluster)
    count = {"time": "count", "above": 0.5, "period": "month"}
    for more, reduce in [
        ({}, [ANOMALY, "area-mean/area-max"]),
        ({}, [ANOMALY, count]),
        ({}, ["zonal-mean", ANOMALY, count]),
        ({}, ["10d-max", "zonal-min/zonal-mean", ANOMALY | {"period": "all"}, "overall-max"]),
        ({}, [ANOMALY, "running-5-mean/overall-p90"]),
        ({}, ["10d-min/10d-max", ANOMALY | {"period": "all"}, "area-min"]),
        ({}, [ANOMALY, "monthly-max", ANOMALY | {"period": "all"}]),
        ({"grid": "30/30"}, ["10d-mean", ANOMALY | {"period": "all"}, "overall-max"]),
        ({"grid": "30/30", "interpolation": "conservative"}, [ANOMALY, "monthly-max"]),
    ]:
        once = lake.extract(ALL | more, reduce=reduce)
        with in_("two passes"):
            twice = lake.extract(ALL | more, reduce=reduce)
        assert (once.basis.bands, twice.basis.bands > 0) == (0, True), reduce
        assert bits(once) == bits(twice), reduce


def with_a_lost_field(cluster, how, size=99):
    orca, _ = start(cluster, ["orca", "lynx"], settings=COPIES)
    for first in range(0, 90, 10):  # Short streams are read through their byte indexes.
        fields = (field(day, 8) for day in range(first, first + 10))
        orca.ingest(fields, "lynx" if first else "orca", stream=f"from{first}")
    for node in cluster.names(role="node"):
        for path in volume_files(cluster, node):
            if (at := (content := path.read_bytes()).find(field(how, 8))) >= 0:
                path.write_bytes(content[: at + 200] + bytes(size) + content[at + 200 + size :])
    return orca


@scene(5, 70)
def a_field_that_either_pass_finds_lost_starts_another_round(cluster, how):
    orca = with_a_lost_field(cluster, how)
    reduce = [ANOMALY | {"baseline": "19900101/to/19900131", "period": "all"}, "area-mean"]
    with in_("two passes"):
        with pytest.raises(Incomplete):
            orca.extract(ALL, reduce=reduce)
        twice = orca.extract(ALL, reduce=reduce, partial=True)
    assert twice.basis.bands > 1 and len(twice.series()[0].values) == 89
    assert bits(twice) == bits(orca.extract(ALL, reduce=reduce, partial=True))


def boxes():
    """A request for fifty, of which some are large."""
    random = np.random.default_rng(0)

    def box(number, size):
        west, south = random.uniform([-170, -80], [170 - size, 80 - size]).tolist()
        ring = [[west + size * x, south + size * y] for x, y in ((0, 0), (1, 0), (1, 1), (0, 1))]
        shape = {"type": "Polygon", "coordinates": [[*ring, ring[0]]]}
        return {"type": "Feature", "properties": {"id": number}, "geometry": shape}

    every = [box(number, 30 if number % 9 else 120) for number in range(50)]
    return {
        "param": "2t",
        "date": "all",
        "feature": {"type": "FeatureCollection", "features": every},
    }


@scene()
def a_field_that_bands_of_regions_find_lost_starts_another_round(cluster):
    lake = with_a_lost_field(cluster, 25, len(field(25, 8)) - 200)
    reduce = ["10d-max", {"area": "mean", "by": "id", "weights": "centre"}]
    with in_("bands of regions"):
        banded = lake.extract(boxes(), reduce=reduce, partial=True)
    assert banded.partial and bits(banded) == bits(
        lake.extract(boxes(), reduce=reduce, partial=True)
    )


@scene()
def bands_of_regions_give_each_its_own_result(cluster):
    lake, request = spread_over_sites(cluster), boxes()
    mask = {"param": "2t", "date": f"{when(0) + timedelta(3):%Y%m%d}", "above": 285}
    by_id = {"area": ["mean", "max"], "by": "id", "weights": "centre"}
    for reduce in [
        [by_id, "monthly-std/monthly-p90"],
        [by_id | {"mask": mask}, "running-3-mean"],
        [by_id],
        [by_id | {"mask": mask | {"above": 255}}, "overall-p90"],
    ]:
        whole = lake.extract(request, reduce=reduce, partial=True)
        with in_("bands of regions"), mock.patch.object(RegionBands, "of", wraps=RegionBands.of):
            assert bits(lake.extract(request, reduce=reduce, partial=True)) == bits(whole), reduce
            assert RegionBands.of.called
    reduce = [by_id | {"mask": mask}, ANOMALY, "monthly-max"]
    whole = lake.extract(request, reduce=reduce, partial=True)
    with in_("bands of regions"), in_("two passes"):
        twice = lake.extract(request, reduce=reduce, partial=True)
    assert twice.basis.bands == 1 and bits(twice) == bits(whole)


@scene()
def wide_rows_come_in_bands_of_cells(cluster):
    lake, _ = start(cluster, ["orca", "lynx"])
    lake.ingest(fields := [field(day, 16) for day in range(32)], "lynx")
    lake.seal("lynx")
    whole = lake.extract(ALL)
    with in_("bands of cells"):
        banded = lake.extract(ALL)
    assert banded.series()[0].values.tobytes() == np.array(list(map(decode, fields))).tobytes()
    assert banded.read_bytes < 1.5 * whole.read_bytes
