"""What a silent site may have, as a user meets it on real processes."""

import shutil
import time

import pytest

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, show


def test_a_restored_site_passes_over_no_known_run():
    with lake(nodes=1, copies=1, gateways=1) as c:
        kestrel, lynx, names = (c.connect("kestrel"), c.connect("lynx"), c.names("kestrel"))
        c.connect("orca").ingest(grib(day(0)))
        folders = [c.folder / "data" / name for name in ("kestrel-catalog", "kestrel-node-1")]
        c.stop(*names)
        for folder in folders:
            shutil.copytree(folder, c.folder / "backup" / folder.name)
        c.start(*names)
        for n in range(100):
            kestrel.issue_token(f"analyst-{n}", "read")
        kestrel.ls()
        time.sleep(4)
        c.links.cut("kestrel", "lynx")
        c.stop(*names)
        lynx.ingest(grib(day(0), expver="0002"))
        for folder in folders:
            shutil.rmtree(folder)
            shutil.copytree(c.folder / "backup" / folder.name, folder)
        c.start(*names)
        time.sleep(8)  # Orca tells it of Lynx's run.
        with pytest.raises(cubelake.Incomplete, match="lynx"):
            c.connect("kestrel").extract({"param": 167, "date": day(0), "feature": POINT})


def test_a_baseline_at_a_silent_site_is_listed_as_missing():
    with lake(sites=["orca", "kestrel"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect("orca")
        client.ingest([grib(day(i)) for i in range(10)], site="kestrel")
        client.ingest([grib(day(i)) for i in range(10, 20)], site="orca")
        request = {
            "expver": "0001",
            "param": 167,
            "date": f"{day(0)}/to/{day(19)}",
            "feature": POINT,
        }
        client.extract(request)
        cluster.stop(*cluster.names("kestrel"))
        got = attempt(
            lambda: client.extract(
                request,
                reduce={"time": "anomaly", "period": "all", "baseline": f"{day(0)}/to/{day(9)}"},
            )
        )
    is_told = isinstance(got, cubelake.Incomplete) and any(
        each.reason == "unreachable" for each in got.missing
    )
    assert is_told, f"{show(got)}; missing: {got.missing}"
