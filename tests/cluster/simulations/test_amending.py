"""A change reaches just what it names, and what its receipt says stays true."""

import time
from concurrent.futures import ThreadPoolExecutor

import eccodes
import pytest

import cubelake
from tests.lake import BOX, Simulation, eventually

DAY = 86400


@pytest.fixture
def lake(shared_cluster):
    return shared_cluster.connect("orca")


def acting(cluster, role, site, *projects):
    admin = cluster.connect(site)
    return admin.with_token(admin.issue_token("ana", role, site, projects=projects)["token"])


def days_left(lake, name):
    """Returns, by site, the days until the run's first expiry there."""
    streams = ((site.site, one) for site in lake.ls().sites for one in site.streams)
    return {
        site: round((one.first_expiry - time.time()) / DAY)
        for site, one in streams
        if one.name == name and one.first_expiry
    }


def rain(first, last):
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    for key, value in ("paramId", 228228), ("stepType", "accum"), ("stepRange", f"{first}-{last}"):
        eccodes.codes_set(handle, key, value)
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


@pytest.mark.parametrize(
    ("expver", "words", "count"),
    [
        ("m001", {"timespan": "6h"}, 4),
        ("m002", {"step": "18-24"}, 1),
        ("m003", {"step": "0-12/12-18/6"}, 3),
    ],
)
def test_withdrawing_a_period_hides_what_keys_lists(lake, expver, words, count):
    run = {"expver": expver}

    def periods(selector):
        return {(key["timespan"], key["step"]) for key in lake.keys(selector, partial=True)}

    totals = [rain(0, step) for step in (12, 18, 24)]
    lake.ingest([rain(step - 6, step) for step in (6, 12, 18, 24)] + totals, set=run)
    before, named = periods(run), periods(run | words)
    lake.withdraw(run | words, "wrong buckets")
    assert before - periods(run) == named and len(named) == count


def default_name(lake, run):
    return lake.ingest(run.steps([0]), dry_run=True).steps[0].stream


def test_a_default_name_leaves_out_other_runs_of_the_same_stream(shared_cluster):
    member = acting(shared_cluster, "write", "orca", "p1")
    one, other = Simulation("m004"), Simulation("m005")
    name = default_name(shared_cluster.connect("orca"), one)
    member.ingest(one.steps(range(2)) + other.steps(range(2)), project="p1", stream="batch")
    with pytest.raises(cubelake.BadRequest, match="published whole"):
        member.publish(name)
    assert member.withdraw(name, "wrong forcing").hidden[0].fields == 4
    other.check_readable(member, range(2))


def test_publishing_spares_another_sites_run_of_the_same_stream_name(shared_cluster):
    one, other = Simulation("m006"), Simulation("m007")
    orca, lynx = (acting(shared_cluster, "write", site, "p1") for site in ("orca", "lynx"))
    orca.ingest(one.steps([0]), project="p1", stream="latest")
    lynx.ingest(other.steps([0]), project="p1", stream="latest")
    orca.publish({"expver": one.expver})
    outsider = acting(shared_cluster, "read", "lynx")
    one.check_readable(outsider, [0])
    with pytest.raises(cubelake.Incomplete):
        other.check_readable(outsider, [0])


def test_a_declaration_needs_one_run_and_the_right_to_write_each(shared_cluster):
    orca, lynx = (acting(shared_cluster, "write", site) for site in ("orca", "lynx"))
    orca.ingest(Simulation("m008").steps([0, 1]), set={"model": "mine"})
    lynx.ingest(Simulation("m008").steps([0, 1]), set={"model": "theirs"})
    with pytest.raises(cubelake.BadRequest, match="fits 2 simulations"):
        orca.declare({"expver": "m008"}, "irregular")
    with pytest.raises(cubelake.Forbidden):
        orca.declare({"expver": "m008", "model": "all"}, "irregular")
    assert orca.declare({"expver": "m008", "model": "mine"}, "irregular").schedules


def test_free_spares_a_withdrawn_copy_at_a_site_that_the_token_may_not_change(shared_cluster):
    orca, lynx = (acting(shared_cluster, "write", site) for site in ("orca", "lynx"))
    orca.ingest(Simulation("m009").steps([0]), stream="m009")
    lynx.copy("m009", "lynx", "1y")
    with pytest.raises(cubelake.Forbidden):
        acting(shared_cluster, "write", "kestrel").withdraw("m009", "unchecked")
    assert orca.withdraw("m009", "unchecked").sites == ["orca", "lynx"]
    with pytest.raises(cubelake.Forbidden):
        orca.withdraw("m009", "no room", free=True)


