"""A snapshot gives the verdict and the fields that it gave at first, or says what has gone."""

import time
from datetime import datetime

import pytest

import cubelake
from tests.as_a_user import grib, open_bug
from tests.cluster.reading.test_completeness import POINT, field, missing, times
from tests.lake import Simulation, eventually


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect()


def test_steps_that_have_expired_since_are_missing_from_every_kind_of_read(lake):
    run, selector = Simulation("laps"), {"expver": "laps", "param": "2t"}
    lake.ingest(run.steps([1, 2, 3, 5]), "orca")
    lake.ingest(run.steps([4]), "orca", expires="1s")  # a hole that the snapshot has already
    eventually(lambda: len(list(lake.keys(selector))) == 4)
    lake.ingest(run.steps([0]), "orca", expires="8s")
    snapshot = lake.keys(selector).snapshot
    eventually(lambda: len(list(lake.keys(selector))) == 4)
    for result in (
        lake.extract(selector | {"date": "all"}, True, feature=POINT, as_of=snapshot),
        lake.keys(selector, True, as_of=snapshot),
    ):
        assert "since the snapshot" in [gap.note for gap in result.missing]
    with pytest.raises(cubelake.Incomplete, match="expired"):
        lake.open_dataset(selector | {"date": "19900101/19900102"}, as_of=snapshot)


def test_a_superseded_first_step_stays_missing_when_the_forecast_goes_on(lake):
    def save(step, attempt, params=(165, 167)):
        fields = [grib(20000101, step=step, param=n, seed=attempt, expver="sup0") for n in params]
        lake.ingest(fields, "orca", attempt=attempt)

    request = {"expver": "sup0", "date": 20000101, "step": 0}
    for step in range(4):
        save(step, 1)
    lake.restart(request, 2)
    save(0, 2, [165])
    first = lake.download(request | {"param": "all"}, partial=True)
    assert [(gap.reason, gap.key["param"]) for gap in first.missing] == [("superseded", "167")]
    save(4, 2)
    again = lake.download(request | {"param": "all"}, partial=True, as_of=first.snapshot)
    assert again.missing == first.missing


def test_a_forecasts_superseded_last_steps_stay_missing_when_the_next_goes_on(lake):
    run = {"expver": "sup9"}
    steps = [(20000101, step) for step in range(0, 13, 3)] + [(20000102, 0)]
    lake.ingest([grib(date, step=step, **run) for date, step in steps], "orca", attempt=1)
    lake.restart(run | {"date": 20000101, "step": "9/to/12"}, 2)
    request = run | {"date": "all", "step": "all", "param": "2t"}
    first = lake.download(request, partial=True)
    assert {gap.reason for gap in first.missing} == {"superseded"}
    lake.ingest(grib(20000102, step=3, **run), "orca", attempt=2)
    assert lake.download(request, partial=True, as_of=first.snapshot).missing == first.missing


def test_a_step_that_was_one_sites_last_stays_missing_when_that_site_goes_on(lake):
    run = {"expver": "sup3"}
    for site, steps in ("orca", [0, 3]), ("lynx", [6]):
        lake.ingest([grib(20000101, step=step, **run) for step in steps], site, attempt=1)
    lake.restart(run | {"date": 20000101, "step": 3}, 2)
    request = run | {"date": 20000101, "step": "all", "param": "2t"}
    first = lake.download(request, partial=True)
    assert [gap.key["step"] for gap in first.missing] == ["3"]
    lake.ingest(grib(20000101, step=9, **run), "orca", attempt=2)
    assert lake.download(request, partial=True, as_of=first.snapshot).missing == first.missing


@open_bug(2856)
def test_a_step_that_is_saved_and_restarted_later_is_not_due_in_a_snapshot(lake):
    def save(site, date, steps, attempt=1):
        lake.ingest([grib(date, step=step, **run) for step in steps], site, attempt=attempt)

    run = {"expver": "sup4"}
    save("orca", 20000101, [0])
    save("lynx", 20000101, [3, 6, 9])
    save("orca", 20000103, [0])
    request = run | {"date": "all", "step": "all", "param": "2t"}
    first = lake.download(request, partial=True)
    save("lynx", 20000101, [12])
    lake.restart(run | {"date": 20000101, "step": 12}, 2)
    save("lynx", 20000103, [12], attempt=2)
    assert lake.download(request, partial=True, as_of=first.snapshot).missing == first.missing


def test_a_later_declaration_changes_no_snapshot(lake):
    selector = {"expver": "decl", "param": "2t"}
    request = selector | {"date": "all", "time": "all"}
    lake.ingest(Simulation("decl").steps([0, 1, 2, 4]), "orca")
    seen = []
    for schedule in "12h", "date=19900104, irregular", "irregular", "1d":
        result = lake.extract(request, True, feature=POINT)
        seen.append((result.snapshot, result.missing))
        lake.declare(selector, schedule)
    assert len({str(gaps) for _, gaps in seen}) == 4
    for snapshot, gaps in seen:
        assert lake.extract(request, True, feature=POINT, as_of=snapshot).missing == gaps


