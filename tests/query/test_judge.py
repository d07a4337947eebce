import numpy as np
import pytest
from msgspec.structs import replace

from cubelake.errors import BadRequest, TooLarge
from cubelake.query import incomplete, judge, parse_request
from tests.query.lake import Lake, every, forecast, monthly, variable

JANUARY = every("2020-01-01", 31)
MONTH = "date=20200101/to/20200131"


def reasons(verdict):
    return sorted((m.reason, m.count or 0) for m in verdict.missing)


def whole(lake, raw, **options):
    keys, verdict = lake.ask(raw, **options)
    assert verdict.missing == []
    return keys


@pytest.fixture
def models():
    lake = Lake().add(variable(model="icon"), JANUARY[:20])
    lake.add(variable(model="icon"), JANUARY[20:], site="orca")
    return lake.add(variable(model="ifs-nemo"), JANUARY, site="lynx")


def test_one_series_from_several_sites(models):
    assert len(whole(models, f"model=ICON/ifs-nemo, param=2t/167, {MONTH}")) == 62


def test_a_left_out_key_lists_its_choices(models):
    with pytest.raises(BadRequest, match="model: icon, ifs-nemo"):
        models.ask(MONTH)
    with pytest.raises(BadRequest, match=r"leaves out date.*20200101/to/20200131"):
        models.ask("model=icon")
    hourly = Lake().add(variable(), every("2020-01-01", 25, hours=1))
    with pytest.raises(BadRequest, match=r"leaves out time.*0000/to/2300"):
        hourly.ask("date=20200102")


def test_a_name_with_two_ids_is_ambiguous():
    lake = Lake().add(variable(param=228), JANUARY).add(variable(param=228228), JANUARY)
    with pytest.raises(BadRequest, match="param: 228, 228228"):
        lake.ask(f"param=tp, {MONTH}")


def test_choices_without_data_do_not_count():
    lake = Lake().add(variable(model="icon"), JANUARY).add(variable(model="old"), [], JANUARY)
    lake.add(variable(model="later"), every("2030-01-01", 3))
    assert {key["model"] for key in whole(lake, MONTH)} == {"icon"}
    assert len(whole(lake, f"model=all, {MONTH}")) == 31


def test_unknown_keys_and_near_misses(models):
    with pytest.raises(BadRequest, match=r"unknown key 'modle'.*Did you mean 'model'"):
        models.ask("modle=icon")
    with pytest.raises(BadRequest, match="unknown key 'modle'"):
        models.ask("modle=all")
    assert {m.reason for m in models.ask("modle=icon", ["orca"])[1].missing} == {"unreachable"}
    _, verdict = models.ask("model=icon/ifs-nemmo, date=20200101")
    error = incomplete(verdict.missing, verdict.hints)
    assert "model=ifs-nemmo; did you mean ifs-nemo?" in str(error)
    assert [m.key for m in error.missing] == [{"model": "ifs-nemmo", "date": "20200101"}]


@pytest.mark.parametrize("typed", ["ifs-nemmo", "xfs-nemo", "ifs_nemo"])
def test_a_near_miss_is_found_among_many_values(typed):
    lake = Lake()
    for model in [*(f"{letter}{n}" for letter in "ahjxz" for n in range(40)), "ifs-nemo"]:
        lake.add(variable(model=model), every("2020-01-01", 1))
        lake.ask({"model": "unknown"})  # What is added later is found too.
    assert lake.ask({"model": typed})[1].hints == [
        f"Nothing has model={typed}; did you mean ifs-nemo?"
    ]


@pytest.mark.parametrize(("typed", "name"), [("t2m", "2t"), ("U10", "10u")])
def test_a_netcdf_name_is_told_its_short_name(models, typed, name):
    assert models.ask(f"model=icon, param={typed}")[1].hints[0].endswith(f"ecCodes' is {name}.")


def test_a_long_name_is_not_taken_for_a_slip():
    lake = Lake()
    for param in ["tprate", *map(str, range(130, 140))]:
        lake.add(variable(param=param), JANUARY[:1])
    assert "cubelake ls" in lake.ask({"param": "temperature"})[1].hints[0]


def test_an_expver_from_grib_is_found_in_any_case():
    lake = Lake().add(variable(expver="hz9a"), JANUARY[:1]).add(variable(expver="0001"), JANUARY)
    for typed in ("hz9a", "hZ9a", "HZ9A/hZ9a"):
        assert [key["expver"] for key in whole(lake, f"expver={typed}, date=all")] == ["hz9a"]
    assert len(whole(lake, "expver=HZ9A/1, date=20200101")) == 2
    _, verdict = lake.ask("expver=HZ9A/HZ9B, date=20200101")
    assert [entry.key["expver"] for entry in verdict.missing] == ["HZ9B"]
    assert verdict.hints == ["Nothing has expver=HZ9B; stored: hz9a, 0001."]


