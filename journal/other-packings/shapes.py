"""Seals archives of many shapes with the default settings, and reads a series from each."""

import random
import statistics
import time
from collections.abc import Callable, Iterator
from datetime import datetime, timedelta
from typing import Any, NamedTuple

import click
import eccodes
import numpy as np

from benchmarks.sealing import counted, on_disk, site
from cubelake.grib import decode

NI, NJ, FIRST, PARAMS = 211, 107, datetime(2001, 1, 1), (167, 151, 165)
GRID = {
    "Ni": NI,
    "Nj": NJ,
    "latitudeOfFirstGridPointInDegrees": 79.5,
    "latitudeOfLastGridPointInDegrees": -79.5,
    "longitudeOfFirstGridPointInDegrees": 0,
    "longitudeOfLastGridPointInDegrees": 315,
    "iDirectionIncrementInDegrees": 1.5,
    "jDirectionIncrementInDegrees": 1.5,
}
MARS = {"setLocalDefinition": 1, "localDefinitionNumber": 1, "class": "od", "expver": "0001"}
Keys = dict[str, Any]


def at(days: float, **more: Any) -> Keys:
    when = FIRST + timedelta(days)
    return {"dataDate": int(f"{when:%Y%m%d}"), "dataTime": 100 * when.hour, **more}


def days(count: int, together: int = 100) -> list[list[Keys]]:
    return [list(map(at, range(d, min(count, d + together)))) for d in range(0, count, together)]


def smooth(dice: np.random.Generator) -> np.ndarray:
    return 280 + dice.normal(0, 0.05, (NJ, NI)).cumsum(0).cumsum(1).ravel()


def at_sea(dice: np.random.Generator) -> np.ndarray:
    return np.where(smooth(np.random.default_rng(0)) > 280, smooth(dice), 9999)


class Shape(NamedTuple):
    uploads: list[list[Keys]]  # each of all three parameters
    keys: Keys = {}
    values: Callable[[np.random.Generator], np.ndarray] = smooth
    packing: str = "grid_ccsds"


RUN = {"stream": "oper", "type": "fc"}
ENSEMBLE = {"stream": "enfo", "type": "pf", "productDefinitionTemplateNumber": 1}
SHAPES = {
    "hourly": Shape([[at(0, step=h) for h in range(d, d + 123)] for d in range(0, 4551, 123)]),
    "analyses": Shape(days(2311), {"type": "an"}),
    "runs": Shape([[at(d / 2, step=s) for s in range(0, 42, 6)] for d in range(397)]),
    "runs-of-a-step": Shape(days(1009, 1)),
    "ensemble": Shape(
        [[at(d, step=s, number=n) for s in (0, 6, 12) for n in range(1, 51)] for d in range(19)],
        ENSEMBLE,
    ),
    "backfill": Shape(random.Random(1).sample(days(2311, 11), 211), {"type": "an"}),
    "bitmap": Shape(days(2311), {"type": "an", "bitmapPresent": 1}, at_sea),
    "constant": Shape(days(2311), {"type": "an"}, lambda dice: np.full(NI * NJ, dice.random())),
    "complex": Shape(days(701), {"type": "an"}, packing="grid_complex_spatial_differencing"),
    "jpeg": Shape(days(701), {"type": "an"}, packing="grid_jpeg"),
}


def uploads_of(shape: Shape) -> Iterator[list[bytes]]:
    """Values repeat after 60 fields, which no part of the sealed form gains from."""
    handles, turn = [], 0
    for seed in range(60):
        handles.append(handle := eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2"))
        own = {"packingType": shape.packing, "bitsPerValue": 14}
        eccodes.codes_set_key_vals(handle, GRID | MARS | RUN | own | shape.keys)
        eccodes.codes_set_values(handle, shape.values(np.random.default_rng(seed)))
    for upload in shape.uploads:
        messages = []
        for keys in upload:
            for param in PARAMS:
                handle = handles[turn % 20 * 3 + PARAMS.index(param)]
                if turn < 20:
                    eccodes.codes_set(handle, "paramId", param)
                for key, value in keys.items():
                    eccodes.codes_set(handle, key, value)
                messages.append(eccodes.codes_get_message(handle))
            turn += 1
        yield messages


def milliseconds(lake: Any, request: Keys, side: float) -> float:
    dice, waits = random.Random(1), []
    for _ in range(15):
        south, west = dice.uniform(-60, 40), dice.uniform(0, 280)
        box = {"type": "boundingbox", "points": [[south, west], [south + side, west + side]]}
        began = time.perf_counter()
        list(lake.extract(request, feature=box).series())
        waits.append(1e3 * (time.perf_counter() - began))
    return statistics.median(waits)


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(SHAPES)))
@click.option("--nodes", default=6, show_default=True)
def main(names: tuple[str, ...], nodes: int) -> None:
    click.echo(
        "| | Fields | Sealed after, s | Stripes | Disk | Times sealed | Point, ms | Box | All |"
    )
    for name in names or SHAPES:
        with site(nodes) as (cluster, lake):
            axes = ["date", "time", "step", *["number"] * (name == "ensemble")]
            request: Keys = {"param": list(PARAMS)} | dict.fromkeys(axes, "all")
            empty, sent = on_disk(cluster), []
            for messages in uploads_of(SHAPES[name]):
                lake.ingest(b"".join(messages))
                sent += messages
            began, size = time.monotonic(), sum(map(len, sent))
            while lake.status()["unsealed_share"] or any(cluster.folder.glob("data/**/*.data")):
                time.sleep(0.2)
            took = time.monotonic() - began
            time.sleep(3)  # for merges
            cells = [
                f"{name} | {len(sent):,} | {took:.0f}",
                max(node["volumes"] for node in lake.status()["nodes"]),
                f"{(on_disk(cluster) - empty) / size:.2f}",
                f"{counted(lake, 'sealed_bytes') / size:.1f}",
                f"{milliseconds(lake, request, 1.5):.0f} | {milliseconds(lake, request, 18):.0f}",
            ]
            began = time.monotonic()
            whole = lake.download(request).messages()
            cells.append(f"{size / 1e6 / (time.monotonic() - began):.0f} MB/s")
            assert sorted(map(bytes, whole)) == sorted(sent)
            check_values(lake, request, sent)
            click.echo(f"| {' | '.join(map(str, cells))} |")


def check_values(lake: Any, request: Keys, sent: list[bytes]) -> None:
    """That each of the 60 rows of values comes as often as it was sent."""
    box = {"type": "boundingbox", "points": [[-10, 100], [10, 120]]}
    found = list(lake.extract(request, feature=box).series())
    cut = [decode(message)[found[0].index].tobytes() for message in sent[:60]]
    rows = [row.tobytes() for series in found for row in series.values]
    assert sorted(rows) == sorted(cut[at % 60] for at in range(len(sent)))


if __name__ == "__main__":
    main()
