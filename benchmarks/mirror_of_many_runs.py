"""What a mirror of many runs costs the two gateways.

    python -m benchmarks.mirror_of_many_runs [--runs 300]

It copies runs of two small steps, and then compares them all again, as it does after a restart.
Every field is read back from the mirror.
"""

import tempfile
import time

import click
import psutil

from benchmarks.site_trouble import day
from cubelake.grib.synthetic import climate_field
from cubelake.local import LocalCluster


@click.command(help=__doc__)
@click.option("--runs", default=300)
def main(runs: int) -> None:
    keys = [{"expver": f"{number:04}"} for number in range(runs)]
    fields = [climate_field("icon", "2t", day(n), nside=2, keys=k) for k in keys for n in (0, 1)]
    with tempfile.TemporaryDirectory() as folder, LocalCluster(folder) as cluster:
        cluster.up(sites=["orca", "lynx"], gateways=1, nodes=1, copies=1)
        cluster.connect("orca").ingest(fields)
        lake = cluster.connect("lynx")
        gateways = [psutil.Process(cluster.pid(name)) for name in cluster.names(None, "gateway")]
        for work in "copying", "comparing":
            began, before = time.time(), [sum(one.cpu_times()[:2]) for one in gateways]
            lake.mirror({"expver": "all"}, "lynx")
            while (lake.mirrors("lynx")[0].caught_up or 0) < began:
                time.sleep(1)
            after = [sum(one.cpu_times()[:2]) for one in gateways]
            click.echo(
                f"{work}: {time.time() - began:.0f} s, with {after[0] - before[0]:.1f} s of CPU at"
                f" the source and {after[1] - before[1]:.1f} s at the target"
            )
        everything = {"expver": "all", "param": "2t", "date": "all", "site": "lynx"}
        assert sorted(lake.download(everything).messages()) == sorted(fields)


if __name__ == "__main__":
    main()
