"""Draws a simulation: what its numbers are, when it writes, its grid and its packing."""

from dataclasses import dataclass

import eccodes
import numpy as np
import pandas as pd

from tests import gribs

HOUR = pd.Timedelta(hours=1)
MARGIN = 400 * 24  # hours before and after the stored fields, in which the rhythm would go on
# What each kind holds, and its parameter.
KINDS = {
    "analyses": ("state", 167),
    "long run": ("state", 167),
    "thinning forecast": ("state", 167),
    "directions": ("direction", 260260),
    "codes": ("code", 260015),
    "mean rates": ("rate", 235055),
    "totals of short runs": ("amount", 228228),
    "totals since the start": ("amount", 228228),
    "totals in buckets": ("amount", 228228),
    "monthly rain": ("daily amount", 228),
}
ONE_RUN = ("long run", "thinning forecast", "totals since the start")
GRIDS = ("regular_ll", "global_ll", "healpix_ring", "healpix_nested", "rotated_ll")
PACKINGS = ("grid_simple", "grid_ccsds", "grid_complex", "grid_jpeg", "grid_ieee")


@dataclass
class Archive:
    kind: str
    name: str  # its expver
    grid: str
    # A row for each time of its rhythm, stored or not: the `begin` and `end` of what that field
    # adds, its `run`, and `since` when it has been adding up. `held` says if it can be known.
    rows: pd.DataFrame
    first: int  # the rows from the first stored field up to `stop`
    stop: int
    added: np.ndarray  # [row from `first`, member, cell], from ecCodes' values
    decoded: np.ndarray  # likewise, as stored
    emptied: int | None  # the row at which a running total started again
    latitude: np.ndarray
    longitude: np.ndarray
    messages: list[list[bytes]]  # of each step

    @property
    def holds(self):
        return KINDS[self.kind][0]

    @property
    def members(self):
        return self.added.shape[1]