def test_a_run_can_be_extended_once_another_site_s_copy_has_expired(lake):
    run = Simulation("m010")
    lake.ingest(run.steps(range(2)), site="lynx")
    lake.ingest(run.steps(range(2)), site="orca", expires="1s")
    eventually(lambda: not list(lake.keys(run.request(range(2), site="orca"), partial=True)))
    assert lake.extend(run.request(range(2)), "1y").steps == 2


@pytest.mark.parametrize(("expver", "site"), [("m011", "orca"), ("m012", "lynx")])
def test_a_correction_that_names_no_expiry_keeps_that_of_each_step(lake, expver, site):
    wrong, right = Simulation(expver), Simulation(expver, seed=1)
    before = [lake.ingest(wrong.steps([d]), expires=f"{d + 1}d").steps[0].expires for d in (0, 1)]
    for _ in range(2):
        receipt = lake.ingest(right.steps([0, 1], ["2t"]), site, replace=True)
        assert [step.expires for step in receipt.steps] == before


def test_a_step_lasts_as_long_as_its_correction_at_another_site(lake):
    wrong, right = Simulation("m013"), Simulation("m013", seed=1)
    name = lake.ingest(wrong.steps([0]), expires="1d").steps[0].stream
    lake.ingest(right.steps([0], ["2t"]), "lynx", replace=True, expires="9d")
    assert days_left(lake, name) == {"orca": 9, "lynx": 9}


def test_corrections_that_race_an_extension_are_extended(make_cluster):
    cluster = make_cluster(sites=["orca", "lynx"])
    cluster.links.set("orca", "lynx", delay=0.03)
    orca, lynx = cluster.connect("orca"), cluster.connect("lynx")
    for turn in range(4):
        wrong, right = (Simulation(f"r00{turn}", seed=seed) for seed in (0, 1))
        name = orca.ingest(wrong.steps(range(3), ["2t"]), expires="1d").steps[0].stream
        with ThreadPoolExecutor(1) as job:
            sent = [job.submit(lynx.ingest, right.field(day), replace=True) for day in range(3)]
            sent[0].result()
            time.sleep(0.04 * turn)
            orca.extend(name, "9d")
        assert all(one.result() for one in sent) and days_left(orca, name) == {"lynx": 9}


def test_a_withdrawn_field_stays_hidden_once_another_sites_successor_has_expired(lake):
    wrong, right = Simulation("m014"), Simulation("m014", seed=1)
    lake.ingest(wrong.steps(range(2)))
    lake.withdraw(wrong.request(range(2)), "wrong")
    lake.ingest(right.steps([0]), "lynx", expires="1s")
    eventually(lambda: not list(lake.keys(right.request([0]), partial=True)))
    assert lake.reinstate({"expver": "m014"}).steps == 1
    wrong.check_readable(lake, [1])


def test_a_copy_does_not_open_a_private_run_under_a_published_name(shared_cluster, lake):
    shown, private = Simulation("m017"), Simulation("m018")
    lake.ingest(shown.steps([0]), project="p1", stream="newest")
    lake.ingest(private.steps([0]), "lynx", project="p1", stream="newest")
    lake.publish({"expver": shown.expver})
    with pytest.raises(cubelake.Conflict, match="would open a private run"):
        lake.copy({"expver": private.expver}, "orca")
    with pytest.raises(cubelake.Incomplete):
        private.check_readable(acting(shared_cluster, "read", "orca"), [0])


def test_a_correction_lengthens_its_step_at_a_site_that_has_only_other_variables(lake):
    wrong, right = Simulation("m019"), Simulation("m019", seed=1)
    name = lake.ingest(wrong.steps([0], ["2t"]), expires="1d").steps[0].stream
    lake.ingest(wrong.steps([0], ["msl"]), "lynx", expires="1d")
    lake.ingest(right.steps([0], ["2t"]), replace=True, expires="9d")
    assert days_left(lake, name) == {"orca": 9, "lynx": 9}


def test_a_withdrawn_field_that_was_corrected_at_another_site_never_returns(lake):
    wrong, right = Simulation("m020"), Simulation("m020", seed=1)
    lake.ingest(wrong.steps(range(2)))
    lake.withdraw(wrong.request([0]), "wrong")
    lake.ingest(right.steps([0]), "lynx", replace=True)
    lake.withdraw({"expver": "m020"}, "under review")
    assert [lake.reinstate({"expver": "m020"}, site=at).steps for at in ("orca", "lynx")] == [1, 1]
    right.check_readable(lake, [0])