def test_expvers_that_were_set_apart_by_case_stay_apart():
    lake = Lake().add(variable(expver="abcd"), JANUARY[:1])
    lake.add(variable(expver="ABCD"), JANUARY[:1])
    for typed in ("abcd", "ABCD", "ABCD/abcd"):
        found = [key["expver"] for key in whole(lake, f"expver={typed}, date=20200101")]
        assert sorted(found) == typed.split("/")


def test_a_lone_to_is_a_value():
    lake = Lake().add(variable(**{"class": "to"}), every("2020-01-01", 1))
    assert len(whole(lake, "class=to")) == 1


def test_an_empty_answer_is_never_complete():
    assert reasons(Lake().ask("param=2t, date=all")[1]) == [("absent", 0)]
    assert reasons(Lake().ask({})[1]) == [("absent", 0)]
    gone = Lake().add(variable(), [], JANUARY)
    assert reasons(gone.ask("param=all, date=all")[1]) == [("expired", 31)]


@pytest.mark.parametrize("down", [[], ["orca"], ["orca", "lynx"]])
def test_a_refusal_counts_an_expired_key_once_though_a_silent_site_may_hold_it(down):
    lake = Lake().add(variable(), JANUARY[4:30], JANUARY[:4])
    _, verdict = lake.ask(f"param=167, time=0, {MONTH}", down)
    assert reasons(verdict) == (
        [("expired", 4), ("unreachable", 1), ("unreachable", 4)]
        if down
        else [("absent", 1), ("expired", 4)]
    )
    for gone in "expired", "withdrawn", "superseded":
        named = [replace(e, reason=e.reason.replace("expired", gone)) for e in verdict.missing]
        assert str(incomplete(named)).startswith("5 fields asked for")


def test_all_means_what_is_stored():
    hours = every("2020-01-01", 60, hours=1)
    lake = Lake().add(variable(), hours[30:], hours[:30])
    assert len(whole(lake, "date=all, time=all, number=all")) == 30
    _, verdict = lake.ask("date=20200101/to/20200104, time=all")
    assert [(m.reason, m.key["date"], m.key["time"], m.count) for m in verdict.missing] == [
        ("expired", "20200101", "0000/to/2300/by/0100", 24),
        ("absent", "20200104", "all", None),
    ]


def test_levels():
    lake = Lake().add(variable(levtype="sfc"), JANUARY)
    for level in (500, 700, 850):
        lake.add(variable(param=130, levtype="pl", levelist=level), JANUARY[level == 700 :])
    assert len(whole(lake, "levtype=sfc, levelist=500/850, date=20200101")) == 1
    assert len(whole(lake, "levtype=sfc/pl, levelist=500, param=all, date=20200101")) == 2
    assert len(whole(lake, "levelist=500, param=all, date=20200101")) == 1
    assert len(whole(lake, "levelist=1/to/1000, date=20200102")) == 3
    assert [
        m.key["levelist"] for m in lake.ask("levelist=1/to/1000, date=20200101")[1].missing
    ] == ["700"]
    assert reasons(lake.ask("levelist=1/to/10, date=20200101")[1]) == [("absent", 0)]


def test_step_0_and_time_0000_are_harmless():
    lake = Lake().add(variable("date"), monthly(2020, 1))
    assert len(whole(lake, "date=20200101, time=0, step=0")) == 1
    for raw in ("date=20200101, time=12", "date=20200101, step=0/6"):
        keys, verdict = lake.ask(raw)
        assert (keys, verdict.missing[0].reason) == ([], "absent")


@pytest.fixture
def rain():
    steps = forecast("2020-01-01", [6, 12, 18, 24])
    lake = Lake().add(variable("date time step", param=228, timespan="fs"), steps)
    return lake.add(variable("date time step", param=228, timespan="6h"), steps[1:])


def test_periods(rain):
    def periods(step):
        return sorted((key["step"], key["timespan"]) for key in whole(rain, {"step": step}))

    assert periods("0-24") == [("24", "fs")]
    assert periods("0-6/6-12") == [("12", "6h"), ("6", "fs")]
    assert periods("0-12/18-24/6") == [("12", "fs"), ("24", "6h"), ("6", "fs")]
    assert periods("0-24/18-24") == [("24", "6h"), ("24", "fs")]
    assert len(whole(rain, "step=all, timespan=all")) == 7
    assert len(whole(rain, "step=6/to/24, timespan=6h")) == 4
    keys, verdict = rain.ask("step=12-24")
    assert (keys, [m.key["timespan"] for m in verdict.missing]) == ([], ["12h"])
    with pytest.raises(BadRequest, match="timespan: 6h, fs"):
        rain.ask("step=24")


