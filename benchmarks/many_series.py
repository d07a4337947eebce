"""A point in each of 1,000 series, as for an ensemble's profiles, until all are arrays.

python benchmarks/many_series.py DIR
"""

import sys
import time

import eccodes
import numpy as np

from cubelake.local import LocalCluster

MEMBERS, LEVELS, REPEATS = 50, 20, 60


def profiles() -> list[bytes]:
    """A field's values are its member, plus a 32nd of its level's place."""
    handle = eccodes.codes_grib_new_from_samples("regular_ll_pl_grib2")
    keys = {"setLocalDefinition": 1, "class": "od", "stream": "enfo", "type": "pf"}
    eccodes.codes_set_key_vals(handle, keys | {"productDefinitionTemplateNumber": 1})
    size, messages = eccodes.codes_get(handle, "numberOfDataPoints"), []
    for member, level in np.ndindex(MEMBERS, LEVELS):
        eccodes.codes_set_key_vals(handle, {"number": member + 1, "level": 25 * (level + 1)})
        eccodes.codes_set_values(handle, np.full(size, member + level / 32))
        messages.append(eccodes.codes_get_message(handle))
    return messages


def main(folder: str) -> None:
    expected = [member + level / 32 for level, member in np.ndindex(LEVELS, MEMBERS)]
    request = {"param": "t", "number": f"1/to/{MEMBERS}", "levelist": "all", "date": "all"}
    with LocalCluster(folder) as cluster:
        cluster.up().connect().ingest(profiles(), site="kestrel")
        for site in ("kestrel", "orca"):
            lake, waits = cluster.connect(site), []
            for repeat in range(REPEATS):
                point = {"type": "timeseries", "points": [[repeat % 50 + 5, 10]]}
                began = time.perf_counter()
                values = [own.values for own in lake.extract(request, feature=point).series()]
                waits.append(time.perf_counter() - began)
                assert np.ravel(values).tolist() == expected
            print(f"1,000 series, entering at {site}: {1000 * np.median(waits):.1f} ms")


if __name__ == "__main__":
    main(sys.argv[1])