@pytest.fixture(scope="module")
def beside_silent_lynx(make_module_cluster):
    """Lynx had a dry run of s001, refused s002, and took a copy of s003 while Kestrel was down."""
    cluster = make_module_cluster(sites=["orca", "lynx", "kestrel"])
    lake = cluster.connect("orca")
    for expver in "s001", "s002", "s003":
        lake.ingest(Simulation(expver).steps([0]))
    lake.ingest(Simulation("s001").steps([1]), "lynx", dry_run=True)
    with pytest.raises(cubelake.Conflict):
        lake.ingest(Simulation("s002", seed=1).steps([0]), "lynx")
    cluster.stop(*cluster.names("kestrel", "gateway"))
    lake.copy({"expver": "s003", "site": "orca"}, "lynx", "1y")
    cluster.stop(*cluster.names("lynx", "gateway"))
    cluster.start(*cluster.names("kestrel", "gateway"))
    return cluster


def can_correct(cluster, site, expver):
    impatient = cluster.connect(site, timeouts=cubelake.Timeouts(retry=0))
    try:
        return bool(impatient.ingest(Simulation(expver, seed=1).field(0), replace=True).hidden)
    except cubelake.Unavailable:
        return False


def test_a_correction_waits_for_a_silent_copy_that_only_a_third_site_knows_of(beside_silent_lynx):
    assert not can_correct(beside_silent_lynx, "kestrel", "s003")


def test_a_dry_run_at_a_site_does_not_make_corrections_wait_for_it(beside_silent_lynx):
    eventually(lambda: can_correct(beside_silent_lynx, "orca", "s001"), 20)


def test_a_refused_upload_at_a_site_does_not_make_corrections_wait_for_it(beside_silent_lynx):
    assert can_correct(beside_silent_lynx, "orca", "s002")


def test_a_published_run_is_not_made_private_by_a_copy_beside_another_of_its_name(
    shared_cluster, lake
):
    shown, private = Simulation("m021"), Simulation("m022")
    lake.ingest(shown.steps([0]), project="p1", stream="current")
    lake.ingest(private.steps([0]), "lynx", project="p1", stream="current")
    lake.publish({"expver": shown.expver})
    with pytest.raises(cubelake.Conflict, match="Publish the private run first"):
        lake.copy({"expver": shown.expver}, "lynx")
    outsider = acting(shared_cluster, "read", "lynx")
    shown.check_readable(outsider, [0])
    assert not outsider.download(shown.request([0], site="lynx"), partial=True)
    assert not outsider.download(private.request([0]), partial=True)
    lake.publish({"expver": private.expver})
    lake.copy({"expver": shown.expver}, "lynx")
    assert not outsider.download(shown.request([0], site="lynx"), partial=True).partial


def test_a_copy_of_every_other_day_keeps_the_runs_spacing(lake):
    run = Simulation("m015")
    lake.ingest(run.steps(range(5)))
    lake.copy(run.request([0, 2, 4]), "lynx")
    request = run.request([], feature=BOX) | {"date": "all", "site": "lynx"}
    before = lake.extract(request, partial=True)
    assert sum(one.count for one in before.missing) == 4
    lake.declare({"expver": run.expver}, "2d")
    run.check(lake.extract(request), [0, 2, 4])
    assert lake.extract(request, as_of=before.snapshot, partial=True).missing == before.missing


def test_a_copy_of_the_middle_of_a_run_is_whole(lake):
    run = Simulation("m023")
    lake.ingest(run.steps(range(6)))
    for days in [2], [2, 3]:
        lake.copy(run.request(days), "lynx")
        request = run.request([], feature=BOX) | {"date": "all", "site": "lynx"}
        run.check(lake.extract(request), days)


def test_a_copy_of_a_forecasts_first_steps_is_whole_unless_it_skips_some(lake):
    for expver, steps, missing in ("m080", "0/6/12", 0), ("m081", "0/12/24", 2):
        lake.ingest([forecast(expver, 20240101, step) for step in range(0, 49, 6)])
        lake.copy({"expver": expver, "step": steps}, "lynx")
        answer = lake.download({"expver": expver, "step": "all", "site": "lynx"}, partial=True)
        assert (len(answer.messages()), sum(one.count for one in answer.missing)) == (3, missing)


def forecast(expver, date, step=0):
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib1")
    keys = {"class": "od", "type": "fc", "expver": expver, "dataDate": date, "step": step}
    eccodes.codes_set_key_vals(handle, keys)
    message = eccodes.codes_get_message(handle)
    eccodes.codes_release(handle)
    return message


def is_open(receipt):
    (access,) = receipt.access.values()
    return access.open


