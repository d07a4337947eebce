"""Loses as many nodes as the code allows, then shrinks and grows the site, checking every answer.

python -m checks.losses --nodes 14
"""

import random
import shutil
import tempfile
import time
from collections.abc import Callable
from datetime import datetime, timedelta

import click
import numpy as np

from cubelake.client import Lake
from cubelake.client.read.download import GribBytes
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

SITE, NSIDE, PARAMS = "kestrel", 64, ("2t", "msl", "tcc", "avg_tprate")
DAYS = [datetime(1990, 1, 1) + timedelta(day) for day in range(300)]
SETTINGS = {"volume_bytes": 4 << 20, "lane_step_bytes": 1, "repair_after": 20, "scrub_pause": 1}
LONGEST_WAIT = 120.0


class Archive:
    def __init__(self, lake: Lake, dice: random.Random) -> None:
        self._lake, self._dice = lake, dice
        self._sent = {
            p: [climate_field("icon", p, day, nside=NSIDE) for day in DAYS] for p in PARAMS
        }
        self._values = {p: np.array(list(map(decode, own))) for p, own in self._sent.items()}
        lake.ingest(b"".join(b"".join(step) for step in zip(*self._sent.values(), strict=True)))
        lake.seal()

    def check(self) -> None:
        """Points and boxes from pole to pole, so in every shard, and all of one variable."""
        request = {"model": "icon", "param": list(PARAMS), "date": "all"}
        for south in range(-88, 80, 8):
            west = self._dice.uniform(0, 330)
            point = {"type": "timeseries", "points": [[south, west]]}
            box = {"type": "boundingbox", "points": [[south, west], [south + 15, west + 25]]}
            for feature in (point, box):
                found = list(self._lake.extract(request, feature=feature).series())
                assert sorted(series.name for series in found) == sorted(PARAMS)
                for series in found:
                    expected = self._values[series.name][:, series.index]
                    assert series.values.tobytes() == expected.tobytes()
        param = self._dice.choice(PARAMS)
        whole = self._lake.download(request | {"param": param})
        assert isinstance(whole, GribBytes)
        assert list(map(bytes, whole.messages())) == self._sent[param]


@click.command()
@click.option("--nodes", default=14, show_default=True)
@click.option("--rounds", default=10, show_default=True, help="Sets of nodes to kill or pause.")
@click.option("--seed", default=1, show_default=True)
def main(nodes: int, rounds: int, seed: int) -> None:
    dice = random.Random(seed)
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        lake = cluster.up(sites=(SITE,), gateways=1, nodes=nodes, settings=SETTINGS).connect()
        archive, names = Archive(lake, dice), cluster.names(role="node")
        parity = lake.status()["code"][1]

        def megabytes() -> list[float]:
            return [node["used_bytes"] / 1e6 for node in lake.status()["nodes"] if node["up"]]

        def settle(what: str, is_done: Callable[[], object] = lambda: True) -> None:
            began = time.monotonic()
            while True:
                archive.check()
                status = lake.status()
                if is_done() and not (status["missing_copies"] or status["repairs_waiting"]):
                    break
                assert time.monotonic() < began + LONGEST_WAIT, f"{what}: {megabytes()}"
            archive.check()
            held = " ".join(f"{size:.0f}" for size in megabytes())
            click.echo(f"{what}: {time.monotonic() - began:.0f} s, {status['code']}, MB {held}")

        for number in range(rounds):
            lost = dice.sample(names, parity)
            (cluster.pause if number % 2 else cluster.kill)(*lost)
            archive.check()
            (cluster.resume if number % 2 else cluster.start)(*lost)
            settle(f"{'Paused' if number % 2 else 'Killed'} {' '.join(lost)}")

        cluster.kill(*(lost := dice.sample(names, parity)))
        for name in lost:
            shutil.rmtree(cluster.data(name))
        settle(f"Lost {parity} for good")
        cluster.kill(*(more := dice.sample(sorted({*names} - {*lost}), lake.status()["code"][1])))
        archive.check()
        cluster.start(*lost, *more)
        settle("Replaced them", lambda: len(megabytes()) == nodes and _is_even(megabytes()))
        lake.drain(names[0])
        settle("Drained one", lambda: not lake.status()["nodes"][0]["volumes"])
        lake.drain(names[0], drain=False)
        cluster.up(nodes=nodes + 3)
        settle("Added three", lambda: len(megabytes()) == nodes + 3 and _is_even(megabytes()))


def _is_even(sizes: list[float]) -> bool:
    return min(sizes) > 0.65 * sum(sizes) / len(sizes)


if __name__ == "__main__":
    main()
