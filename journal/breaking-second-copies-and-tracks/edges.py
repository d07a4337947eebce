"""A crowd's points, some of them off a regional grid, must get what each gets by itself.

PYTHONPATH=.:journal/breaking-second-copies-and-tracks python -m tests.simulation.scenes edges
"""

import functools
import time
from concurrent.futures import ThreadPoolExecutor

import cubelake
from cubelake.gateway.coordinator.joint_points import JointPoints
from tests import gribs
from tests.simulation.crowd_scenes import analysts
from tests.simulation.scenes import scene_in
from tests.simulation.site_scenes import start

SCENES = {}
scene = functools.partial(scene_in, SCENES)
INSIDE, OUTSIDE = [[40, 10], [40.1, 10], [20, 20], [60, 0]], [[-50, 200], [61.5, 10]]


def ask(lake, runs, point, partial):
    request = {"expver": runs, "date": "all", "param": "2t"}
    try:
        result = lake.extract(request, partial, feature={"type": "timeseries", "points": [point]})
    except cubelake.CubelakeError as error:
        return type(error), str(error)
    parts = [(one.index, one.latitude, one.longitude, one.values) for one in result.series()]
    return result.partial, str(result.missing), [[a.tolist() for a in one] for one in parts]


@scene("0001", "0001/0002", "0001, partial", "0001/0002, partial")
def a_crowd_gets_what_each_gets_alone(cluster, how):
    orca, _ = start(cluster, ["orca", "lynx"])
    for expver, grid, site in ("0001", "regular_ll", "orca"), ("0002", "healpix_ring", "lynx"):
        keys = {"type": "an", "expver": expver, "paramId": 167}
        days = (keys | {"dataDate": 19900101 + day} for day in range(3))
        orca.ingest([gribs.message(day, grid=grid) for day in days], site)
    lakes, sizes, parts = analysts(orca, 60), [], JointPoints._parts
    JointPoints._parts = lambda joint, orders: sizes.append(len(orders)) or parts(joint, orders)
    runs, partial = how.split(",")[0], "partial" in how
    points = [OUTSIDE[n // 13 % 2] if n % 13 == 12 else INSIDE[n % 4] for n in range(60)]
    alone = [ask(orca, runs, point, partial) for point in points]
    assert not isinstance(alone[0][0], type), alone[0]
    with ThreadPoolExecutor(60) as threads:
        calls = []
        for lake, point in zip(lakes, points, strict=True):
            calls.append(threads.submit(ask, lake, runs, point, partial))
            time.sleep(0.01)
    assert max(sizes) > 1
    for point, call, expected in zip(points, calls, alone, strict=True):
        assert str(call.result()) == str(expected), (point, call.result(), expected)
