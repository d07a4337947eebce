"""`bench`: load a synthetic archive, and time requests and ingest."""

import functools
import secrets
import sys
import time
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click
import msgspec

from cubelake.bench.workload.classes import CLASSES, MISSION_RATE, SHARES
from cubelake.cli.options import Command, assignments, token_option

if TYPE_CHECKING:
    from cubelake.bench.driving.target import Target
    from cubelake.bench.figures.phases import Hardware
    from cubelake.bench.figures.records import Recording
    from cubelake.bench.workload.places import Order

FILE = click.Path(dir_okay=False, path_type=Path)
FOLDER = click.Path(file_okay=False, path_type=Path)
COUNT = click.IntRange(0, 64)
SOME = click.IntRange(1, 64)
SECONDS = click.FloatRange(0, 3600, min_open=True)
CACHE = click.Choice(["warm", "cold"])
USUAL_CACHE = "[default: cold if the nodes' folders are here]"

option = functools.partial(click.option, show_default=True)
json_option = option("--json", "as_json", is_flag=True, help="Print the figures as JSON.")
window_option = option("--window", type=SECONDS, help="Also give p99 for spans of these seconds.")
seed_option = option(
    "--seed",
    type=click.IntRange(0),
    default=lambda: secrets.randbelow(10**6),
    help="Fresh by default, so that no run asks for the places of an earlier one.",
    show_default=False,
)
oracle_option = option(
    "--oracle",
    "oracle_folder",
    type=FOLDER,
    help="Where `load` describes its archives, for checking answers.  [default: LAKE/bench]",
)


def against_a_lake(command: Callable[..., None]) -> Callable[..., None]:
    """Turns LAKE, --token and --ca into the command's first argument."""

    @click.argument("lake")
    @token_option
    @option("--ca", type=FILE, help="The federation's ca.pem, for a URL.")
    @json_option
    @functools.wraps(command)
    def aimed(lake: str, token: str | None, ca: Path | None, **options: Any) -> None:
        from cubelake.bench.driving.target import Target

        command(Target(lake, token, ca), **options)

    return aimed


def grid_options(command: Command) -> Command:
    for add in (
        option(
            "--order", type=click.Choice(["nested", "rows"]), default="nested", help="Of cells."
        ),
        option("--nside", type=click.IntRange(1, 2048), default=64, help="2048 is true size."),
    ):
        command = add(command)
    return command


def archive_options(command: Command) -> Command:
    packings = click.Choice(["mixed", "smooth-16", "noisy-16", "smooth-24"])
    for add in (
        option("--processes", type=SOME, help="[default: one a core]"),
        option("--keep", type=FOLDER, help="Keep the GRIB files here, and reuse those here."),
        option("--seed", type=click.IntRange(0), default=0),
        option("--archives", type=click.IntRange(1, 999), default=1, help="A request covers one."),
        option("--packing", type=packings, default="mixed", help="The texture, and the bits."),
        option(
            "--variables", type=click.IntRange(0, 1000), default=0, help="Fill steps up to this."
        ),
        option("--series", type=click.Choice(["1", "2", "4", "8"]), default="8", help="Asked for."),
        option("--days", "most_days", type=click.IntRange(1), help="Stop after so many."),
        option("--years", type=click.IntRange(1, 100), default=30),
        grid_options,
    ):
        command = add(command)
    return command


def running_options(command: Command) -> Command:
    for add in (
        option("--lead-in", type=click.IntRange(0), default=500, help="Steps they write first."),
        option("--running", type=click.IntRange(0, 2), default=1, help="Simulations that go on."),
    ):
        command = add(command)
    return command


@click.group()
def bench() -> None:
    """Measure a lake as its users see it. Every value of every answer is checked.

    The exit status is 1 after any miss: a refusal, a failure, or a partial or wrong answer.
    """


@bench.command()
@against_a_lake
@oracle_option
@option("--site", "sites", multiple=True, help="Only this site's share.")
@option("--as-it-is", is_flag=True, help="Leave the settings of an empty local cluster alone.")
@archive_options
def load(target: "Target", as_json: bool, oracle_folder: Path | None, **options: Any) -> None:
    """Write and ingest a seeded archive of eight daily series, spread over the sites.

    An empty local cluster is first restarted with the settings of the true-size layout.
    """
    from cubelake.bench.load import adopt_true_size
    from cubelake.bench.workload.places import count_cells

    if not options.pop("as_it_is"):
        adopt_true_size(target, count_cells(options["order"], options["nside"]))
    _load(target, _oracle_folder(target, oracle_folder), as_json, **options)


