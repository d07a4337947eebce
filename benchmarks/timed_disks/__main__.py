"""The mix on 28 timed hard disks of 14 machines, each disk with the load of one of 700.

Every request follows a running simulation, cold, and every answer is checked. Other writers bring
ingest to 160 MB/s, with seals, merges, expiry and scrubbing. Fields have 0.4 MB, but are cut as if
they had 100 MB, and each byte of ingest and upkeep costs 64.

It needs root, gcc, FUSE, loop devices and six cores. Run it in a namespace of its own:

    unshare -m python -m benchmarks.timed_disks --flash --rate 60000
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import click

from benchmarks import true_size
from benchmarks.timed_disks.disks import Disks
from cubelake.bench.load import true_size_settings
from cubelake.config import save_config
from cubelake.local import LocalCluster

MACHINES, EACH, NSIDE, SCALE = 14, 2, 128, 64
OTHERS_RATE, SCRUB_RATE = 135e6, 9.7e6  # bytes a second: besides the running one, and of each disk
SETTINGS = true_size_settings(12 * NSIDE**2) | {
    "abandon_after": 30,
    "scrub_pause": 1,
    "scrub_rate": SCRUB_RATE / SCALE,
}
KILLED = "orca-node-9"


@contextlib.contextmanager
def lake_on(disks: Disks, memory: int) -> Iterator[LocalCluster]:
    tracer = str(Path(__file__).with_name("tracer"))
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [tracer, os.getenv("PYTHONPATH")]))
    told = {"TOP": disks.top, "HARD": disks.hard, "SCALE": SCALE}
    os.environ.update({f"TIMED_DISKS_{name}": str(value) for name, value in told.items()})
    (disks.top / "late").touch()
    settings = SETTINGS | {"open_steps_memory": memory}
    shape = {"sites": ["orca"], "gateways": 1, "nodes": MACHINES, "settings": settings}
    with LocalCluster(disks.top / "lake") as cluster:
        config = cluster.configure(disks=disks.count // MACHINES, **shape).config
        for at, node in enumerate(config.sites["orca"].nodes):
            numbers = [*range(at * EACH, (at + 1) * EACH), disks.hard + at]
            for disk, number in zip(node.disks, numbers, strict=False):
                disk.data = str(disks.folder(number) / "data")
                os.mkdir(disk.data)
                if number >= disks.hard:
                    disk.flash = True
        save_config(config, cluster.config_path)
        yield cluster.up(timeout=600)


@contextlib.contextmanager
def other_writers(cluster: LocalCluster, fields: Path) -> Iterator[None]:
    """Their runs are short, so that they merge and expire within the trial."""
    true_size.make_files(fields, NSIDE, 16)  # Fewer would compress as cubes.
    shape = "--nside", NSIDE, "--keep", fields, "--distinct", 16, "--run-steps", 64, "--reads", 0
    load = "--writers", 4, "--rate", OTHERS_RATE / SCALE / 1e6, "--window", 120, "--seconds", 3000
    command = [sys.executable, true_size.__file__, cluster.folder, *shape, *load]
    with subprocess.Popen(list(map(str, command)), process_group=0) as writers:
        try:
            yield
        finally:
            os.killpg(writers.pid, signal.SIGKILL)


def bench(cluster: LocalCluster, command: str, *options: object) -> str:
    words = [sys.executable, "-m", "cubelake", "bench", command, cluster.folder, *options]
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True)
    return done.stdout + done.stderr


def await_second_copies(cluster: LocalCluster) -> None:
    """Of the archive, as at a site where its series have long been popular."""
    lake, give_up = cluster.connect(), time.monotonic() + 120
    while (copies := lake.status()["second_copies"])["copied"] < 0.95 * copies["popular"]:
        if time.monotonic() > give_up:
            break
        time.sleep(1)
    print("Second copies:", copies, flush=True)


def progress(cluster: LocalCluster) -> tuple[float, int, int]:
    """The time, and the bytes that have been saved and that are not yet sealed, at true size."""
    status = cluster.connect().status()
    written = sum(disk["counters"].get("written_bytes", 0) for disk in status["nodes"])
    return time.monotonic(), SCALE * written // 3, SCALE * status["unsealed_bytes"]


def report(disks: Disks, before: tuple[float, int, int], after: tuple[float, int, int]) -> None:
    (start, saved_before, backlog), (end, saved, unsealed) = before, after
    spent, mean = disks.seconds_spent(start, end), Counter[str]()
    for own in spent:
        mean.update({cause: seconds / len(spent) for cause, seconds in own.items()})
    busiest = max(spent, key=Counter.total)
    print(f"{'% of the time of':30} the mean hard disk, the busiest")
    rows = [(cause, seconds, busiest[cause]) for cause, seconds in mean.most_common()]
    for cause, *both in [*rows, ("all", mean.total(), busiest.total())]:
        print(f"  {cause:32}", *(f"{100 * seconds / (end - start):6.1f}" for seconds in both))
    saved -= saved_before
    figures = {
        "saved MB/s": round(saved / (end - start) / 1e6),
        "written to hard disks for each byte": round(disks.bytes_written(start, end) / saved, 2),
        "unsealed GB": [round(size / 1e9, 1) for size in (backlog, unsealed)],
    }
    print(json.dumps(figures), flush=True)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--flash", is_flag=True, help="Give each machine a flash disk too.")
@click.option("--plain-flash", is_flag=True, help="The same, but its reads do not go through FUSE.")
@click.option("--memory", default=2, help="GiB of each machine, for open steps.")
@click.option("--rate", "rates", default=[20_000], multiple=True, help="Of each mix, an hour.")
@click.option("--seconds", default=60.0, help="Of each mix.")
@click.option("--late", default=0.0, help="Hold each seal back for so many seconds.")
@click.option("--recover", is_flag=True, help="Let the late seals go as the first mix begins.")
@click.option("--new", is_flag=True, help="The series become popular only as the mix begins.")
@click.option("--kill", is_flag=True, help="End one machine just before the first mix.")
@click.option("--shallow", default=22, help="Stripes of each running series, at the start.")
@click.option("--keep", type=Path, help="Keep the archive's GRIB files here, for later runs.")
def main(
    flash: bool,
    plain_flash: bool,
    memory: int,
    rates: list[int],
    seconds: float,
    late: float,
    recover: bool,
    new: bool,
    kill: bool,
    shallow: int,
    keep: Path | None,
) -> None:
    mix = "--identities", 80, "--window", 15, "--patience", 10
    with contextlib.ExitStack() as stack:
        top = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        disks = Disks(
            top, MACHINES * EACH, MACHINES * (flash or plain_flash), plain_flash=plain_flash
        )
        stack.enter_context(disks.mounted())
        cluster = stack.enter_context(lake_on(disks, memory << 30))
        stack.enter_context(other_writers(cluster, top / "fields"))
        archive = "--nside", NSIDE, "--years", 3, "--days", 1024, "--processes", 5
        print(bench(cluster, "load", *archive, *(["--keep", keep] if keep else [])), flush=True)
        warm_up = ("--seconds", 1, "--rate", 3600) if new else ("--seconds", 10, "--rate", 10_000)
        bench(cluster, "mix", *mix, "--lead-in", 32 * shallow, *warm_up)
        await_second_copies(cluster)
        (top / "late").write_text(str(late))
        if late:  # The running simulation begins with the backlog that it would come to have.
            bench(cluster, "mix", *mix, "--lead-in", int(late / 2), "--seconds", 1, "--rate", 3600)
        stack.enter_context(disks.timed())
        if recover:
            (top / "late").write_text("0")
        if kill:
            cluster.kill(KILLED)
        for rate in rates:
            before = progress(cluster)
            print(bench(cluster, "mix", *mix, "--lead-in", 0, "--seconds", seconds, "--rate", rate))
            report(disks, before, progress(cluster))


if __name__ == "__main__":
    main()
