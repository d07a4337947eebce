"""Fields that release 0.1.0 named, dated or placed wrongly, and a lake in which it stored them.

`python -m tests.compatibility.store_misread_fields NAME` was run once with that release installed,
and once with the commit before 6e3cce1, which also misplaced cells.
"""

import sys
import tarfile
import tempfile

import eccodes
import numpy as np

from cubelake.local import LocalCluster
from tests import gribs
from tests.compatibility.store_a_cluster import FAR, PLACEHOLDER, SITE, STORED, without_owner

ARCHIVE, EARLIER_ARCHIVE = "0.1.0-misread", "0.1.0-misplaced"


def period(date, start, length, unit, end):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0}
    keys |= {"dataDate": date, "forecastTime": start, "indicatorOfUnitForTimeRange": unit}
    parts = zip(("year", "month", "day", "hour"), end, strict=True)
    keys |= {"lengthOfTimeRange": length} | {f"{p}OfEndOfOverallTimeInterval": v for p, v in parts}
    return gribs.message(keys, mars=False, seed=date + start)


def wind(day, param, relative):
    keys = {"paramId": param, "dataDate": 20200100 + day, "uvRelativeToGrid": relative}
    return gribs.message(keys, grid="rotated_ll", seed=day + param)


def sub_area(cells):
    """Producers differ on how many cells this has, and GRIB1 does not say."""
    rows = [20, 27, 36, 40, 45, 50, 60, 64, 72, 75, 80, 90]
    latitudes = list(eccodes.codes_get_gaussian_latitudes(32))
    keys = {"Nj": len(rows), "pl": rows, "dataDate": 20200101 + (cells == 64)}
    for end, row, longitude in (("First", 0, 61.4), ("Last", len(rows) - 1, 93)):
        keys[f"latitudeOf{end}GridPointInDegrees"] = latitudes[row]
        keys[f"longitudeOf{end}GridPointInDegrees"] = longitude
    return gribs.message(keys, edition=1, grid="reduced_gg", values=np.arange(cells), bits=11)


def cases():
    """By the key `case`, with the other keys that are set at ingest."""
    large = {"Ni": 400, "Nj": 400, "numberOfDataPoints": 160_000}
    large |= {"paramId": 165, "uvRelativeToGrid": 1}
    return {
        "months": [period(20210001 + 100 * m, 0, 1, 3, (2021, m + 1, 1, 0)) for m in range(1, 7)],
        # Only the second and third state another end than their steps give.
        "ends": [
            period(20200101, 24 * day + 6, 12, 1, (2020, 1, day + 1, 6 if day in (1, 2) else 18))
            for day in range(5)
        ],
        "totals": [gribs.message({"paramId": 228, "P1": h}, edition=1, seed=h) for h in (0, 6, 12)],
        "winds": [wind(day, p, day < 5) for day in range(1, 7) for p in (165, 166, 167)],
        "areas": [sub_area(58), sub_area(64)],
        "large": [gribs.message(large, grid="rotated_ll", values=np.arange(160_000) % 7)],
    }


def overrides(case):
    return {"case": case} | ({"date": "19990101", "expver": "set1"} if case == "totals" else {})


def main():
    with tempfile.TemporaryDirectory() as scratch:
        with LocalCluster(scratch).up(sites=[SITE], gateways=2) as cluster:
            for case, messages in cases().items():
                cluster.connect().ingest(messages, expires=FAR, stream=case, set=overrides(case))
        folder, config = cluster.folder, cluster.config_path
        config.write_text(config.read_text().replace(str(folder), PLACEHOLDER))
        with tarfile.open(STORED / f"{sys.argv[1]}.tar.xz", "w:xz") as archive:
            for name in ("lake.yaml", "data"):
                archive.add(folder / name, name, filter=without_owner)


if __name__ == "__main__":
    main()