@pytest.mark.parametrize("site", ["orca", "lynx"])
def test_a_snapshot_keeps_its_mask_though_the_request_names_a_site(lake, site):
    run = Simulation(expver := f"ma{site[:2]}")
    lake.ingest(run.steps([0], ["2t"]), "orca")
    lake.ingest(run.steps([0], ["msl"]), site)
    request = {"expver": expver, "param": "2t", "site": "orca", "area": "80/0/-80/300"}
    level = lake.extract(request | {"param": "msl", "site": site}, reduce="area-mean")
    mask = {"expver": expver, "param": "msl", "above": level.series()[0].values.item()}

    def mean(**options):
        result = lake.extract(request, reduce={"area": "mean", "mask": mask}, **options)
        return result.series()[0].values.item(), result.snapshot

    before, snapshot = mean()
    lake.ingest(Simulation(expver, seed=1).steps([0], ["msl"]), site, replace=True)
    assert mean()[0] != before == mean(as_of=snapshot)[0]


def test_the_name_of_one_forecast_declares_that_forecast_alone(lake):
    keys = {"class": "od", "type": "fc", "expver": "onef"}
    days = times("2000-01-01", 4, 24)
    for day in days[:3]:
        steps = [s for s in range(0, 49, 6) if (day, s) != (days[1], 18)]
        lake.ingest([field(day, step=step) for step in steps], set=keys)
    receipt = lake.ingest([field(days[3], step=step) for step in range(0, 49, 12)], set=keys)
    name, request = receipt.steps[0].stream, keys | {"date": "all", "step": "all"}
    lake.declare(name, "step=0/to/48/by/12")
    assert missing(lake, request, "date", "step") == [("20000102", "18")]
    with pytest.raises(cubelake.BadRequest, match="is one forecast"):
        lake.declare(name, "date=20000102, step=0/to/48/by/12")
    lake.ingest(field(datetime(2000, 1, 4, 12)), set=keys)
    with pytest.raises(cubelake.BadRequest, match="holds for whole days"):
        lake.declare(name, "step=0/to/48/by/24")


def test_a_snapshot_keeps_its_verdict_when_a_silent_site_returns(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    orca, old, new = cluster.connect("orca"), Simulation(), Simulation(seed=1)
    orca.ingest(old.steps(range(4)), attempt=1)
    new.rerun(orca, [1, 2, 3], attempt=2)
    key, restarted = next(orca.keys(old.request([1], ["2t"]))), time.time()

    def heard_since(moment):
        """With room for the two heartbeats by which a summary may lag."""
        return all(site.heard > moment + 3 for site in orca.simulations().sites)

    eventually(lambda: heard_since(restarted))
    cluster.links.cut("orca", "lynx")
    whole = orca.download(across_first := key | {"date": [19900101, 19900102]})
    Simulation(seed=2).rerun(orca, [3], attempt=3)
    mixed = orca.download(across_last := key | {"date": [19900103, 19900104]}, partial=True)
    assert mixed.partial
    cluster.links.heal("orca", "lynx")
    healed = time.time()
    eventually(lambda: heard_since(healed))
    assert not orca.download(across_last).partial
    assert orca.download(across_last, partial=True, as_of=mixed.snapshot).missing == mixed.missing
    assert orca.download(across_first, as_of=whole.snapshot) == whole


def test_a_snapshot_outlasts_the_expiry_of_a_step_that_it_does_not_have(lake):
    run = Simulation("lap2")

    def expire(day):
        lake.ingest(run.steps([day]), "orca", expires="1s")
        eventually(lambda: not list(lake.keys(run.request([day]))))

    expire(0)
    lake.ingest(run.steps([1, 2]), "orca")
    request = run.request([]) | {"date": "all"}
    snapshot = lake.download(request).snapshot
    expire(3)
    assert not lake.download(request, partial=True, as_of=snapshot).missing


@pytest.mark.xfail(
    reason="a snapshot reads no copy that was made later", raises=cubelake.Incomplete, strict=True
)
def test_a_snapshot_outlasts_a_later_move(lake):
    run = Simulation("lap3")
    lake.ingest(run.steps([0]), "orca")
    before = lake.download(run.request([0]))
    lake.copy({"expver": "lap3"}, "kestrel")
    lake.release({"expver": "lap3"}, "orca")
    eventually(
        lambda: (
            lake.download(
                run.request([0], site="orca"), partial=True, as_of=before.snapshot
            ).missing
        )
    )
    assert lake.download(run.request([0]), as_of=before.snapshot) == before