def draw_archive(seed):
    random = np.random.default_rng([0, seed])
    kind = list(KINDS)[seed % len(KINDS)]
    rows = _rhythm(kind, random)
    first, stop = np.flatnonzero(rows.held)[[0, -1]] + [0, 1]
    own = rows[first:stop]
    grids = GRIDS[:2] if kind == "monthly rain" else GRIDS
    form = {"grid": str(random.choice(grids)), "bits": int(random.choice([10, 12, 16, 24]))}
    form |= {"edition": 1} if kind == "monthly rain" else {"packing": str(random.choice(PACKINGS))}
    if form["grid"].startswith("healpix") and form["packing"] == "grid_jpeg":
        form["packing"] = "grid_ccsds"  # ecCodes cannot write it
    if form.get("packing") == "grid_ieee":
        form["bits"] = 32  # They are packed first, and no float would own up to a coarser rounding.
    latitude, longitude = _centres(gribs.message(**form))
    members = 3 if kind != "monthly rain" and random.random() < 0.2 else 1
    values = _weather(KINDS[kind][0], random, (len(own), members, len(latitude)))
    if random.random() < 0.3:
        values[..., random.random(len(latitude)) < 0.1] = np.nan
    elif KINDS[kind][0] in ("state", "rate") and random.random() < 0.3:
        values[random.random(values.shape) < 0.002] = np.nan
    continues = (own.since < own.begin).to_numpy()
    emptied = None
    if kind == "totals since the start" and random.random() < 0.25:
        emptied = int(random.integers(len(own) // 2, len(own)))
    for at in np.flatnonzero(continues):
        values[at] += values[at - 1] * (at != emptied)
    messages = [
        [
            gribs.message(_keys(kind, row, number, members), values=field, **form)
            for number, field in enumerate(step, 1)
        ]
        for row, step in zip(own.itertuples(), values, strict=True)
    ]
    decoded = np.array([list(map(_decode, step)) for step in messages])
    added = decoded - np.where(continues[:, None, None], np.roll(decoded, 1, axis=0), 0)
    if random.random() < 0.2 and kind != "thinning forecast":
        gap = int(random.integers(10, len(own) - 10))
        rows.loc[first + gap, "held"] = False
        rows.loc[first + gap + 1, "held"] = not continues[gap + 1]
        messages[gap] = []
    emptied = None if emptied is None else first + emptied
    name = np.base_repr(seed + 10 * 36**3, 36).lower()
    facts = rows, first, stop, added, decoded, emptied, latitude, longitude, messages
    return Archive(kind, name, form["grid"], *facts)


def _rhythm(kind, random):
    start = pd.Timestamp("2019-11-01") + pd.Timedelta(days=int(random.integers(0, 500)))
    if random.random() < 0.5:
        start = start.replace(day=1) if random.random() < 0.5 else pd.Timestamp(start.year, 1, 1)
    if kind == "monthly rain":
        edges = pd.date_range(start - pd.DateOffset(months=14), periods=89, freq="MS")
        rows = pd.DataFrame({"begin": edges[:-1], "end": edges[1:]})
        return rows.assign(run=rows.begin, since=rows.begin, held=rows.index.isin(range(14, 74)))
    strides = {
        "totals of short runs": [1, 3, 6],
        "totals in buckets": [3],
        "mean rates": [3, 6, 24],
    }
    stride = int(random.choice(strides.get(kind, [1, 3, 6, 12, 24, 24])))
    length = stride * (800 if stride == 24 else 500) // 24 * 24
    hours = np.arange(-MARGIN, length + MARGIN, stride)
    if kind == "thinning forecast":
        length, hours = 960, np.append(np.arange(-MARGIN, 72), np.arange(72, 960 + MARGIN, 6))
    if kind == "totals of short runs":
        start += 6 * HOUR
    runs = {"totals of short runs": 12, "totals in buckets": 12, "mean rates": 24}
    run = hours * 0 if kind in ONE_RUN else hours - hours % runs.get(kind, 1)
    since = {"totals since the start": hours * 0, "totals in buckets": hours - hours % 6}
    has_period = KINDS[kind][0] in ("rate", "amount")
    columns = {"begin": hours, "end": hours + stride * has_period, "run": run}
    columns["since"] = since.get(kind, hours)
    rows = pd.DataFrame({name: start + pd.to_timedelta(own, "h") for name, own in columns.items()})
    return rows.assign(held=(hours >= 0) & (hours < length))


def _weather(holds, random, shape):
    if holds == "state":
        return random.normal(280, 10, shape)
    if holds == "direction":
        return random.normal(10, 30, shape) % 360
    if holds == "code":
        return random.choice([0.0, 1, 5, 8], shape)
    # A third of the cells stay dry after the first step, so that only packing moves their totals.
    rain = random.exponential(2, shape) * (np.arange(shape[2]) % 3 > 0)
    rain[0] += 50
    return rain * (1e-4 if holds == "rate" else 1)


def _keys(kind, row, number, members):
    keys = {"class": "ea", "stream": "moda"} if kind == "monthly rain" else {"class": "rd"}
    if members > 1:
        keys |= {"stream": "enfo", "type": "pf", "productDefinitionTemplateNumber": 1}
    keys |= {"dataDate": int(f"{row.run:%Y%m%d}"), "dataTime": 100 * row.run.hour}
    keys["paramId"] = KINDS[kind][1]
    since, end = (row.since - row.run) // HOUR, (row.end - row.run) // HOUR
    if kind != "monthly rain":
        keys |= {"stepRange": f"{since}-{end}"} if end > since else {"step": end}
    return keys | ({"perturbationNumber": number} if members > 1 else {})


def _read(message, *names):
    handle = eccodes.codes_new_from_message(message)
    try:
        eccodes.codes_set(handle, "missingValue", 1e30)
        return [eccodes.codes_get_array(handle, name, float) for name in names]
    finally:
        eccodes.codes_release(handle)


def _centres(message):
    latitude, longitude = _read(message, "latitudes", "longitudes")
    return latitude, longitude % 360


def _decode(message):
    [values] = _read(message, "values")
    return np.where(values > 1e29, np.nan, values)
