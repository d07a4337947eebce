"""How fast the site takes in GRIB, and when it will be full if that goes on."""

import math
from collections import Counter

import numpy as np

from cubelake.catalog.state.indexed import State
from cubelake.catalog.state.stream import EXPIRED
from cubelake.catalog.state.tables import Tables

HOUR = 3600
WINDOW_HOURS = 7 * 24  # Centres work by the week.
SHORTEST_WINDOW = 24 * HOUR  # A new site's first burst is no rate, so it is spread over a day.
LIFETIMES_AN_OCTAVE = 8
AHEAD = np.concatenate([[0.0], np.geomspace(1, 30 * 365.25 * 86400, 4000)])  # seconds


def note_intake(tables: Tables, at: float, expires: float, size: int) -> None:
    hour, lifetime = int(at // HOUR), max(expires - at, 1.0)
    place = hour, round(math.log2(min(lifetime, AHEAD[-1])) * LIFETIMES_AN_OCTAVE)
    if place not in tables.intake:
        tables.intake = {p: n for p, n in tables.intake.items() if p[0] > hour - WINDOW_HOURS}
    tables.intake[place] = tables.intake.get(place, 0) + size
    tables.intake_since = tables.intake_since or at


def rates(tables: Tables, now: float) -> dict[float, float]:
    """Bytes a second over the last week, by how long they are kept."""
    first = int(now // HOUR) + 1 - WINDOW_HOURS
    window = max(now - max(first * HOUR, tables.intake_since), SHORTEST_WINDOW)
    sizes: Counter[int] = Counter()
    for (hour, lifetime), size in tables.intake.items():
        sizes[lifetime] += size * (hour >= first)
    return {2 ** (kept / LIFETIMES_AN_OCTAVE): size / window for kept, size in sizes.items()}


def full_at(state: State, now: float, room: float) -> float | None:
    """When `room` more bytes of GRIB are held than now. None if not within 30 years."""
    growth = np.zeros(len(AHEAD))
    for lifetime, rate in rates(state.tables, now).items():
        growth += rate * np.minimum(AHEAD, lifetime)
    if room <= 0 or growth[-1] < room:
        return now if room <= 0 else None
    growth -= _expiring(state, now)
    if not len(full := np.flatnonzero(growth >= room)):
        return None
    around = slice(full[0] - 1, full[0] + 1)
    return now + float(np.interp(room, growth[around], AHEAD[around]))


def _expiring(state: State, now: float) -> np.ndarray:
    """How many of the bytes held now will have expired by each time of AHEAD."""
    streams = [state.tables.streams[name] for name in state.live_streams]
    expiries = np.frombuffer(b"".join(stream.expiries for stream in streams), "<f8")
    owners = np.repeat(np.arange(len(streams)), [len(stream.expiries) // 8 for stream in streams])
    expiries, owners = expiries[expiries != EXPIRED], owners[expiries != EXPIRED]
    sizes = np.array([stream.live_bytes for stream in streams], float)
    step_bytes = sizes[owners] / np.bincount(owners, minlength=len(streams))[owners]
    places = np.searchsorted(AHEAD, expiries - now)
    return np.bincount(places, step_bytes, len(AHEAD) + 1)[:-1].cumsum()
