"""Time the main point series through each front end, and beside large CoverageJSON.

cubelake up DIR --copies 1 --detach && cubelake bench load DIR
python benchmarks/front_ends.py DIR [NSIDE]
"""

import functools
import io
import json
import logging
import multiprocessing
import statistics
import sys
import tempfile
import time
from pathlib import Path

import earthkit.data
import numpy as np
import pandas
import requests
import xarray
from owslib.ogcapi.edr import EnvironmentalDataRetrieval
from polytope.api import Client

import cubelake
from cubelake.demo.archive import Archive
from cubelake.local import LocalCluster

RUNS, ROUNDS = 9, 3
BYSTANDER_RUNS = {"Python client, to arrays": 200, "polytope-client, parsed": 100}
ARCHIVE = Archive()
random = np.random.default_rng(0)


def point():
    """A new one each time, so that no client's cache can answer."""
    return [round(random.uniform(-60, 60), 2), round(random.uniform(-180, 180), 2)]


def request(at):
    return ARCHIVE.request() | {"feature": {"type": "timeseries", "points": [at]}}


def basin(nside):
    """Of about 1,000 cells."""
    side = 29 * 64 / nside
    box = {"type": "boundingbox", "points": [[-15, -75], [side - 15, side - 75]]}
    return ARCHIVE.request() | {"feature": box}


def polytope_settings(cluster, token):
    return {"address": cluster.url(), "insecure": True, "user_key": token, "quiet": True}


def routes(cluster, folder):
    """Each gives the number of values that reached the caller."""
    lake, headers = cluster.connect(), {"Authorization": f"Bearer {cluster.token}"}
    settings = polytope_settings(cluster, cluster.token) | {"config_path": folder}
    client, session, url = Client(**settings), requests.Session(), cluster.url()
    edr = EnvironmentalDataRetrieval(url + "/edr", headers=headers)
    collections = edr.data()

    def in_coverages(document):
        return sum(
            len(own["values"]) for c in document["coverages"] for own in c["ranges"].values()
        )

    def in_dataset(dataset):
        return sum(own.size for own in dataset.data_vars.values() if "part_of" not in own.attrs)

    def formatted(form, at):
        body = {"request": request(at)}
        return session.post(f"{url}/v1/extract?format={form}", json=body, headers=headers).content

    def netcdf(at):
        (folder / "a.nc").write_bytes(formatted("netcdf", at))
        return in_dataset(xarray.load_dataset(folder / "a.nc"))

    def polytope(at):
        client.retrieve("cubelake", request(at), str(folder / "a.covjson"))
        return in_coverages(json.loads((folder / "a.covjson").read_bytes()))

    def through_earthkit(at):
        got = earthkit.data.from_source(
            "polytope", "cubelake", request(at), stream=False, **settings
        )
        return in_dataset(got.to_xarray())

    def owslib(at):
        query = functools.partial(edr.query_data, coords=f"POINT({at[1]} {at[0]})")
        return sum(in_coverages(query(each, "position")) for each in collections)

    return {
        "Python client, to arrays": lambda at: sum(
            each.values.size for each in lake.extract(request(at)).series()
        ),
        "format=json, parsed": lambda at: sum(
            len(each["values"]) for each in json.loads(formatted("json", at))["series"]
        ),
        "format=covjson, parsed": lambda at: in_coverages(json.loads(formatted("covjson", at))),
        "format=csv, to pandas": lambda at: len(pandas.read_csv(io.BytesIO(formatted("csv", at)))),
        "format=netcdf, to xarray": netcdf,
        "polytope-client, parsed": polytope,
        "earthkit-data, to xarray": through_earthkit,
        "OWSLib, a query a model": owslib,
    }


def timed(ask, runs):
    seconds = []
    for _ in range(runs):
        at, began = point(), time.perf_counter()
        values = ask(at)
        seconds.append(time.perf_counter() - began)
        assert values == ARCHIVE.fields, values
    return seconds


def build_large(url, token, large, stop, built):
    """Asks for Polytope's CoverageJSON of a basin, and fetches it, again and again."""
    session = requests.Session()
    session.headers["Authorization"] = f"Bearer {token}"
    body = {"verb": "retrieve", "request": json.dumps(large)}
    while not stop.is_set():
        began = time.perf_counter()
        poll = session.post(f"{url}/api/v1/requests/cubelake", json=body).headers["Location"]
        while (got := session.get(poll, stream=True)).status_code == 202:
            got.close()
        got.raise_for_status()
        ready = time.perf_counter() - began
        built.put((ready, sum(map(len, got.iter_content(1 << 20)))))
        session.delete(poll)


def extract_large(url, token, large, stop, built):
    """The control: the same basin through the Python client, with nothing to encode."""
    lake = cubelake.connect(url, token=token)
    while not stop.is_set():
        result = lake.extract(large)
        built.put((result.seconds, result.bytes_moved))


def beside(cluster, asks, large):
    """The loads take turns, so that the machine's own drift falls on all of them."""
    spawn = multiprocessing.get_context("spawn")
    tokens = [cluster.connect().issue_token(f"heavy-{n}", "read")["token"] for n in range(2)]
    loads = {"nothing": None, "basins as frames": extract_large, "as CoverageJSON": build_large}
    manager, seconds = spawn.Manager(), {}
    built = {load: manager.Queue() for load in loads}
    for load in [*loads] * ROUNDS:
        stop, done = spawn.Event(), built[load].qsize()
        heavy = [
            spawn.Process(target=loads[load], args=(cluster.url(), token, large, stop, built[load]))
            for token in (tokens if loads[load] else [])
        ]
        for process in heavy:
            process.start()
        while heavy and built[load].qsize() == done and all(each.is_alive() for each in heavy):
            time.sleep(0.1)
        for name, ask in asks.items():
            seconds.setdefault((name, load), []).extend(timed(ask, BYSTANDER_RUNS[name]))
        stop.set()
        for process in heavy:
            process.join()
    for (name, load), own in sorted(seconds.items()):
        median, p99 = np.percentile(own, [50, 99]) * 1e3
        print(f"{name:26} beside {load:18} median {median:4.0f} ms, p99 {p99:4.0f} ms")
    for load, queue in list(built.items())[1:]:
        ready, sizes = zip(*(queue.get() for _ in range(queue.qsize())), strict=True)
        print(f"{load}: {len(ready)} of {sizes[0] / 1e6:,.0f} MB, {statistics.median(ready):.1f} s")


def main(folder, nside=64):
    logging.disable(logging.INFO)
    earthkit.data.config.autosave = False
    earthkit.data.config.set("cache-policy", "off")
    cluster = LocalCluster(folder)
    with tempfile.TemporaryDirectory() as scratch:
        asks = routes(cluster, Path(scratch))
        for name, ask in asks.items():
            first, *rest = (1e3 * each for each in timed(ask, 1 + RUNS))
            spread = f"({min(rest):.0f} to {max(rest):.0f})"
            print(f"{name:28} {statistics.median(rest):5.0f} ms {spread}, first {first:.0f} ms")
        beside(cluster, {name: asks[name] for name in BYSTANDER_RUNS}, basin(int(nside)))


if __name__ == "__main__":
    main(*sys.argv[1:])
