"""The CPU of a point of a run that has been copied, against one that has not.

    python -m benchmarks.copied_run [--days 3000]

Orca holds two runs that are alike, and Lynx a copy of one. Trials of the two take turns, with a new
place and new dates for each request. The CPU is that of the lake's processes, without the client.
"""

import tempfile
import time

import click
import numpy as np
import psutil

from benchmarks.site_trouble import day
from cubelake.grib import decode
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster

PARAMS = "2t", "msl", "10u", "10v"
TRIALS = [(run, site) for site in ("orca", "lynx") for run in ("once", "copy")]


@click.command(help=__doc__)
@click.option("--days", default=3000)
@click.option("--requests", default=50, help="In each trial.")
@click.option("--rounds", default=40)
def main(days: int, requests: int, rounds: int) -> None:
    dice, stored = np.random.default_rng(), {}
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        cluster.up(sites=["orca", "lynx"], gateways=1)
        lakes = {site: cluster.connect(site) for site in ("orca", "lynx")}
        for run in "once", "copy":
            keys = {"expver": run}
            steps = [
                [climate_field("icon", name, day(number), nside=8, keys=keys) for name in PARAMS]
                for number in range(days)
            ]
            lakes["orca"].ingest([field for step in steps for field in step])
            stored[run] = np.array([list(map(decode, step)) for step in steps])
        lakes["lynx"].copy({"expver": "copy"}, "lynx", "1d")
        for site, lake in lakes.items():
            lake.seal(site=site)
        processes = [psutil.Process(pid) for pid in map(cluster.pid, cluster.names())]

        def cpu_seconds() -> float:
            return sum(sum(one.cpu_times()[:2]) for one in processes)

        def ask(run: str, site: str) -> int:
            first, last = dice.integers(days // 10), days - 1 - dice.integers(days // 10)
            dates = f"{day(int(first)):%Y%m%d}/to/{day(int(last)):%Y%m%d}"
            point = {"type": "timeseries", "points": [dice.uniform(-80, 80, 2).tolist()]}
            request = {"expver": run, "param": PARAMS, "date": dates, "feature": point}
            for series in (result := lakes[site].extract(request)).series():
                own = stored[run][first : last + 1, PARAMS.index(series.name)]
                assert np.array_equal(series.values, own[:, series.index])
            return result.site_bytes

        time.sleep(3)  # for the sites to hear of each other's runs
        figures = np.zeros((len(TRIALS), rounds, 2))
        for turn in range(rounds):
            for at, trial in enumerate(TRIALS):
                before, crossed = cpu_seconds(), sum(ask(*trial) for _ in range(requests))
                figures[at, turn] = 1e3 * (cpu_seconds() - before) / requests, crossed / requests
    for (run, site), (cpu, crossed) in zip(TRIALS, figures.transpose(0, 2, 1), strict=True):
        click.echo(
            f"{'copied' if run == 'copy' else 'single'}, asked at {site}: {cpu.mean():.2f} ms,"
            f" {crossed.mean():,.0f} bytes over the link"
        )


if __name__ == "__main__":
    main()
