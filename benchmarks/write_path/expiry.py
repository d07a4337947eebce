"""How often a byte is written into shards, from its ingest until it has expired."""

import itertools
import time

import click

from benchmarks.write_path.rig import Run, counted, site
from cubelake.bench.load import true_size_settings
from cubelake.client.lake import Lake
from cubelake.config import Settings

DEEP = 1024  # steps of a stripe
TRUE_LANE, TRUE_STEP, INGEST = 4 * 100e6, 256 * 100e6, 4e9  # bytes, and those a second
WINDOW = 1.5  # times the time in which a stripe fills
NEARLY_FULL = 1 / 8  # of a small disk. With less for ingest, a site counts as such.


def room(lake: Lake) -> int:
    """What three copies could still take."""
    return int(sorted(node["free_bytes"] for node in lake.status()["nodes"])[-3])


def fill_up(lake: Lake, nside: int, until: float) -> None:
    ballast, days = Run(nside, "msl"), itertools.count(-100_000)
    while (left := room(lake) - until) > 0:
        steps = 64 if left < until / 2 else DEEP
        fields = [bytes(ballast.field(day)) for day in itertools.islice(days, steps)]
        lake.ingest(b"".join(fields), expires="9d", set={"expver": "0002"})
        lake.seal()


@click.command()
@click.option("--runs", default=20, help="That share a site's 4 GB/s, with 256 variables each.")
@click.option("--nside", default=64, help="The lake takes 0.5 GB at 64, or 3 GB if nearly full.")
@click.option("--stripes", default=2, help="Deep ones that the run writes.")
@click.option("--nearly-full", is_flag=True)
def expiry(runs: int, nside: int, stripes: int, nearly_full: bool) -> None:
    """One lane of a rolling window. Its sizes and `abandon_after` are scaled with its pace."""
    run, usual, steps = Run(nside), Settings(), stripes * DEEP
    fill = max(60, 3 * runs)  # seconds, for a deep stripe
    settings = true_size_settings(run.cells) | {
        "volume_bytes": int(usual.volume_bytes * run.field_bytes / TRUE_LANE),
        "abandon_after": usual.abandon_after * fill / (DEEP * runs * TRUE_STEP / INGEST),
        "scrub_rate": 1000,
    }
    capacity = int(2.6 * DEEP * run.field_bytes)
    shape = {"capacity": capacity} if nearly_full else {}
    with site(nodes=14, settings=settings, **shape) as (_, lake):
        if nearly_full:
            fill_up(lake, nside, 0.9 * NEARLY_FULL * capacity)
        names = "sealed_bytes", "merged_bytes", "shard_written_bytes"
        before = {name: counted(lake, name) for name in names}
        began, rooms = time.monotonic(), []
        for day in range(steps + int(WINDOW * DEEP) + 32):
            time.sleep(max(0, began + day * fill / DEEP - time.monotonic()))
            if day < steps:
                run.write(lake, [day], expires=f"{WINDOW * fill:.0f}s")
            oldest = day - int(WINDOW * DEEP)
            if day % 32 == 0 and 0 <= oldest < steps - 128:
                run.check(lake, [oldest + 128])
                rooms.append(room(lake) / (NEARLY_FULL * capacity))
        size = steps * run.field_bytes
        each = (f"{name} {(counted(lake, name) - before[name]) / size:.2f}" for name in names)
        click.echo(f"{runs} runs, for each byte: {', '.join(each)}")
        if nearly_full:
            share = sum(one <= 1 for one in rooms) / len(rooms)
            click.echo(f"Nearly full for {share:.0%} of the expiry; least room {min(rooms):.2f}")
