"""Many runs, and many subscribers."""

import functools
import multiprocessing
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

import numpy as np

import cubelake
from benchmarks.hard_traffic.rig import DAY, FIRST, Checked, Pool, Trial, measure, point
from cubelake.client.lake import Lake
from cubelake.grib.synthetic import climate_field

RUN, CLIENT_PROCESSES = {"model": "icon", "param": "2t"}, 12


def runs(trial: Trial) -> None:
    """Listing 10,000 runs at three sites."""
    count = round(10_000 * trial.scale)
    names = [np.base_repr(36**3 * 10 + run, 36).lower() for run in range(count)]
    steps = b"".join(
        climate_field("icon", param, FIRST + timedelta(day), nside=1, keys={"expver": "zzzz"})
        for day in range(4)
        for param in ("2t", "msl")
    )

    def load(lake: Lake) -> None:
        def ingest(first: int) -> None:
            own = (steps.replace(b"zzzz", name.encode()) for name in names[first : first + 100])
            lake.ingest(b"".join(own), site=list(lake.sites)[first % 3])

        with ThreadPoolExecutor(6) as threads:
            list(threads.map(ingest, range(0, count, 100)))

    def ask(lake: Lake) -> Checked:
        found = [(one.keys["expver"], one.fields) for one in lake.simulations().simulations]
        return found, lambda: np.testing.assert_equal(found, [(name, 8) for name in names])

    with trial.lake("runs", load, ("orca", "lynx", "kestrel")) as cluster:
        lake = cluster.connect("orca")
        time.sleep(15)
        for label in f"Listing {count} runs", "Again":
            measure(cluster, label, lambda: ask(lake))
        cluster.stop("orca-gateway-1")
        cluster.start("orca-gateway-1")
        measure(cluster, "After a restart", lambda: ask(lake))


def _subscribe(folder: Path, pool: Pool, tokens: list[str], days: range, told: Any) -> None:
    """In a process of its own. Each thread wants its own point of each step."""
    lakes = [cubelake.connect(folder, site=site) for site in cubelake.connect(folder).sites]
    after = list(lakes[0].subscribe(RUN, timeout=0))[-1].position
    places = np.random.default_rng().uniform([-70, 0], [70, 360], (len(tokens), 2)).tolist()

    def follow(lake: Lake, place: list[float]) -> None:
        for day, event in zip(days, lake.subscribe(RUN, after=after), strict=False):
            heard, refusals, result = time.time(), 0, None
            while result is None:
                try:
                    result = lake.extract(event.key, feature=point() | {"points": [place]})
                except cubelake.Overloaded as error:
                    refusals += 1
                    time.sleep(error.retry_after or 1)
            done, [series] = time.time(), result.series()
            is_right = np.array_equal(series.values, pool.values([day], series.index))
            told.put((heard, done, refusals, is_right))

    for number, (token, place) in enumerate(zip(tokens, places, strict=True)):
        threading.Thread(target=follow, args=(lakes[number % 3].with_token(token), place)).start()
        time.sleep(0.01)
    told.put(None)


def herd(trial: Trial) -> None:
    """2,000 subscribers hear of a step, and each at once asks for its own point of it."""
    pool, count, days = Pool(32, trial.seed), round(2000 * trial.scale), range(80, 83)
    fork = multiprocessing.get_context("fork")
    told, sites = fork.SimpleQueue(), ("orca", "lynx", "kestrel")

    def step(lake: Lake, day: int) -> Checked:
        lake.ingest(pool.field(day, FIRST + day * DAY))
        saved, facts = time.time(), np.array([told.get() for _ in range(count)])
        heard, _, refusals, are_right = facts.T
        print(f"All heard in {(heard.max() - saved) * 1000:.0f} ms; {refusals.sum():.0f} refusals")
        return None, lambda: np.testing.assert_equal(are_right, 1)

    def load(lake: Lake) -> None:
        pool.load(lake, np.arange(days[0]), DAY)

    with (
        TemporaryDirectory() as folder,
        replace(trial, folder=Path(folder)).lake("herd", load, sites, gateways=2) as cluster,
    ):
        lake = cluster.connect()
        with ThreadPoolExecutor(8) as threads:
            issued = threads.map(lambda n: lake.issue_token(f"analyst-{n}", "read"), range(count))
            tokens = [own["token"] for own in issued]
        crowds = [
            fork.Process(
                target=_subscribe,
                args=(cluster.folder, pool, own.tolist(), days, told),
                daemon=True,
            )
            for own in np.array_split(tokens, CLIENT_PROCESSES)
        ]
        for crowd in crowds:
            crowd.start()
        assert not any(told.get() for _ in crowds)
        for day in days:
            time.sleep(2)
            measure(cluster, f"{count} subscribers' points", functools.partial(step, lake, day))
        for crowd in crowds:
            crowd.join()
