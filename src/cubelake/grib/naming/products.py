"""Keys for whatever tells two products apart that their MARS keys leave out."""

from collections.abc import Iterator

from cubelake.grib.codes import Handle, library
from cubelake.grib.grids.reading import short_hash
from cubelake.grib.messages.sections import Sections
from cubelake.grib.naming.parameters import is_total
from cubelake.grib.naming.steps import (
    GRIB1_INSTANTS,
    GRIB1_MEANS,
    GRIB1_PERIODS,
    GRIB1_TOTALS,
    seconds,
    time_ranges,
)
from cubelake.grib.naming.time_octets import TimeOctets, blanked
from cubelake.model.run_names import ANALYSES
from cubelake.query.parse.spelling import number_text, timespan_text

Pairs = Iterator[tuple[str, object]]

_NCEP = 7
_GFS_ANALYSIS, _GFS_FORECAST = 81, 96
_FIRST_LOCAL_CODE = 192
_MISSING = (None, 255, 65535)
# Analysis, initialisation, forecast and ensemble forecast follow each other along one series.
_PLAIN_PROCESSES = (0, 1, 2, 4, *_MISSING)
_ENSEMBLE_ROLES = {0: "highres", 2: "negative"}  # these reuse the numbers of other members
_STATISTICS = {0: "avg", 1: "accum", 2: "max", 3: "min", 4: "diff", 5: "rms", 6: "sd"}
_DERIVED = {0: "mean", 1: "weighted-mean", 2: "sd", 4: "spread", 8: "min", 9: "max"}
_LIMITS = {0: "lt{0}", 1: "gt{1}", 2: "ge{0}-lt{1}", 3: "gt{0}", 4: "lt{1}", 5: "eq{0}"}

# Each key, and the GRIB2 keys that are joined to make its value.
_CODES = {
    "percentile": ("percentileValue",),
    "quantile": ("quantileValue", "totalNumberOfQuantiles"),
    "chem": ("constituentType",),
    "sourcesink": ("sourceSinkChemicalPhysicalProcess",),
    "spatial": ("statisticalProcess", "spatialProcessing", "numberOfPointsUsed"),
    "direction": ("waveDirectionNumber",),
    "frequency": ("waveFrequencyNumber",),
    "tile": ("tileIndex", "attributeOfTile"),
}
_INTERVALS = {
    "size": ("typeOfSizeInterval", "FirstSize", "SecondSize"),
    "wavelength": ("typeOfWavelengthInterval", "FirstWavelength", "SecondWavelength"),
    "period": ("typeOfWavePeriodInterval", "LowerWavePeriodLimit", "UpperWavePeriodLimit"),
}
# Product templates in which the keys above, or MARS's, cover everything.
_UNDERSTOOD = {0, 1, 2, *range(5, 13), 15, *range(30, 35), *range(40, 50), 60, 61}
_UNDERSTOOD |= {*range(76, 88), 103, 104}
_WAVE_SPECTRA = range(99, 103)


def param_id(handle: Handle, field: Sections) -> str:
    """ecCodes' id, or for a parameter that it does not know, the code from the message."""
    return str(handle.param or _param_code(field))


def product_keys(handle: Handle, field: Sections, mars: dict[str, str]) -> dict[str, str]:
    filed = "class" in mars
    pairs = [] if filed else list(_origin(handle))
    pairs += _grib2(handle, field, mars) if field.edition == 2 else _grib1(handle, field, mars)
    number = handle.integer("perturbationNumber")
    if number is not None and (not filed or (number and str(number) != mars.get("realization"))):
        pairs.append(("number", number))
    return {key: str(value) for key, value in pairs if key not in mars}


def step_type(handle: Handle, field: Sections, mars: dict[str, str]) -> str:
    """ecCodes' `stepType`, unless that is lacking or misleads."""
    if len(ranges := time_ranges(handle)) > 1:
        return _statistic(ranges[0].process)
    try:
        named = handle.text("stepType") or "instant"
    except library().CodesInternalError:
        return _statistic(ranges[0].process) if ranges else "instant"
    if field.edition == 1 and named.isdigit():
        code = int(named)
        return "avg" if code in GRIB1_MEANS else "accum" if code in GRIB1_TOTALS else named
    # ECMWF's forecasts in GRIB1 code their totals since the start as plain steps.
    forecast = "step" in mars and mars.get("type") not in ANALYSES and not ranges
    return "accum" if named == "instant" and forecast and is_total(handle.param) else named


def _statistic(process: int) -> str:
    return _STATISTICS.get(process, f"process{process}")


def _param_code(field: Sections) -> str:
    if field.edition == 1:
        return f"t{field.product[3]}n{field.product[8]}"
    return f"d{field.indicator[6]}c{field.product[9]}n{field.product[10]}"


def _origin(handle: Handle) -> Pairs:
    yield "centre", handle.text("centre")
    if (subcentre := handle.integer("subCentre")) not in (0, *_MISSING):
        yield "subcentre", subcentre
    generator = handle.integer("generatingProcessIdentifier")
    if generator == _GFS_ANALYSIS and handle.integer("centre") == _NCEP:
        generator = _GFS_FORECAST  # the GFS gives step 0 of a run another id than the rest
    if generator not in _MISSING:
        yield "generator", generator


