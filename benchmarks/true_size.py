"""Ingest of 100 MB fields at one site, timed until saved and until the series copy is whole.

Making such a field takes longer than saving it, so each variable's is made once and redated.
"""

import multiprocessing
import secrets
import struct
import time
from datetime import datetime, timedelta

import click
import numpy as np

import cubelake
from cubelake.bench.crew import sleep_until
from cubelake.grib import decode
from cubelake.grib.sections import only_field
from cubelake.grib.synthetic import climate_field

FIRST_DAY = datetime(2020, 1, 1)
POINT = {"type": "timeseries", "points": [[48.86, 2.35]]}
REFERENCE_TIME = 12  # its offset in section 1


def write(access: dict, fields: list[bytes], expver: str, steps: int, start: float) -> float:
    """Returns when the last step was acknowledged."""
    lake, messages = cubelake.connect(**access), [bytearray(field) for field in fields]
    sleep_until(start)
    for day in (FIRST_DAY + timedelta(number) for number in range(steps)):
        with lake.step(expires="1h", set={"expver": expver}) as step:
            for message in messages:
                section = only_field(message).identification
                struct.pack_into(">H2B", section, REFERENCE_TIME, day.year, day.month, day.day)
                step.put(message)
    return time.time()


def counter(lake: cubelake.Lake, name: str) -> int:
    return sum(node["counters"].get(name, 0) for node in lake.status()["nodes"])


@click.command()
@click.argument("address")
@click.option("--token", envvar="CUBELAKE_TOKEN")
@click.option("--ca")
@click.option("--nside", default=2048, show_default=True)
@click.option("--param", "params", multiple=True, default=["2t", "msl"], show_default=True)
@click.option("--writers", default=4, show_default=True)
@click.option("--steps", default=20, show_default=True, help="Under 16 get no series copy.")
@click.option("--start-at", default=0.0, help="Seconds since 1970, for machines to start together.")
def main(
    address: str,
    token: str,
    ca: str,
    nside: int,
    params: list[str],
    writers: int,
    steps: int,
    start_at: float,
) -> None:
    access = {"lake": address, "token": token, "ca": ca}
    lake = cubelake.connect(**access)
    fields = [climate_field("icon", param, FIRST_DAY, nside=nside) for param in params]
    expvers = [f"t{secrets.token_hex(2)[:3]}" for _ in range(writers)]
    with multiprocessing.get_context("spawn").Pool(writers) as pool:
        start = max(start_at, time.time() + 3)
        saved = max(pool.starmap(write, [(access, fields, e, steps, start) for e in expvers]))
    while counter(lake, "series_backlog"):
        time.sleep(0.5)
    size = writers * steps * sum(map(len, fields))
    click.echo(f"{size / 1e9:.1f} GB from {start:.0f}")
    for what, end in (("saved", saved), ("series copy whole", time.time())):
        click.echo(f"{what} after {end - start:.1f} s: {size / 1e6 / (end - start):.0f} MB/s")

    for param, field in zip(params, fields, strict=True):
        request = {"expver": expvers[0], "param": param, "date": "all", "feature": POINT}
        (series,) = lake.extract(request).series()
        expected = np.full(steps, decode(field)[series.index[0]])
        if series.values.tobytes() != expected.tobytes():
            raise click.ClickException(f"{param} reads back wrong")
    click.echo("A point reads back exact.")


if __name__ == "__main__":
    main()
