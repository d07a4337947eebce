"""The units in which a grid file may give angles, lengths and areas."""

import math
import re
from typing import Literal

import numpy as np

from cubelake.errors import BadRequest
from cubelake.geometry.sphere import EARTH_RADIUS, to_vectors
from cubelake.model.arrays import Floats

Dimension = Literal["angle", "length", "area"]

_LENGTHS = {"m": 1.0, "km": 1e3, "cm": 1e-2}
_ARCS = {"rad": EARTH_RADIUS, "deg": math.radians(EARTH_RADIUS)}
_FACTORS: dict[Dimension, dict[str, float]] = {
    "angle": {"deg": 1.0, "rad": math.degrees(1)},
    "length": _LENGTHS,
    "area": {f"{unit}2": metres**2 for unit, metres in (_LENGTHS | _ARCS).items()},
}
_SAMPLED_CELLS = 15
_MOST_MISFIT = 1000  # Cells may be oblong, but the next unit of area is 10,000 times off.
_SPELLINGS = {
    r"[\s_^*]": "",
    r"²": "2",
    r"^(sr|steradians?)$": "rad2",
    r"radians?": "rad",
    r"(degrees?|deg|°)(north|east|n|e)?": "deg",
    r"met(er|re)s?": "m",
    r"kilo": "k",
    r"centi": "c",
    r"^square(.+)|(.+)squared$": r"\1\g<2>2",
}


def factor_of(units: str, dimension: Dimension, name: str) -> float:
    """By which the variable `name` becomes degrees, metres or square metres."""
    spelled, known = units.lower(), _FACTORS[dimension]
    for pattern, short in _SPELLINGS.items():
        spelled = re.sub(pattern, short, spelled)
    if spelled and spelled not in known:
        raise BadRequest(f"{name} has the units {units!r}: give it in one of {', '.join(known)}")
    return known.get(spelled, 1.0)


def check_square_metres(name: str, latitude: Floats, longitude: Floats, areas: Floats) -> None:
    """Areas without units must fit the distances between neighbouring cells."""
    places, cells, ratios = to_vectors(latitude, longitude), np.flatnonzero(areas > 0), []
    for cell in cells[:: 1 + len(cells) // _SAMPLED_CELLS]:
        squares = 2 * (1 - places @ places[cell]) * EARTH_RADIUS**2
        if (others := squares[squares > 1]).size:
            ratios.append(areas.flat[cell] / others.min())
    if ratios and not 1 / _MOST_MISFIT < np.median(ratios) < _MOST_MISFIT:
        raise BadRequest(
            f"{name} has no units, and as square metres it does not fit the cells' spacing:"
            " give it `units`, or convert it to square metres"
        )
