"""The command line."""

import contextlib
import functools
import importlib
import io
import os
import resource
import signal
import sys
import warnings
from collections import Counter
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import Any, NoReturn

import click

from checks.simulation.forks import STOPS, Outcome, in_forks, listed
from checks.simulation.machine import install

ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC", "OPENBLAS_NUM_THREADS": "1"}
LIBRARIES = ("aiohttp.web", "eccodes", "numpy", "prometheus_client", "pyproj")  # keep real locks


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=1, show_default=True, help="So many, from --seed on.")
@click.option("--jobs", default=os.cpu_count(), help="Seeds at a time. By default, the cores.")
@click.option("--seconds", default=200.0, show_default=True, help="Simulated, of load and faults.")
@click.option("--fault", "faults", multiple=True, help="Only these. By default the seed chooses.")
@click.option("--machines", help="`apart`, `shared` or `crowded`. By default the seed chooses.")
@click.option("--timers", help="`short`, `unsealed`, `default-brakes` or `default`. Likewise.")
@click.option("--disks", type=int, help="Of each node. From seed 100 on, the seed may choose.")
@click.option("--cached", is_flag=True, help="Sites keep cached copies of sealed fields.")
@click.option("--mirrored", is_flag=True, help="The workload of mirrors and maintenance instead.")
@click.option("--flash", is_flag=True, help="The last disk of each node is flash.")
@click.option("--popular", is_flag=True, help="A crowd reads, so that shards get second copies.")
@click.option("--bug", help="Take out a fix, by the name of a function in bugs.py.")
@click.option("--waits", is_flag=True, help="Time points and steps beside silent machines instead.")
@click.option("--restarts", is_flag=True, help="Start one larger site on harmed disks instead.")
@click.option("--keep", type=click.Path(path_type=Path), help="Copy disks, logs and records here.")
def main(
    seed: int,
    seeds: int,
    jobs: int,
    seconds: float,
    faults: tuple[str, ...],
    machines: Any,
    timers: Any,
    disks: int | None,
    cached: bool,
    mirrored: bool,
    flash: bool,
    popular: bool,
    bug: str | None,
    waits: bool,
    restarts: bool,
    keep: Path | None,
) -> None:
    """Run a federation under faults on virtual time, and judge it.

    For one seed, the last line is a digest of the whole history. Exits with 1 if a promise broke.
    """
    if not ENVIRONMENT.items() <= os.environ.items():
        os.execve(sys.executable, sys.orig_argv, os.environ | ENVIRONMENT)
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    for library in LIBRARIES:
        importlib.import_module(library)
    install.install()
    from checks.promises.faults.flash import FLASH_KINDS
    from checks.promises.faults.second_copies import COPY_KINDS
    from checks.promises.setups import MACHINES, TIMERS, Setup
    from checks.simulation import bugs, run, stand_ins
    from checks.simulation.faults import KINDS
    from checks.simulation.restarts import restart_site
    from checks.simulation.waits import measure

    _require_known("fault", faults, KINDS + FLASH_KINDS + COPY_KINDS)
    _require_known("bug", [bug], bugs.BUGS)
    _require_known("layout of machines", [machines], MACHINES)
    _require_known("set of timers", [timers], TIMERS)
    warnings.filterwarnings("ignore", category=UserWarning, module="checks.promises")
    stand_ins.put_in_place()
    if bug:
        bugs.BUGS[bug]()
    install.freeze_for_real()

    def draw(seed: int) -> Setup:
        given = {"cached": cached, "mirrored": mirrored, "has_all_faults": not faults}
        given |= {"flash": flash, "popular": popular}
        return Setup.draw(seed, machines, timers, disks, **given, is_simulated=True)

    def simulate(seed: int, folder: Path) -> Outcome:
        with contextlib.redirect_stdout(io.StringIO() if seeds > 1 else sys.stdout):
            print(setup := draw(seed))
            return run.simulate(seed, seconds, faults, setup, folder, setup.workload)

    for number in STOPS:
        signal.signal(number, _stop)
    restart = functools.partial(restart_site, flash=flash)
    work, outcomes = measure if waits else restart if restarts else simulate, []
    with contextlib.suppress(KeyboardInterrupt):
        for outcome in in_forks(work, range(seed, seed + seeds), jobs, keep):
            outcomes.append(outcome)
            if seeds > 1:
                verdict = "; ".join(outcome.broken) or "kept"
                setup = "--restarts" if restarts else draw(outcome.seed)
                click.echo(f"seed {outcome.seed}: {outcome.digest} {verdict} ({setup})")
            if outcome.broken or seeds == 1 or waits:
                click.echo(outcome.report)
    if outcomes:
        click.echo(_totals(outcomes) if seeds > 1 else f"{_speed(outcomes)}\n{outcomes[0].digest}")
    sys.exit(len(outcomes) < seeds or any(outcome.broken for outcome in outcomes))


def _require_known(what: str, given: Iterable[str | None], known: Collection[str]) -> None:
    """Not left to click, since the names can be imported only once the machine is installed."""
    for name in filter(None, given):
        if name not in known:
            raise click.BadParameter(f"no {what} is named {name}: {', '.join(known)}")


def _stop(*_: object) -> NoReturn:
    for number in STOPS:
        signal.signal(number, signal.SIG_IGN)
    raise KeyboardInterrupt


def _speed(outcomes: list[Outcome]) -> str:
    simulated = sum(outcome.seconds for outcome in outcomes)
    used = sum(outcome.cpu_seconds for outcome in outcomes)
    return f"{simulated:,.0f} simulated seconds, {simulated / used:.2f} a CPU second"


def _totals(outcomes: list[Outcome]) -> str:
    faults = sum((outcome.faults for outcome in outcomes), Counter[str]())
    stripes = sum((outcome.stripes for outcome in outcomes), Counter[str]())
    broken = sorted(outcome.seed for outcome in outcomes if outcome.broken)
    return (
        f"{listed(faults)}\nstripes: {listed(stripes)}\n"
        f"{len(outcomes):,} seeds, {faults.total():,} faults, "
        f"{sum(outcome.calls for outcome in outcomes):,} calls, {_speed(outcomes)}. "
        f"{len(broken):,} seeds broke a promise{f': {broken}' if broken else '.'}"
    )


main()
