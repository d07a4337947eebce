"""`units=`: an answer's series in the units that were asked for."""

from cubelake.client.results.series import Series
from cubelake.errors import BadRequest
from cubelake.model.conversion import conversion_to
from cubelake.model.reduction import COUNTS


def in_units(series: list[Series], units: dict[str, str], is_partial: bool) -> list[Series]:
    """A series goes by its own name, or else by its parameter's name or number."""
    names = [
        [name.lower() for name in (each.name, each.variable.short_name, each.key["param"])]
        for each in series
    ]
    if (unused := units.keys() - set().union(*names)) and not is_partial:
        held = ", ".join(dict.fromkeys(each.name for each in series))
        raise BadRequest(f"`units` names {min(unused)[:80]!r}, but the answer has {held}")
    wanted = (next((units[name] for name in own if name in units), None) for own in names)
    return [
        each if own is None else _converted(each, own)
        for each, own in zip(series, wanted, strict=True)
    ]


def _converted(series: Series, units: str) -> Series:
    stages = series.reduced.stages if series.reduced else ()
    for stage, _ in stages:
        if stage.thresholds and not (stage.units and all(stage.units)):
            raise BadRequest(
                f"beside `units`, a threshold needs its own, as in"
                f' "{stage.thresholds[0][1]:g} {units}"'
            )
    if any(statistic in COUNTS for _, statistic in stages) and units not in ("%", "percent"):
        return series
    return series.converted(conversion_to(units, series.measure, series.variable), units)
