from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cubelake.grib import describe, peek
from cubelake.grib.messages.sections import only_field
from cubelake.grib.naming import headers
from cubelake.grib.naming.keys import read_identity
from cubelake.grib.synthetic import climate_field
from tests import gribs
from tests.properties import seeded

moments = st.datetimes(datetime(1801, 1, 1), datetime(2299, 1, 1))


def check(message, when):
    """The cache against the uncached path, and both against ecCodes' own times."""
    header, reading = describe(message), read_identity(only_field(message))
    assert (header.variable, header.grid) == (reading.variable, reading.grid)
    assert (header.base, header.lead) == (reading.timing.base, reading.timing.lead)
    assert header.base == when.replace(second=0, microsecond=0, tzinfo=UTC).timestamp()
    assert header.lead == gribs.get(message, "endStep", {"stepUnits": "s"}, int)
    assert peek(message) == (header.stream, header.base, header.lead)


def dated(when):
    return {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": int(f"{when:%H%M}")}


@seeded(120)
@given(
    when=moments,
    template=st.sampled_from([0, 1, 8, 11, 42]),
    unit=st.sampled_from([0, 1, 2, 10, 13]),
    start=st.integers(0, 3) | st.integers(0, 3000),
    length=st.sampled_from([3, 6]),
    mars=st.booleans(),
)
def test_grib2_cached_equals_uncached(when, template, unit, start, length, mars):
    keys = {"productDefinitionTemplateNumber": template}
    keys |= {"indicatorOfUnitForForecastTime": unit, "forecastTime": start}
    if template > 1:
        keys |= {"typeOfStatisticalProcessing": 2, "typeOfTimeIncrement": 2}
        keys |= {"indicatorOfUnitForTimeRange": 1, "lengthOfTimeRange": length}
    check(gribs.message(dated(when) | keys, mars=mars), when)


@seeded(120)
@given(
    when=moments,
    indicator=st.sampled_from([0, 2, 3, 4, 10]),
    unit=st.sampled_from([0, 1, 2, 10, 13, 254]),
    start=st.integers(0, 3) | st.integers(0, 249),
    length=st.sampled_from([3, 6]),
    mars=st.booleans(),
)
def test_grib1_cached_equals_uncached(when, indicator, unit, start, length, mars):
    keys = {"timeRangeIndicator": indicator, "unitOfTimeRange": unit, "P1": start}
    keys["P2"] = start + length if indicator else 0
    if indicator == 10 and unit == 2:
        keys["P1"] %= 50  # ecCodes keeps seconds in 32 bits
    check(gribs.message(dated(when) | keys, edition=1, mars=mars), when)


def days(param, count):
    first = datetime(1999, 12, 20)
    return [climate_field("icon", param, first + timedelta(day), nside=2) for day in range(count)]


@pytest.mark.parametrize(
    "series",
    [
        lambda: days("2t", 20),
        lambda: days("avg_tprate", 20),
        lambda: [gribs.message({"step": step}, seed=step) for step in range(1, 300, 50)],
        lambda: [gribs.message({"stepRange": f"{s}-{s + 6}"}, edition=1) for s in (6, 12, 240)],
    ],
)
def test_eccodes_sees_only_the_first_field_of_a_variable(series, monkeypatch):
    cache, (first, *rest) = headers.HeaderCache(), series()
    assert cache.recognize(first) is None
    known = cache.describe(first)
    monkeypatch.setattr(headers, "_reader", None)
    for message in rest:
        header = cache.describe(message)
        assert cache.recognize(message) == header
        assert header.variable is known.variable and header.grid is known.grid


def test_a_full_cache_stays_bounded_and_right_across_threads():
    cache = headers.HeaderCache(limit=3)
    levels = list(range(1, 9)) * 4
    messages = [gribs.message({"typeOfLevel": "hybrid", "level": level}) for level in levels]
    with ThreadPoolExecutor(4) as pool:
        found = list(pool.map(cache.describe, messages))
    assert [int(header.variable.key["levelist"]) for header in found] == levels
    assert len(cache) == 3


def member(number, edition, mars, **keys):
    keys |= {"productDefinitionTemplateNumber": 1} if edition == 2 else {}
    keys |= {"stream": "enfo", "type": "pf"} if mars else {}
    return gribs.message(keys | {"perturbationNumber": number}, edition=edition, mars=mars)


@pytest.mark.parametrize(("edition", "mars"), [(1, True), (2, True), (2, False)])
def test_eccodes_sees_only_two_members_of_an_ensemble(edition, mars, monkeypatch):
    cache = headers.HeaderCache()
    messages = [member(number, edition, mars, step=6) for number in (0, 255, 7, 3)]
    found = [cache.describe(message) for message in messages]
    monkeypatch.setattr(headers, "_reader", None)
    messages += [member(number, edition, mars, step=number) for number in (1, 2, 50, 254)]
    found += [cache.describe(message) for message in messages[4:]]
    for message, header in zip(messages, found, strict=True):
        reading = read_identity(only_field(message))
        assert (header.variable, header.lead) == (reading.variable, reading.timing.lead)
    assert len({header.variable.identity for header in found}) == 8


def test_a_number_that_is_overridden_is_not_predicted():
    cache = headers.HeaderCache()
    found = [cache.describe(member(n, 2, True), {"number": 2}) for n in range(1, 6)]
    assert {header.variable.key["number"] for header in found} == {"2"}
