"""The arithmetic on arrays of dates, against cftime's on one date at a time."""

from datetime import timedelta

import cftime
import numpy as np
import pytest

from cubelake.model import calendars
from cubelake.model.calendars import CALENDARS, DAY, DAYS_360, GREGORIAN, NOLEAP, STANDARD
from cubelake.model.moments import iso_time, time_key

each_calendar = pytest.mark.parametrize("calendar", CALENDARS, ids=str)


def drawn_days(calendar):
    first, last = calendar.days
    around = [calendar.day(year, 1, 1) + np.arange(800) for year in (1, 1582, 1899, 1969, 2099)]
    return np.concatenate([np.random.default_rng(1).integers(first, last, 2000), *around, [last]])


def by_cftime(calendar, days):
    return cftime.num2date(days - calendar.origin, "days since 1970-01-01", calendar.name)


@each_calendar
def test_days_have_cftimes_dates(calendar):
    days = drawn_days(calendar)
    expected = [(one.year, one.month, one.day) for one in by_cftime(calendar, days)]
    assert list(zip(*calendars.dates_of(days), strict=True)) == expected
    assert [calendar.day(*date) for date in expected] == days.tolist()


@each_calendar
def test_times_are_spelled_as_cftime_does(calendar):
    days = drawn_days(calendar)[::20]
    for day, when in zip(days.tolist(), by_cftime(calendar, days), strict=True):
        assert iso_time(day * DAY + 3723) == (when + timedelta(seconds=3723)).isoformat()
        assert time_key(("date",), day * DAY, 0)["date"] == when.isoformat()[:10].replace("-", "")


@each_calendar
def test_a_later_month_keeps_the_day_or_takes_its_last(calendar):
    days = drawn_days(calendar)[:2000]
    later = calendars.add_months(days * DAY + 60, 13)
    assert (later % DAY == 60).all()
    for was, now in zip(by_cftime(calendar, days), by_cftime(calendar, later // DAY), strict=True):
        assert (now.year - was.year) * 12 + now.month - was.month == 13
        assert now.day == min(was.day, now.daysinmonth)


def test_an_array_may_hold_several_calendars():
    days = np.array([calendar.day(2100, 3, 1) for calendar in CALENDARS[::-1]]) - 1
    assert calendars.dates_of(days)[2].tolist() == [28, 29, 30, 29, 28, 28]
    assert [calendars.calendar_of_day(day) for day in days] == list(CALENDARS[::-1])


def test_a_date_that_a_calendar_lacks_lies_between_two_days():
    for calendar, date, after in [
        (NOLEAP, (2020, 2, 29), (2020, 3, 1)),
        (NOLEAP, (2020, 2, 30), (2020, 3, 1)),
        (DAYS_360, (2020, 12, 31), (2021, 1, 1)),
        (STANDARD, (1582, 10, 10), (1582, 10, 15)),
    ]:
        assert calendar.nearest_days(*date) == (calendar.day(*after), calendar.day(*after) - 1)


def test_only_times_that_are_gregorian_become_numpys():
    def shown(calendar, *date):
        time = calendar.day(*date) * DAY
        time += calendars.shift_to_gregorian(time)
        return (
            str(np.datetime64(time, "s"))[:10] if calendars.calendar_at(time) == GREGORIAN else None
        )

    assert shown(GREGORIAN, 850, 1, 1) == "0850-01-01"
    assert shown(STANDARD, 1582, 10, 15) == "1582-10-15"
    assert shown(STANDARD, 1582, 10, 4) is shown(NOLEAP, 2020, 1, 1) is None
