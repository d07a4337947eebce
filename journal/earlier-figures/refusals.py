"""What requests near and past the limits cost a gateway.

PYTHONPATH=. python journal/earlier-figures/refusals.py FOLDER
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

import msgspec
import numpy as np

from benchmarks.catalog import mb, ms, peak_memory, scrape
from cubelake.errors import CubelakeError
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster
from cubelake.local.control import fetch_from_gateway

GATEWAY = "kestrel-gateway-1"
POINT = {"type": "timeseries", "points": [[1, 1]]}


def query(**keys: object) -> bytes:
    return json.dumps({"request": {"param": "2t", "date": "19900101", **keys}}).encode()


def polygon(vertices: int) -> bytes:
    angles = np.linspace(0, 2 * np.pi, vertices, endpoint=False)
    ring = np.stack([10 + 5 * np.sin(angles), 30 + 5 * np.cos(angles)], axis=1).round(6)
    return query(feature={"type": "polygon", "shape": ring.tolist()})


def bodies() -> dict[str, bytes]:
    minutes = {"date": "00010101/to/99991231/by/1", "time": "0000/to/2359/by/0001"}
    many = "1/to/90000/by/1"
    return {
        "19,000 vertices": polygon(19_000),
        "999,000 vertices": polygon(999_000),
        "1,100,000 vertices": polygon(1_100_000),
        "empty lists": b'{"request":{"feature":[' + b"[]," * 21_000_000 + b"[]]}}",
        "nested lists": b'{"request":{"feature":[' + b"[[[[[[[[]]]]]]]]," * 380_000 + b"[]]}}",
        "999,000 keys": query(**{f"k{n}": 1 for n in range(999_000)}),
        "every minute": query(feature=POINT, **minutes),
        "levels by members": query(feature=POINT, levelist=many, number=many),
    }


def main(folder: str) -> None:
    cases = bodies()
    with LocalCluster(folder).up(sites=["kestrel"], gateways=1, tls=True) as cluster:
        cluster.connect().ingest(climate_field("icon", "2t", datetime(1990, 1, 1)))
        config, token = cluster.config, cluster.token

        def post(body: bytes) -> int:
            section, raw = config.sites["kestrel"].gateways[0], msgspec.Raw(body)
            try:
                fetch_from_gateway(config, section, "POST", "/v1/extract", raw, token=token)
            except CubelakeError as error:
                return error.status
            return 200

        def measure(name: str, times: int) -> None:
            scrape(cluster, GATEWAY)
            began = time.monotonic()
            with ThreadPoolExecutor(times) as threads:
                statuses = sorted(set(threads.map(post, [cases[name]] * times)))
            print(
                f"{times} x {name}: {statuses} in {time.monotonic() - began:.2f} s,"
                f" stall {ms(scrape(cluster, GATEWAY)['loop_worst_stall_seconds'])},"
                f" peak so far {mb(peak_memory(cluster, GATEWAY))}"
            )

        post(cases["19,000 vertices"])  # Loads the geometry.
        for name in cases:
            measure(name, 1)
        for name in ("1,100,000 vertices", "empty lists", "nested lists"):
            measure(name, 20)


if __name__ == "__main__":
    main(sys.argv[1])