def _grib1(handle: Handle, field: Sections, mars: dict[str, str]) -> Pairs:
    unit, _, interval, indicator = field.product[17:21]
    if "class" in mars:
        if indicator in (3, 5) and mars.get("type") in ("an", "fc", "cf", "pf") and "step" in mars:
            yield "steptype", handle.text("stepType")
        return
    if indicator in GRIB1_PERIODS:
        yield "steptype", handle.text("stepType")
    elif indicator not in GRIB1_INSTANTS:
        yield "steptype", f"range{indicator}-{timespan_text(seconds(1, interval, unit))}"
    if handle.integer("centre") == _NCEP and any(extension := field.product[40:]):
        # Ensemble roles, probabilities and clusters. The third octet is the member's number.
        numbered = handle.has("perturbationNumber")
        yield "product", short_hash(blanked(extension, [(2, 1)] if numbered else []))


def _grib2(handle: Handle, field: Sections, mars: dict[str, str]) -> Pairs:
    if "class" not in mars:
        yield from _unfiled(handle, field)
    yield from _statistics(handle)
    yield from _probability(handle)
    yield from _bands(handle, mars)
    derived = handle.integer("derivedForecast")
    if derived is not None and mars.get("type") not in ("em", "es", "taem", "taes", "ses"):
        yield "derived", _DERIVED.get(derived, derived)
    if "hdate" not in mars and (year := handle.integer("YearOfModelVersion")) not in _MISSING:
        month, day = (handle.integer(f"{part}OfModelVersion") or 0 for part in ("Month", "Day"))
        yield "modelversion", f"{year:04}{month:02}{day:02}"
    for key, names in _CODES.items():
        if handle.integer(names[0]) is not None and not all(map(handle.param_fixes, names)):
            codes = (handle.integer(name) for name in names)
            yield key, "-".join(str(code) for code in codes if code is not None)
    for key, (kind, *limits) in _INTERVALS.items():
        if handle.integer(kind) not in _MISSING and not _fixes_limits(handle, limits):
            yield key, _interval(handle, kind, limits)
    template = handle.integer("productDefinitionTemplateNumber")
    if template not in _UNDERSTOOD and not (template in _WAVE_SPECTRA and "frequency" in mars):
        yield "product", _product_hash(handle, field)


def _unfiled(handle: Handle, field: Sections) -> Pairs:
    """What `type` and ECMWF's own parameter tables would otherwise settle."""
    if (process := handle.integer("typeOfGeneratingProcess")) not in _PLAIN_PROCESSES:
        yield "process", process
    if (role := handle.integer("typeOfEnsembleForecast")) in _ENSEMBLE_ROLES:
        yield "ensemble", _ENSEMBLE_ROLES[role]
    if max(field.product[9:11]) >= _FIRST_LOCAL_CODE and handle.param:
        yield "code", _param_code(field)  # a local code can share its id with the WMO's


def _statistics(handle: Handle) -> Pairs:
    ranges = time_ranges(handle)
    names = [_statistic(each.process) for each in ranges]
    if len(ranges) > 1:
        inner = (
            f"{n}{timespan_text(r.length)}" for n, r in zip(names[1:], ranges[1:], strict=True)
        )
        yield "steptype", "-".join([names[0], *inner])
    elif ranges and not handle.param_fixes("typeOfStatisticalProcessing"):
        yield "steptype", names[0]


def _probability(handle: Handle) -> Pairs:
    kind, limits = handle.integer("probabilityType"), ["LowerLimit", "UpperLimit"]
    if kind is None:
        return
    used = [limit for at, limit in enumerate(limits) if f"{{{at}}}" in _LIMITS.get(kind, "{0}{1}")]
    if not _fixes_limits(handle, used):
        yield "threshold", _interval(handle, "probabilityType", limits)


def _fixes_limits(handle: Handle, limits: list[str]) -> bool:
    given = [limit for limit in limits if handle.scaled(limit)]
    return bool(given) and all(handle.param_fixes(f"scaledValueOf{limit}") for limit in given)


def _interval(handle: Handle, kind_key: str, limits: list[str]) -> str:
    kind = handle.integer(kind_key)
    values = ["" if (v := handle.scaled(limit)) is None else number_text(v) for limit in limits]
    return _LIMITS.get(kind if kind is not None else 255, f"type{kind}-{{0}}-{{1}}").format(*values)


def _bands(handle: Handle, mars: dict[str, str]) -> Pairs:
    if not handle.integer("NB") or "channel" in mars:
        return
    names = "satelliteSeries", "satelliteNumber", "instrumentType"
    yield "satellite", "-".join(str(code) for name in names for code in handle.integers(name))
    scales = handle.integers("scaleFactorOfCentralWaveNumber")
    numbers = zip(handle.integers("scaledValueOfCentralWaveNumber"), scales, strict=False)
    yield "channel", "-".join(f"{value / 10 ** min(scale, 20):.12g}" for value, scale in numbers)


def _product_hash(handle: Handle, field: Sections) -> str:
    """Covers all but the time and what other keys say, so it is the same along those keys."""
    spoken_for = {
        "parameterCategory": 2,
        "typeOfGeneratingProcess": 3,
        "typeOfFirstFixedSurface": 12,
        "perturbationNumber": 1,
        "waveDirectionNumber": 2,
        "waveFrequencyNumber": 2,
        "indicatorOfUnitForTimeRange": 5,
    }
    spans = [
        (0, 7),
        *TimeOctets.of(handle, field).blanks,
        *TimeOctets.spans(handle, field, spoken_for),
    ]
    coordinates = 4 * (handle.integer("NV") or 0)
    return short_hash(blanked(field.product, spans)[: len(field.product) - coordinates])
