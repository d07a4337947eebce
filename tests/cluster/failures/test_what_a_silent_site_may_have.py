"""What a silent site may have, as a user meets it on real processes."""

# Each closure is called within its own turn of the loop.
# ruff: noqa: B023

import shutil
import time

import cubelake
from tests.as_a_user import POINT, attempt, day, grib, lake, open_bug, show


@open_bug(2027, is_race=True)
def test_a_rival_run_in_another_calendar_is_not_passed_over():
    calendar = {"calendar": "noleap"}
    DAYS = 40
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect("orca")
        for i in range(DAYS):
            client.ingest([grib(day(i), expver="0001")], site="orca", set=calendar)
            client.ingest([grib(day(i), expver="0002")], site="lynx", set=calendar)
            client.ls()
        time.sleep(6)

        def ask(i):
            return attempt(lambda: client.extract({"param": 167, "date": day(i)}, feature=POINT))

        assert isinstance(ask(DAYS - 1), cubelake.BadRequest)
        cluster.stop(*cluster.names("lynx"))
        time.sleep(3)
        got = {day(i): ask(i) for i in range(DAYS)}
        print(
            "last heard of lynx:",
            [
                (s.name, s.steps)
                for site in client.ls().sites
                if site.site == "lynx"
                for s in site.streams
            ],
        )
    whole = [
        date for date, one in got.items() if not isinstance(one, Exception) and (not one.partial)
    ]
    print(show(got[day(DAYS - 1)]))
    assert not whole, (
        f"{len(whole)} of {DAYS} dates are answered as whole from run 0001 alone: {whole}"
    )


@open_bug(2028, is_race=True)
def test_another_grid_is_not_passed_over():
    def keys(name):
        return {}

    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect("orca")
        client.ingest([grib(day(i)) for i in range(5)], site="orca", set=keys("standard"))
        client.ingest([grib(day(i), ni=72, nj=37) for i in range(5)], site="lynx", set=keys("high"))
        request = {
            name: value
            for name, value in next(iter(client.keys())).items()
            if name not in ("gridspec", "resolution")
        }
        assert "ambiguous" in str(attempt(lambda: client.extract(request, feature=POINT)))
        client.ls()
        time.sleep(5)
        cluster.stop(*cluster.names("lynx"))
        time.sleep(3)
        got = [
            attempt(lambda: one.extract(request, feature=POINT))
            for one in (client, client.without_filling_in())
        ]
    whole = [one.filled_in for one in got if not isinstance(one, Exception) and (not one.partial)]
    assert not whole, (
        f"{len(whole)} of 2 answers, with and without filling in, are whole from one of two"
        f" known grids; filled_in: {whole}"
    )


@open_bug(2029, is_race=True)
def test_steps_from_just_before_a_cut_are_not_passed_over():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as c:
        orca, lynx = (c.connect("orca", timeouts=cubelake.Timeouts(retry=1)), c.connect("lynx"))
        c.links.set("orca", "lynx", delay=0.06)
        orca.ingest([grib(day(i)) for i in range(8)])
        lynx.ingest([grib(day(i), expver="0002") for i in range(2)])
        for first in (2, 4, 6):
            time.sleep(4)
            request = {"param": 167, "date": [day(first), day(first + 1)], "feature": POINT}
            lynx.ingest([grib(date, expver="0002") for date in request["date"]])
            time.sleep(6 * False)
            c.links.cut("orca", "lynx")
            got = attempt(lambda: orca.extract(request))
            c.links.heal("orca", "lynx")
            if whole := (not isinstance(got, Exception) and (not got.partial)):
                break
        time.sleep(4)
        print("with Lynx up:", show(up := attempt(lambda: orca.extract(request))))
        assert isinstance(up, Exception)
    assert not whole, (
        f"called whole, with unheard={got.unheard} and filled_in={got.filled_in}"
        if whole
        else f"with Lynx silent: {show(got)}"
    )


@open_bug(2030, is_race=True)
def test_work_behind_a_cut_is_not_passed_over():
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as c:
        orca, lynx = (c.connect("orca", timeouts=cubelake.Timeouts(retry=1)), c.connect("lynx"))
        orca.ingest([grib(day(i)) for i in range(2)], attempt=1)
        time.sleep(4)
        c.links.cut("orca", "lynx")
        time.sleep(3)
        attempt(lambda: lynx.ingest(grib(day(0), expver="0002")))
        attempt(lambda: lynx.restart({"expver": "0001", "date": f"{day(1)}/to/.."}, 2))
        attempt(lambda: lynx.ingest(grib(day(1), seed=1), attempt=2))

        def values():
            return [
                attempt(
                    lambda: (
                        orca.extract({"param": 167, "date": day(i), "feature": POINT})
                        .series()[0]
                        .values.item()
                    )
                )
                for i in range(2)
            ]

        during = values()
        c.links.heal("orca", "lynx")
        time.sleep(6)
        wrong = 0
        for what, first, then in zip(("a second run", "a restart"), during, values(), strict=False):
            print(f"after {what}: {show(first)}; with Lynx up: {show(then)}")
            wrong += not isinstance(first, Exception) and first != then
    assert not wrong, (
        f"{wrong} of 2 answers were called whole, and are refused or different with Lynx up"
    )


@open_bug(2031, is_race=True)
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
        time.sleep(8)
        got = attempt(
            lambda: c.connect("kestrel", timeouts=cubelake.Timeouts(retry=2)).extract(
                {"param": 167, "date": day(0), "feature": POINT}
            )
        )
    whole = not isinstance(got, Exception)
    assert not whole, (
        f"called whole, with unheard={got.unheard} and filled_in={got.filled_in}"
        if whole
        else f"the request gets {type(got).__name__}"
    )


@open_bug(2032, is_race=True)
def test_valid_cells_need_only_the_run_s_holders():
    feature = POINT | {"nearest": "valid"}
    with lake(sites=["orca", "lynx"], nodes=1, copies=1, gateways=1) as cluster:
        client = cluster.connect("orca")
        client.ingest([grib(day(i)) for i in range(5)])
        request = next(iter(client.keys())) | {"date": f"{day(0)}/to/{day(4)}/by/1"}
        assert len(client.extract(request, feature=feature)) == 5
        cluster.stop(*cluster.names("lynx"))
        time.sleep(3)
        got = attempt(lambda: client.extract(request, feature=feature))
    assert not isinstance(got, Exception), (
        f"with the empty site down, the request gives {show(got)}"
    )


@open_bug(2033, is_race=True)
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
