"""Saved NetCDF, read by the real CDO, compliance-checker and UDUNITS."""

import itertools
import re
import subprocess

import h5py
import msgspec
import numpy as np
import pytest
import xarray as xr
from cf_units import Unit
from compliance_checker.suite import CheckSuite

from cubelake import BadRequest
from cubelake.client.export import netcdf
from cubelake.client.export.cf import udunits
from cubelake.model.moments import Moments
from tests.client import test_export as examples
from tests.client.answers import DAY, days, result_of, variable
from tests.client.test_export import FORECAST, GAP, SECONDS, STATIONS, runs

# What CF only recommends, and the Dataset's names and dimensions rule out. No error is allowed.
DECLINED = re.compile(
    r"should begin with a letter|not in the recommended order|shares the same name as one of its"
)


def numbered(*series, **options):
    """Every value differs from every other."""
    numbers = itertools.count(0.5)
    held = [(own, at, [[next(numbers), next(numbers)] for _ in at.base]) for own, at in series]
    return result_of(held, **options)


def crossed(moments, axes=("date", "time"), **keys):
    combinations = (dict(zip(keys, own, strict=True)) for own in itertools.product(*keys.values()))
    return [(variable("130", axes, levtype="pl", **own), moments) for own in combinations]


def named(param, name, units, standard_name="", **keys):
    texts = {"short_name": name, "units": units, "standard_name": standard_name}
    own = variable(**keys)
    return msgspec.structs.replace(own, key=own.key | {"param": param}, **texts)


LEVELS, MODELS, MEMBERS = ("500", "850"), ("icon", "ifs-nemo"), ("1", "2", "3")
RAIN = variable("228", FORECAST, "accum", timespan="6h")
RATE = named("235055", "avg_tprate", "kg m**-2 s**-1", step_type="avg", timespan="1h")
CASES = {
    "stations": lambda: numbered((variable(), days(0, 1)), feature=STATIONS, missing=[GAP]),
    "levels": lambda: numbered(*crossed(days(0, 1), levelist=LEVELS)),
    "models": lambda: numbered(*crossed(days(0, 1), model=MODELS), feature=STATIONS),
    "members": lambda: numbered(*crossed(days(0), number=MEMBERS)),
    "all three": lambda: numbered(
        *crossed(days(0, 1), model=MODELS, number=MEMBERS, levelist=LEVELS)[2:],
        (variable(model="icon", number="1"), days(1)),
    ),
    "alike names": lambda: numbered(*crossed(days(0), model=("a-b", "a.b", "größe"))),
    "one run": lambda: numbered(*crossed(runs([0], [0, 6]), FORECAST, levelist=LEVELS)),
    "one step": lambda: numbered((RAIN, runs([0, 1], [6]))),
    "runs end to end": lambda: numbered((RAIN, runs([0, 1], [6, 12]))),
    "runs that overlap": lambda: numbered(
        *crossed(runs([0, 1], [0, 24, 48]), FORECAST, number=MEMBERS, levelist=LEVELS)
    ),
    "uneven runs": lambda: numbered(*crossed(runs([0, 1, 2, 5, 6, 9], [0, 1, 3]), FORECAST)),
    "instant and mean": lambda: numbered((variable(), days(0, 1)), (RATE, days(0, 1))),
    "instant and total": lambda: numbered(
        (variable(axes=FORECAST), runs([0, 1], [0, 6])), (RAIN, runs([0, 1], [6]))
    ),
    "overlapping periods": examples.overlapping_periods,
    "changing grid": examples.changing_grid,
    "units": lambda: numbered(
        *[
            (named(str(param), *names), days(0))
            for param, names in enumerate(
                [
                    ("sd", "m of water equivalent", "lwe_thickness_of_surface_snow_amount"),
                    ("fal", "(0 - 1)", "surface_albedo"),
                    ("gh", "gpm", "geopotential_height"),
                    ("ssrd", "J m**-2", "surface_downwelling_shortwave_flux_in_air"),
                    ("ptype", "(Code table 4.201)"),
                    ("thetao", "deg C", "sea_water_potential_temperature"),
                ]
            )
        ]
    ),
}


def cdo(*words):
    done = subprocess.run(["cdo", "-s", *map(str, words)], capture_output=True, text=True)
    skipped = re.findall(r"skipped variable (\w+)", done.stderr)
    assert done.returncode == 0 and all(name.endswith("_time") for name in skipped), done.stderr
    return done.stdout


def complaints(path, declined=DECLINED):
    suite = CheckSuite()
    suite.load_all_available_checkers()
    with suite.load_dataset(str(path)) as file:
        claimed = "cf:" + file.Conventions.removeprefix("CF-")
        checks, crashes = suite.run_all(file, [claimed])[claimed]
    assert not crashes
    failed = [check for check in checks if check.value[0] < check.value[1]]
    texts = [(check.weight, text) for check in failed for text in check.msgs or [check.name]]
    return [
        text for weight, text in texts if weight > 2 or not (declined and declined.search(text))
    ]


@pytest.fixture(params=CASES)
def saved(request, tmp_path, monkeypatch):
    monkeypatch.setattr(netcdf, "BLOCK_VALUES", 3)
    monkeypatch.setattr(netcdf, "CHUNK_VALUES", 3)
    result = CASES[request.param]()
    return result, result.save(tmp_path / "out.nc")


