"""Who asks for what, where and when: all drawn before a run starts, from one seed."""

from collections.abc import Iterator
from itertools import cycle
from typing import NamedTuple

import msgspec
import numpy as np

from cubelake.bench.workload.classes import CLASSES, SHARES
from cubelake.bench.workload.places import Atlas, Spot
from cubelake.errors import BadRequest, TooLarge

CITIES = 1000
MOST_REQUESTS = 500_000  # of one generator


class Traffic(msgspec.Struct, frozen=True):
    """`rate` is of all the generators together, in requests an hour."""

    rate: float
    seconds: float
    seed: int
    shares: dict[str, float] = msgspec.field(default_factory=SHARES.copy)
    identities: int = 2000
    generator: int = 0
    generators: int = 1


class Arrival(NamedTuple):
    due: float  # seconds into the run
    kind: str
    identity: int
    archive: int
    place: Spot
    turn: int  # among all generators' requests. It chooses the dates.


def draw_arrivals(traffic: Traffic, atlas: Atlas, archives: int) -> list[Arrival]:
    """One generator's Poisson stream. The streams of several add up to a Poisson stream."""
    if not 0 <= traffic.generator < traffic.generators:
        raise BadRequest(f"generators count from 0 to {traffic.generators - 1}")
    shares = np.array(list(traffic.shares.values()))
    if traffic.shares.keys() - CLASSES.keys() or not (shares.min() >= 0 < shares.sum() < np.inf):
        raise BadRequest(f"shares are weights, not all zero, for {', '.join(CLASSES)}")
    expected = traffic.rate / traffic.generators * traffic.seconds / 3600
    if not expected <= MOST_REQUESTS:
        raise TooLarge(f"one generator sends at most {MOST_REQUESTS:,} requests a run")

    rng = np.random.default_rng([traffic.seed, 1 + traffic.generator])
    dues = np.sort(rng.uniform(0, traffic.seconds, rng.poisson(expected)))
    kinds = rng.choice(list(traffic.shares), len(dues), p=shares / shares.sum())
    points = _points(traffic, atlas, rng)
    return [
        Arrival(
            due,
            kind,
            int(rng.integers(traffic.identities)),
            int(rng.integers(archives)),
            next(points) if kind == "point" else atlas.basin(CLASSES[kind].cells, rng),
            traffic.seed + number * traffic.generators + traffic.generator,
        )
        for number, (due, kind) in enumerate(zip(dues.tolist(), kinds.tolist(), strict=True))
    ]


def _points(traffic: Traffic, atlas: Atlas, rng: np.random.Generator) -> Iterator[Spot]:
    """Half are cities, by Zipf's law. The rest visit no cell twice until the grid is used up."""
    shared = np.random.default_rng([traffic.seed, 0])
    city_cells, other_cells = np.split(
        shared.permutation(len(atlas)), [min(CITIES, len(atlas) // 2)]
    )
    cities = [atlas.point_near(cell, shared) for cell in city_cells]
    popularity = np.cumsum(1 / np.arange(1, len(cities) + 1))
    fresh = cycle(other_cells[traffic.generator :: traffic.generators])
    while True:
        if rng.random() < 0.5:
            yield cities[np.searchsorted(popularity, rng.uniform(0, popularity[-1]))]
        else:
            yield atlas.point_near(next(fresh), rng)