def test_a_published_forecast_does_not_open_the_next(lake):
    lake.publish(lake.ingest(forecast("m077", 20240101), project="p1").steps[0].stream)
    assert not is_open(lake.ingest(forecast("m077", 20240102), project="p1"))


@pytest.mark.parametrize(("expver", "site"), [("m078", "orca"), ("m079", "lynx")])
def test_a_published_forecast_alone_stays_so_under_another_name(shared_cluster, lake, expver, site):
    first, second = f"{expver}-first", f"{expver}-second"
    lake.ingest(forecast(expver, 20240101), project="p1", stream=first)
    lake.ingest(forecast(expver, 20240102), project="p1")
    lake.publish(first)
    assert is_open(lake.ingest(forecast(expver, 20240101, 6), site, stream=second))
    for _ in range(2):
        with pytest.raises(cubelake.Conflict, match="would open a private run"):
            lake.ingest(forecast(expver, 20240103), site, stream=second)
        lake.publish(second)
    with pytest.raises(cubelake.Conflict, match="would open a private run"):
        lake.ingest(forecast(expver, 20240102, 6), site, stream=second)
    keys = acting(shared_cluster, "read", site).keys({"expver": expver}, partial=True)
    seen = {(key["date"], key["step"]) for key in keys}
    assert seen == {("20240101", "0"), ("20240101", "6")}


def is_whole_once_copied(lake, expver, earlier, later, declared=None, **chosen):
    """A run's first five forecasts have the `earlier` steps, and the next five the `later`."""
    for day, steps in enumerate([earlier] * 5 + [later] * 5):
        starts = [forecast(expver, 20240101 + day, step) for step in steps]
        lake.ingest(starts, set={"class": "rd"})
    request = {"expver": expver, "date": "all", "step": "all"}
    if declared:
        assert lake.download(request, partial=True).partial
        lake.declare({"expver": expver}, declared)
    lake.download(request)
    lake.copy({"expver": expver, **chosen}, "lynx")
    return not lake.download(request, partial=True).partial


def test_a_run_whose_forecasts_became_longer_stays_whole_when_it_is_copied(lake):
    steps, early = (
        (range(0, 25, 6), range(0, 49, 6)),
        "date=20240101/to/20240105, step=0/to/24/by/6",
    )
    assert is_whole_once_copied(lake, "m090", *steps, early)
    later = {"date": "20240106/to/20240110", "step": "18/24/30/36"}
    assert is_whole_once_copied(lake, "m094", *steps, early, **later)


def test_a_run_whose_forecasts_became_denser_stays_whole_when_some_steps_are_copied(lake):
    steps, early = (
        (range(0, 37, 6), range(0, 37, 3)),
        "date=20240101/to/20240105, step=0/to/36/by/6",
    )
    assert is_whole_once_copied(lake, "m091", *steps, early, step="30/33/36")


def test_a_snapshot_ends_with_its_own_fields_though_another_site_has_their_bytes(lake):
    run = Simulation("m092")
    lake.ingest(run.steps([0, 1]), attempt=1, expires="6s")
    snapshot = lake.extract(request := run.request([0], feature=BOX)).snapshot
    lake.ingest(run.steps([0]), "lynx", attempt=2)
    eventually(lambda: lake.download(run.request([1]), partial=True).partial)
    missing = lake.extract(request, as_of=snapshot, partial=True).missing
    assert {one.reason for one in missing} == {"expired"}
    run.check_readable(lake, [0])


def test_a_run_that_has_two_names_is_published_whole(shared_cluster, lake):
    run = Simulation("m093")
    for day in 0, 1:
        lake.ingest(run.steps([day]), project="p1", stream=f"m093-{day}")
    lake.publish("m093-0")
    keys = acting(shared_cluster, "read", "orca").keys({"expver": run.expver})
    assert len({key["date"] for key in keys}) == 2


@pytest.mark.parametrize("site", ["orca", "lynx"])
@pytest.mark.parametrize("is_forecast", [False, True])
def test_a_published_run_does_not_go_on_under_a_private_runs_name(lake, site, is_forecast):
    def field(run, step):
        expver = f"{run}{site[0]}{is_forecast:d}9"
        return forecast(expver, 20240101, step) if is_forecast else Simulation(expver).field(step)

    name = f"private-{site}-{is_forecast}"
    lake.publish(lake.ingest(field("s", 0), project="p1").steps[0].stream)
    lake.ingest(field("p", 0), site, project="p1", stream=name)
    with pytest.raises(cubelake.Conflict, match="would hide a published run"):
        lake.ingest(field("s", 6), site, stream=name)
    lake.publish(name)
    assert is_open(lake.ingest(field("s", 6), site, stream=name))
