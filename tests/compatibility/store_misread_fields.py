"""Fields that release 0.1.0 named, dated or placed wrongly, and a lake in which it stored them.

Run `python -m tests.compatibility.store_misread_fields` with that release installed. It was run
once: the archive stands for what is on users' disks.
"""

import tarfile
import tempfile

import numpy as np

from cubelake.local import LocalCluster
from tests import gribs
from tests.compatibility.store_a_cluster import FAR, PLACEHOLDER, SITE, STORED, without_owner

ARCHIVE = "0.1.0-misread"


def period(date, start, length, unit, end):
    keys = {"productDefinitionTemplateNumber": 8, "typeOfStatisticalProcessing": 0}
    keys |= {"dataDate": date, "forecastTime": start, "indicatorOfUnitForTimeRange": unit}
    parts = zip(("year", "month", "day", "hour"), end, strict=True)
    keys |= {"lengthOfTimeRange": length} | {f"{p}OfEndOfOverallTimeInterval": v for p, v in parts}
    return gribs.message(keys, mars=False, seed=date + start)


def wind(day, param, relative):
    keys = {"paramId": param, "dataDate": 20200100 + day, "uvRelativeToGrid": relative}
    return gribs.message(keys, grid="rotated_ll", seed=day + param)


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
        with tarfile.open(STORED / f"{ARCHIVE}.tar.xz", "w:xz") as archive:
            for name in ("lake.yaml", "data"):
                archive.add(folder / name, name, filter=without_owner)


if __name__ == "__main__":
    main()
