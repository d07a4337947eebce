"""Real processes read from second copies, over TLS. Their rules are in tests/simulation."""

import re
import ssl
from urllib.request import Request, urlopen

import eccodes
import pytest

from tests.lake import Simulation, eventually

DAYS = range(32)
POINTS = [[lat, lon] for lat in (-70, -20, 20, 70) for lon in range(45, 360, 90)]
AREAS = [[[lat, 10], [lat + 50, 200]] for lat in (-80, -40, 0, 35)]


class Ordered(Simulation):
    def __init__(self, order):
        super().__init__(nside=16)
        self._order = order

    def field(self, day, param="2t"):
        handle = eccodes.codes_new_from_message(super().field(day, param))
        eccodes.codes_set(handle, "orderingConvention", self._order)
        message = eccodes.codes_get_message(handle)
        eccodes.codes_release(handle)
        return message

    def read(self, lake, kind, points):
        request = self.request(DAYS, ["2t"], feature={"type": kind, "points": points})
        self.check(lake.extract(request), DAYS, ["2t"])


@pytest.mark.parametrize("order", ["nested", "ring"])
def test_points_and_areas_are_exact_without_a_machine_and_points_need_no_rebuild(
    make_cluster, order
):
    cluster, run = make_cluster(nodes=5, disks=2, tls=True), Ordered(order)
    lake = cluster.connect()
    lake.ingest(run.steps(DAYS, ["2t"]))
    lake.seal()
    crowd = [lake.with_token(lake.issue_token(f"a{n}", "read")["token"]) for n in range(5)]

    def is_covered():
        for analyst in crowd:
            run.read(analyst, "timeseries", POINTS[:1])
        coverage = lake.status()["second_copies"]
        return coverage["copied"] == coverage["popular"] > 0

    def rebuilds():
        asked = Request(
            f"{cluster.url()}/metrics", None, {"Authorization": f"Bearer {cluster.token}"}
        )
        trust = ssl.create_default_context(cafile=cluster.folder / "tls" / "ca.pem")
        with urlopen(asked, context=trust) as metrics:
            return re.findall(r'detours_total{kind="rebuild"} .*', metrics.read().decode())

    def needs_no_rebuild():
        before = rebuilds()
        for point in POINTS:
            run.read(lake, "timeseries", [point])
        return rebuilds() == before

    eventually(is_covered)
    keepers = {path.parents[2].name for path in cluster.folder.rglob("*.second")}
    nodes = cluster.names(role="node")
    cluster.kill(next(n for n in nodes if not any(disk.startswith(n) for disk in keepers)))
    eventually(needs_no_rebuild)
    for area in AREAS:
        run.read(lake, "boundingbox", area)
    run.read(lake, "timeseries", POINTS)
