"""Makes the data that `climate_statistics.py` times: a lake of three sites, and plain arrays.

Thirty years on a regional 0.25 degree grid: daily rain, and 2 m temperature four times a day. No
field repeats. Values are multiples of a power of two, so that float32 holds them exactly.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from pathlib import Path

import click
import eccodes
import numpy as np
import shapely
from scipy.ndimage import zoom

from cubelake.local import LocalCluster

SITES = ("kestrel", "orca", "lynx")
NORTH, WEST, ROWS, COLUMNS, STEP = 60.0, 0.0, 100, 160, 0.25
FIRST, DAYS = datetime(1990, 1, 1), 10_957
PARAMS = {"tp": (228228, 24), "2t": (167, 6)}  # and the hours between fields


def values_of(param: str, when: datetime) -> np.ndarray:
    random = np.random.default_rng([when.toordinal(), when.hour, len(param) + ord(param[0])])
    weather = zoom(random.normal(size=(ROWS // 10, COLUMNS // 10)), 10, order=1)
    weather += random.normal(0, 0.03, weather.shape)
    if param == "tp":
        return np.rint(np.maximum(weather * 12, 0) * 128) / 128
    season, south = -np.cos(2 * np.pi * when.timetuple().tm_yday / 365), np.arange(ROWS)[:, None]
    kelvin = 277 + 0.13 * south + 10 * season - 4 * np.cos(when.hour / 4 - 0.5) + 4 * weather
    return np.rint(kelvin * 128) / 128


def write(folder: Path, param: str, site: str, steps: range) -> None:
    number, hours = PARAMS[param]
    array = np.load(folder / f"{param}.npy", mmap_mode="r+")
    handle = eccodes.codes_grib_new_from_samples("regular_ll_sfc_grib2")
    corners = {
        "First": (NORTH, WEST),
        "Last": (NORTH - STEP * (ROWS - 1), WEST + STEP * (COLUMNS - 1)),
    }
    keys = {"Ni": COLUMNS, "Nj": ROWS, "paramId": number}
    keys |= {f"{axis}DirectionIncrementInDegrees": STEP for axis in "ij"}
    for which, (north, east) in corners.items():
        keys |= {
            f"latitudeOf{which}GridPointInDegrees": north,
            f"longitudeOf{which}GridPointInDegrees": east,
        }
    for key, value in keys.items():
        eccodes.codes_set(handle, key, value)
    eccodes.codes_set_values(handle, values_of(param, FIRST).ravel())
    eccodes.codes_set(handle, "packingType", "grid_ccsds")

    def field(step: int) -> bytes:
        when = FIRST + timedelta(hours=hours * step)
        array[step] = values = values_of(param, when)
        eccodes.codes_set(handle, "dataDate", int(f"{when:%Y%m%d}"))
        eccodes.codes_set(handle, "dataTime", when.hour * 100)
        eccodes.codes_set(handle, "stepRange", "0-24" if param == "tp" else "0")
        eccodes.codes_set(handle, "bitsPerValue", 14)
        eccodes.codes_set_values(handle, values.ravel())
        return eccodes.codes_get_message(handle)

    LocalCluster(folder / "lake").connect(site).ingest(map(field, steps), stream=param)


def sub_basins(count: int) -> list[shapely.Polygon]:
    """They tile a basin of about the Danube's size, with a vertex every 2 km."""
    random, basin = (
        np.random.default_rng(1),
        shapely.affinity.scale(shapely.Point(19, 46).buffer(1), 10, 3.5),
    )
    seeds = shapely.points(random.uniform([9, 42.5], [29, 49.5], (4 * count, 2)))
    seeds = shapely.multipoints(seeds[shapely.contains(basin, seeds)][:count])
    tiles = shapely.intersection(shapely.get_parts(shapely.voronoi_polygons(seeds)), basin)

    def bent(points: np.ndarray) -> np.ndarray:
        return points + 0.03 * np.sin(13 * points[:, ::-1]) + 0.005 * np.sin(71 * points[:, ::-1])

    return list(shapely.transform(shapely.segmentize(tiles, 0.02), bent))


@click.command(help=__doc__)
@click.argument("folder", type=Path)
def main(folder: Path) -> None:
    folder.mkdir(parents=True)
    features = [
        {"type": "Feature", "geometry": shape.__geo_interface__, "properties": {"id": at}}
        for at, shape in enumerate(sub_basins(300))
    ]
    (folder / "basins.geojson").write_text(
        json.dumps({"type": "FeatureCollection", "features": features})
    )
    cities = np.random.default_rng(2).uniform([36, 1], [59, 39], (200, 2)).round(4)
    np.savetxt(folder / "cities.csv", cities, "%.4f", ",", header="latitude,longitude", comments="")
    with LocalCluster(folder / "lake").up(sites=SITES, nodes=3, copies=1) as cluster:
        with ProcessPoolExecutor() as pool:
            work = []
            for param, (_, hours) in PARAMS.items():
                count = DAYS * 24 // hours
                np.lib.format.open_memmap(
                    folder / f"{param}.npy", "w+", np.float32, (count, ROWS, COLUMNS)
                )
                for at, site in enumerate(SITES):  # The sites change in the middle of a day.
                    steps = range(count * at // 3, count * (at + 1) // 3)
                    work.append(pool.submit(write, folder, param, site, steps))
            for each in work:
                each.result()
        cluster.connect().seal()


if __name__ == "__main__":
    main()
