"""Series from a site of 14 nodes while one node is slow, paused or dead."""

import random
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from functools import partial

import click
import numpy as np
import psutil
from sealing import PARAMS, TRUE_SIZE_STEPS, features, ingest, made, site, synthetic_steps

NSIDE = 64
REQUEST = {"model": "icon", "param": list(PARAMS), "date": "all"}


@contextmanager
def stopped(process: psutil.Process, seconds: float) -> Iterator[None]:
    """Again and again, with 5 ms to run in between."""
    done = threading.Event()

    def throttle() -> None:
        while not done.wait(0.005):
            process.suspend()
            done.wait(seconds)
            process.resume()

    (thread := threading.Thread(target=throttle)).start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@click.command(context_settings={"show_default": True})
@click.option("--nodes", default=14)
@click.option("--days", default=5440)
@click.option("--seconds", default=8.0, help="Of each state.")
def main(nodes: int, days: int, seconds: float) -> None:
    field = len(synthetic_steps(NSIDE, 1, range(1))) // len(PARAMS)
    layout = {"volume_bytes": TRUE_SIZE_STEPS * field, "lane_step_bytes": field // 2}
    with site(nodes, repair_after=3600, **layout) as (cluster, lake):
        ingest(lake, made(partial(synthetic_steps, NSIDE, 1), days))
        lake.seal()
        places = features(NSIDE, random.Random(1))

        def measure(state: str) -> None:
            waits: dict[str, list[float]] = {name: [] for name in places}
            end = time.monotonic() + seconds
            while time.monotonic() < end:
                for name in (*["point"] * 8, *places):
                    began = time.perf_counter()
                    list(lake.extract(REQUEST, feature=places[name]()).series())
                    waits[name].append(1e3 * (time.perf_counter() - began))
            cells = (np.percentile(own, [50, 99, 100]).round() for own in waits.values())
            click.echo(
                f"| {state} | " + " | ".join("{:.0f}, {:.0f}, {:.0f}".format(*c) for c in cells)
            )

        click.echo(f"| p50, p99 and most, ms | {' | '.join(places)}")
        victim = max(lake.status()["nodes"], key=lambda node: node["used_bytes"])["name"]
        for state, pause in (("warming", 0), ("healthy", 0), ("slow", 0.2), ("paused", 3600)):
            with stopped(psutil.Process(cluster.pid(victim)), pause) if pause else nullcontext():
                measure(state)
            time.sleep(2)
        cluster.kill(victim)
        measure("dead")


if __name__ == "__main__":
    main()