def test_a_grid_may_change_along_a_series():
    lake = Lake().add(variable(), JANUARY[:11]).add(variable(gridspec="H128"), JANUARY[10:])
    assert len(whole(lake, "date=20200112/to/20200131")) == 20
    assert len(whole(lake, f"gridspec=all, {MONTH}")) == 32
    assert reasons(lake.ask(f"gridspec=h128, {MONTH}")[1]) == [("absent", 10)]
    with pytest.raises(BadRequest, match="gridspec: H128, h64"):
        lake.ask(MONTH)


def test_every_stored_key_asks_for_exactly_its_field():
    lake, steps = Lake(), forecast("2020-01-01", [0, 6])
    for extra in (
        {},
        {"threshold": "0.5"},
        {"levelist": 2},
        {"gridspec": "O96"},
        {"timespan": "fs"},
        {"timespan": "6h"},
    ):
        lake.add(variable("date time step", levtype="sfc", **extra), steps)
    for axes in ("date time", "date", "year month", "year", "time", ""):
        base = steps[:1] if "date" in axes or "year" in axes else [(0, 0)]
        lake.add(variable(axes, levtype="sfc"), base, site="orca")
    keys = whole(lake, {}, listing=True)
    assert len(keys) == 18
    for key in keys:
        assert whole(lake, key) == [key]


def test_duplicates_are_paired_and_delivered_once():
    lake = Lake().add(variable(), JANUARY[:20]).add(variable(), JANUARY[:2])
    lake.add(variable(), JANUARY[18:], JANUARY[:18], site="orca")
    keys, verdict = lake.ask(MONTH)
    assert (len(keys), verdict.missing) == (31, [])
    [duplicate] = verdict.duplicates
    assert (duplicate.site_a, duplicate.rows_a.tolist()) == ("kestrel", [18, 19])
    assert (duplicate.site_b, duplicate.rows_b.tolist()) == ("orca", [0, 1])


def test_a_silent_site_is_excused_only_by_a_request_that_spells_everything(models):
    spelled = {"model": "icon", "param": "2t", "date": "20200101/to/20200131", "time": 0}
    assert len(whole(models, spelled, down=["lynx"])) == 31
    for vague in ({"time": "all"}, {"time": "0/to/23"}, {"param": "all"}, {"gridspec": "all"}):
        assert reasons(models.ask(spelled | vague, ["lynx"])[1]) == [("unreachable", 0)]
    for left_out in ("time", "param"):
        raw = {key: value for key, value in spelled.items() if key != left_out}
        [entry] = models.ask(raw, ["lynx"])[1].missing
        assert (entry.site, entry.count, entry.key.keys()) == ("lynx", None, raw.keys())
    [entry] = models.ask(spelled, ["orca"], heard=False)[1].missing
    assert (entry.reason, entry.key["date"]) == ("unreachable", "20200121/to/20200131/by/1")


def test_last_known_make_a_silent_sites_keys_known(models):
    keys, verdict = models.ask(f"model=all, {MONTH}", ["lynx"])
    assert (len(keys), reasons(verdict)) == (31, [("unreachable", 0), ("unreachable", 31)])
    _, verdict = models.ask(MONTH, ["lynx"])
    assert [m.key.get("model") for m in verdict.missing] == ["ifs-nemo", None]
    assert reasons(models.ask({}, ["lynx"], listing=True)[1]) == [("unreachable", 0)]


def test_a_silent_site_may_hold_a_finer_cadence():
    lake = Lake().add(variable(), JANUARY[::2]).add(variable(), JANUARY[1::2], site="orca")
    _, verdict = lake.ask(f"param=2t, time=0, {MONTH}", ["orca"], heard=False)
    assert reasons(verdict) == [("unreachable", 0)]


def test_missing_keys_merge_over_variables():
    lake = Lake()
    for param in (130, 151):
        for level in range(1, 11):
            lake.add(variable(param=param, levelist=level), JANUARY[:30])
    [entry] = lake.ask(f"param=all, levelist=all, {MONTH}")[1].missing
    assert (entry.key["param"], entry.key["levelist"], entry.count) == (
        "130/151",
        "1/to/10/by/1",
        20,
    )


def test_a_great_many_gaps_stay_valid_requests():
    minutes = np.flatnonzero(np.random.default_rng(0).random(300_000) < 0.5)
    lake = Lake().add(variable("date time step"), [(0, 60 * n) for n in minutes.tolist()])
    request = parse_request("step=0/to/299999m/by/1m")
    missing = judge(request, [lake.sites["kestrel"].site_result(request)], {}).missing
    listed = np.concatenate([parse_request(m.key).axes["step"].listed for m in missing])
    assert np.array_equal(listed // 60, np.setdiff1d(np.arange(300_000), minutes))
    assert len(str(incomplete(missing))) < 2000


def test_a_range_too_long_for_its_cadence():
    lake = Lake().add(variable(), every("2020-01-01", 48, hours=1))
    with pytest.raises(TooLarge):
        lake.ask("date=00010101/to/99991231, time=0/to/23")