@bench.command()
@grid_options
def settings(order: "Order", nside: int) -> None:
    """Print the options that give any lake the true-size layout for this grid."""
    from cubelake.bench.load import true_size_settings
    from cubelake.bench.workload.places import count_cells

    chosen = true_size_settings(count_cells(order, nside))
    click.echo(" ".join(f"--setting {name}={value}" for name, value in chosen.items()))


@bench.command()
@click.argument("oracle_folder", metavar="ORACLE", type=FOLDER)
@archive_options
@json_option
def prepare(oracle_folder: Path, as_json: bool, **options: Any) -> None:
    """Do what `load` does but ingest: for a generator's machine, or for another system."""
    _load(None, oracle_folder, as_json, **options)


@bench.command()
@against_a_lake
@oracle_option
@option("--class", "kinds", type=click.Choice(list(CLASSES)), multiple=True, default=list(CLASSES))
@option("--cache", "caches", type=CACHE, multiple=True, help=USUAL_CACHE)
@option("--runs", type=click.IntRange(1, 1000), default=5)
@running_options
@seed_option
def once(target: "Target", as_json: bool, oracle_folder: Path | None, **options: Any) -> None:
    """Time single requests: a point, a small basin (125 cells), a full basin (1,000)."""
    from cubelake.bench.figures import render
    from cubelake.bench.once import time_single_requests
    from cubelake.bench.workload.oracle import read_oracles

    oracle = read_oracles(_oracle_folder(target, oracle_folder))[0]
    report = time_single_requests(target, oracle, **options)
    _finish(report, render.timings, as_json, missed=any(t.waits.misses for t in report.timings))


@bench.command()
@against_a_lake
@oracle_option
@option("--rate", type=click.FloatRange(1), default=MISSION_RATE, help="Requests an hour, in all.")
@option("--seconds", type=SECONDS, default=60)
@option(
    "--share",
    "shares",
    multiple=True,
    metavar="CLASS=WEIGHT",
    callback=assignments,
    help="Classes left out then get none.  [default: point=90, small=9, full=1]",
)
@option("--site", "sites", multiple=True, help="Enter only by this site.  [default: by all]")
@option("--identities", type=click.IntRange(1, 100_000), default=2000)
@option("--cache", type=CACHE, help=USUAL_CACHE)
@running_options
@option("--ingest", type=click.FloatRange(0, 1000), default=0, help="Fields a second a site.")
@option("--expires", default="20s", help="Of what is ingested meanwhile.")
@option("--greedy", type=COUNT, default=0, help="Full basins that one analyst keeps in flight.")
@option("--slow-readers", type=COUNT, default=0)
@option("--slow-pace", type=SECONDS, default=60, help="Seconds that each takes over a full basin.")
@option("--processes", type=SOME, help="Client processes a class.  [default: by the rate]")
@option("--patience", type=SECONDS, default=30, help="Seconds to await answers after the end.")
@option("--generators", type=click.IntRange(1, 1000), default=1, help="That share the rate.")
@option("--generator", type=click.IntRange(0), default=0, help="Which this is. Give all one seed.")
@option("--start-at", type=float, help="Seconds since 1970, for generators to start together.")
@option("--records", type=FILE, help="Save a record of each request, for `report`.")
@window_option
@seed_option
def mix(target: "Target", as_json: bool, oracle_folder: Path | None, **options: Any) -> None:
    """Send the design's mix, open loop, each request timed from when it was due."""
    from cubelake.bench.mix import SideLoad, run_mix
    from cubelake.bench.workload.oracle import read_oracles
    from cubelake.bench.workload.schedule import Traffic

    records, window = options.pop("records"), options.pop("window")
    shares = options["shares"] or SHARES
    options["shares"] = {name: click.FLOAT(weight) for name, weight in shares.items()}
    traffic = Traffic(**_take(options, Traffic.__struct_fields__))
    side = SideLoad(**_take(options, SideLoad.__struct_fields__))
    oracles = read_oracles(_oracle_folder(target, oracle_folder))
    run = run_mix(target, oracles, traffic, side, **options)
    if records:
        run.save(records)
    _finish_run(run, window, as_json)