def test_cdo_finds_every_value_once_at_its_time_level_and_place(saved):
    result, path = saved
    lines = cdo("outputtab,nohead,date,time,lev,lat,lon,value", path).splitlines()
    got = [(f"{day}T{hour}", *map(float, rest)) for day, hour, *rest in map(str.split, lines)]
    expected = [
        (str(time), float(each.key.get("levelist", 0)), *place, value)
        for each in result.series()
        for time, values in zip(each.times, each.values, strict=True)
        for *place, value in zip(each.latitude, each.longitude, values, strict=True)
    ]
    assert sorted(row for row in got if not np.isnan(row[-1])) == sorted(expected)


def test_compliance_checker_passes_the_version_claimed(saved):
    assert not (found := complaints(saved[1])), "\n".join(found)


def test_a_file_of_single_levels_draws_no_warning_at_all(tmp_path):
    assert complaints(CASES["units"]().save(tmp_path / "out.nc"), declined=None) == []


def test_xarray_finds_the_dataset(saved):
    result, path = saved
    steps = xr.coders.CFTimedeltaCoder(time_unit="s")  # To pandas 2.2, other units are unequal.
    with xr.open_dataset(path, decode_times=SECONDS, decode_timedelta=steps) as file:
        for name, expected in result.to_xarray().items():
            xr.testing.assert_equal(file[name], expected, check_dim_order=False)


def test_every_variable_holds_its_own_values(saved):
    """R's ncdf4 and NCO cannot read a file that has one of HDF5's virtual datasets."""
    with h5py.File(saved[1]) as file:
        assert not [name for name in file if file[name].is_virtual]


def test_parts_take_no_more_room_than_the_whole(tmp_path):
    values = np.zeros((20_000, 2))
    held = [(variable(model=f"m{n}"), days(*range(20_000)), values + n) for n in range(8)]
    size = result_of(held).save(tmp_path / "out.nc").stat().st_size
    assert size < 2 * 1.2 * 8 * values.nbytes
    assert set(cdo("output", "-timmean", "-selname,2t_m5", tmp_path / "out.nc").split()) == {"5"}


def test_only_the_combinations_of_keys_that_have_fields_are_visited(tmp_path, monkeypatch):
    keys = [{"model": f"m{n}", "experiment": f"e{n}", "activity": f"a{n}"} for n in range(12)]
    result, isel = numbered(*((variable(**own), days(0)) for own in keys)), xr.DataArray.isel
    visits = []
    monkeypatch.setattr(xr.DataArray, "isel", lambda *a, **k: visits.append(1) or isel(*a, **k))
    saved = result.save(tmp_path / "out.nc")
    assert len(visits) < 12**2
    assert len(cdo("showname", saved).split()) == 12


@pytest.mark.parametrize(
    "kind", ["generalverticallayer", "pv", "sigma", "depthbelowlandlayer", "hhl", "hpl", "fl"]
)
def test_cdo_selects_a_level_of_a_less_usual_kind_from_a_compliant_file(tmp_path, kind):
    held = [(variable(levtype=kind, levelist=str(n)), days(0), [[n, 10 * n]]) for n in (1, 2)]
    path = result_of(held).save(tmp_path / "out.nc")
    assert list(map(float, cdo("output", "-sellevel,2", path).split())) == [2, 20]
    assert not complaints(path)


def test_cdo_selects_a_model_member_and_pressure(tmp_path):
    result = CASES["all three"]()
    path = result.save(tmp_path / "out.nc")
    got = cdo("output", "-sellevel,850", "-selname,t_ifs_nemo_number2", path).split()
    expected = result.to_xarray().t.sel(model="ifs-nemo", number=2, levelist=850)
    assert list(map(float, got)) == expected.values.ravel().tolist()
    assert "pressure" in cdo("zaxisdes", path)
    assert "t_icon_number1" not in cdo("showname", path).replace("2t_", "").split()


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ("m of water equivalent s**-1", "m/s"),
        ("(0 - 1)", "1"),
        ("Degree true", "degree"),
        ("C", "celsius"),
        ("m s**-1 deg C", "m K/s"),
        ("kg C m**-2 s**-1", "kg/m2/s"),
        ("ms-1", "m/s"),
        ("mb", "100 Pa"),
        ("10**-6 W m**-2 sr**-1 m**-1", "uW/m3/sr"),
        ("kg (kg s**-1)**-1", "s"),
        ("K*m2 / kg / s", "K m2 kg-1 s-1"),
        ("mm per day", "mm/d"),
    ],
)
def test_udunits_reads_what_grib_means(written, meant):
    assert Unit(udunits(written)) == Unit(meant)


@pytest.mark.parametrize("written", ["~", "(Code table 4.201)", "m**2/3 s**-1", "ln(kPa)", "dB"])
def test_what_is_no_unit_is_left_out(written):
    assert udunits(written) == ""


def test_runs_of_one_step_each_share_one_time_axis():
    months = Moments(days(0, 31, 59).base, np.array([31, 28, 31]) * DAY)
    dataset = numbered((variable(axes=FORECAST), months)).to_xarray()
    assert dataset["2t"].dims == ("time", "cell")
    assert dataset.step.values.astype("m8[D]").astype(int).tolist() == [31, 28, 31]


def test_hindcasts_lie_along_time():
    years = [(variable(axes=FORECAST, hdate=f"{y}0101"), runs([0], [6])) for y in (1980, 1981)]
    dataset = numbered(*years).to_xarray()
    assert dataset["2t"].dims == ("time", "cell")
    assert dataset.time.dt.year.values.tolist() == [1980, 1981]
    with pytest.raises(BadRequest, match="one date at a time"):
        numbered((years[0][0], runs([0, 365], [6]))).to_xarray()
