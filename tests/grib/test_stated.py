"""Fields that state their own keys, and plain GRIB whose calendar is set."""

from datetime import datetime
from struct import pack_into

import cftime
import numpy as np
import pytest

from cubelake.errors import BadGrib, BadRequest
from cubelake.grib import FieldWriter, decode, describe, glance
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming.stated import check_complete
from cubelake.grib.synthetic import climate_field
from cubelake.model.meaning import meaning_of
from tests.calendars.runs import GRID

DAY, NEXT_DAY = datetime(2030, 2, 28), datetime(2030, 3, 1)
ONES = np.ones(6)


def writer(name="tas", keys=(("model", "m"),), **about):
    return FieldWriter(name, GRID, dict(keys), **about)


def key_of(message, **overrides):
    header = describe(message, overrides)
    return header.variable.key_at(header.base, header.lead)


@pytest.mark.parametrize("name", ["ta", "cl", "TREFHT", "2t"])
def test_a_name_is_never_looked_up(name):
    about = {"units": "K", "long_name": "Air température", "standard_name": "air_temperature"}
    message = writer(name, {"model": "UKESM1-0-LL", "level": 850.0}, **about).field(ONES, DAY)
    header = describe(message)
    variable = header.variable
    assert (variable.key["param"], variable.short_name) == (name.lower(), name)
    assert {name: getattr(variable, name) for name in about} == about
    assert (header.stream, variable.key["levelist"]) == ("ukesm1-0-ll", "850")
    renamed = describe(message, {"param": "ua"}).variable
    assert (renamed.key["param"], renamed.short_name, renamed.units) == ("ua", "ua", "K")


@pytest.mark.parametrize(
    ("values", "kind"),
    [
        (np.float32([0.1, -0.0, 1e-40, 3e38, 5, 6]), "floats"),
        (np.float64([0.5, np.nan, 3, 4, 5, 6]), "floats"),
        (np.float64([0.1, np.nan, 1e300, 4, 5, 6]), "doubles"),
        (np.ma.masked_less(np.int32([[1, 2, 3], [4, 5, 2**24 + 1]]), 2), "doubles"),
        (np.full(6, np.nan), "other"),
    ],
)
def test_eccodes_reads_back_the_same_bits(values, kind):
    message = writer().field(values, DAY)
    assert decode(message).tobytes() == np.ma.filled(values.astype(float), np.nan).tobytes()
    assert describe(message).packing.kind == kind


@pytest.mark.parametrize(
    ("methods", "statistic"),
    [
        ("area: time: mean", "mean"),
        ("time: area: maximum", "max"),
        ("area: mean where sea (comment: time: sum) time: minimum", "min"),
        ("time: maximum within days time: mean over days", "mean"),
        ("time: sum (interval: 1 hr)", "total"),
        ("time: variance", "other"),
        ("area: mean", "other"),
    ],
)
def test_cell_methods_say_what_a_period_holds(methods, statistic):
    variable = describe(writer(cell_methods=methods).field(ONES, DAY, NEXT_DAY)).variable
    assert meaning_of(variable).statistic == statistic


def test_a_period_is_as_long_as_its_calendar_makes_it():
    def timespan(calendar, start, end):
        return key_of(writer(calendar=calendar).field(ONES, start, end))["timespan"]

    assert timespan("noleap", DAY, NEXT_DAY) == "24h"
    assert timespan("360_day", DAY, NEXT_DAY) == "72h"
    assert timespan("360_day", datetime(2030, 2, 1), NEXT_DAY) == "1mo"
    assert timespan("365_day", np.datetime64("0001-01-01"), np.datetime64("0002-01-01")) == "1y"


def test_eccodes_is_asked_once_for_a_series():
    own = writer(calendar="360_day")
    describe(own.field(ONES, DAY))
    assert glance(message := own.field(ONES, cftime.Datetime360Day(2030, 2, 30, 6)))
    assert key_of(message).items() >= {"date": "20300230", "time": "0600"}.items()


def test_what_cannot_be_placed_or_named_is_refused():
    for make, cause in [
        (lambda: writer(calendar="none"), "the calendars are"),
        (lambda: writer(keys={"model": "a/b"}), "give one value"),
        (lambda: writer("167").field(ONES, DAY), "GRIB's tables"),
        (lambda: writer(keys={}).field(ONES, DAY), "nothing names the run"),
        (lambda: writer(cell_methods="time: mean").field(ONES, DAY), "over how long"),
        (lambda: writer().field(ONES[:5], DAY), "is 6 numbers"),
        (lambda: writer().field(ONES, DAY, DAY), "does not end after"),
        (lambda: writer().field(ONES, cftime.DatetimeNoLeap(2030, 1, 1)), "calendar noleap"),
        (lambda: writer(calendar="noleap").field(ONES, datetime(2020, 2, 29)), "no 2020-02-29"),
    ]:
        with pytest.raises(BadRequest, match=cause):
            check_complete(describe(make()).variable)
    with pytest.raises(BadGrib, match="section 2 cannot be read"):
        describe(writer().field(ONES, DAY).replace(b'"name"', b'"nom!"'))


def test_no_override_passes_a_field_that_a_node_could_not_read():
    with pytest.raises(BadRequest, match="GRIB's tables"):
        describe(writer("167").field(ONES, DAY), {"param": "tas"})
    leap_day = writer(calendar="julian").field(ONES, datetime(2020, 2, 29))
    assert key_of(leap_day, calendar="all_leap")["date"] == "20200229"
    with pytest.raises(BadGrib, match="noleap has no 2020-02-29"):
        describe(leap_day.replace(b"julian", b"noleap"), {"calendar": "all_leap"})


def test_plain_grib_is_dated_in_the_calendar_that_is_set():
    def on(day):
        message = bytearray(climate_field("icon", "2t", DAY, nside=1))
        pack_into(">B", only_field(message).identification, 15, day)
        return message

    bases = [describe(on(day), {"calendar": "360_day"}).base for day in (28, 29, 30)]
    assert np.diff(bases).tolist() == [86400, 86400]
    assert key_of(on(30), calendar="360_day")["date"] == "20300230"
    assert key_of(on(1), calendar="360_day", date="20310229")["date"] == "20310229"
    assert "undated" in key_of(on(30))
    assert key_of(on(28), calendar="proleptic_gregorian") == key_of(on(28))
    with pytest.raises(BadGrib, match="the calendar noleap has no 2030-02-29"):
        describe(on(29), {"calendar": "noleap"})