@bench.command()
@click.argument("folders", metavar="DATA...", type=FOLDER, nargs=-1, required=True)
@option("--seconds", type=SECONDS, default=60)
def evict(folders: tuple[Path, ...], seconds: float) -> None:
    """Keep the fields in these nodes' folders out of the page cache, for a run from elsewhere."""
    from cubelake.bench.driving.page_cache import kept_cold

    with kept_cold(folders):
        time.sleep(seconds)


@bench.command()
@click.argument("records", type=FILE, nargs=-1, required=True)
@option("--round-trip", type=click.FloatRange(0, 60), default=0.0, help="Seconds, between sites.")
@option("--local-trip", type=SECONDS, default=0.0002, help="Seconds, within a site.")
@option("--link-rate", type=click.FloatRange(0.001), default=1250.0, help="MB a second.")
@window_option
@json_option
def report(records: tuple[Path, ...], window: float | None, as_json: bool, **links: float) -> None:
    """Show where the time went, from what a run's generators saved with `mix --records`.

    The limit is counted from what the options say of the links.
    """
    from cubelake.bench.figures.phases import Hardware
    from cubelake.bench.figures.records import merge_runs

    _finish_run(merge_runs(list(records)), window, as_json, Hardware(**links))


@bench.command()
@against_a_lake
@option("--site", help="[default: the first]")
@option("--nside", type=click.IntRange(1, 2048), default=64, help="2048 gives true-size fields.")
@option("--steps", type=click.IntRange(1, 100_000), default=500, help="Of each writer.")
@option("--fields-per-step", type=click.IntRange(1, 8), default=8)
@option("--writers", type=SOME, default=1, help="Each writes a stream of its own.")
@option("--processes", type=SOME, default=4, help="That make the fields beforehand.")
@option("--settle", type=click.FloatRange(0, 3600), default=0, help="Seconds before sizing disks.")
def ingest(
    target: "Target", as_json: bool, site: str | None, processes: int, settle: float, **work: int
) -> None:
    """Time ingest, with a durable acknowledgement a step, and read a point back."""
    from cubelake.bench.figures import render
    from cubelake.bench.ingest import Workload, time_ingest

    report = time_ingest(target, site, Workload(**work), processes=processes, settle=settle)
    _finish(report, render.ingest, as_json, missed=not (report.point and report.point.exact))


def _take(options: dict[str, Any], names: Iterable[str]) -> dict[str, Any]:
    return {name: options.pop(name) for name in names}


def _oracle_folder(target: "Target", given: Path | None) -> Path:
    return given or target.local_cluster("leaving out --oracle").folder / "bench"


def _load(target: "Target | None", oracle_folder: Path, as_json: bool, **options: Any) -> None:
    from cubelake.bench.figures import render
    from cubelake.bench.load import load_archives, numbered_archives
    from cubelake.bench.workload.archive import BenchArchive

    shape = _take(options, ("years", "nside", "seed", "order", "packing", "variables", "most_days"))
    series, usual = int(options.pop("series")), BenchArchive()
    shape |= {"models": usual.models[: 1 + series // 8], "params": usual.params[:series]}
    archives = numbered_archives(options.pop("archives"), **shape)
    report = load_archives(target, archives, oracle_folder, **options)
    _finish(report, render.loaded, as_json, missed=False)


def _finish_run(
    run: "Recording", window: float | None, as_json: bool, hardware: "Hardware | None" = None
) -> None:
    from cubelake.bench.figures import render
    from cubelake.bench.figures.summary import summarise

    # Refusing the greedy analyst is the lake doing its job.
    excused = ("greedy", "refused")
    missed = any(r.outcome != "ok" and (r.kind, r.outcome) != excused for r in run.records)
    _finish(summarise(run, window, hardware), render.summary, as_json, missed=missed)


def _finish(
    report: Any, lines: Callable[[Any], Iterable[str]], as_json: bool, *, missed: bool
) -> None:
    if as_json:
        click.echo(msgspec.json.format(msgspec.json.encode(report)))
    else:
        click.echo("\n".join(lines(report)))
    sys.exit(int(missed))
