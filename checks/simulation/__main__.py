"""The command line. Each seed runs in a fork of this process, so all begin alike."""

import contextlib
import importlib
import io
import os
import pickle
import resource
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from checks.simulation.machine import install

if TYPE_CHECKING:
    from checks.simulation.run import Outcome

ENVIRONMENT = {"PYTHONHASHSEED": "0", "TZ": "UTC", "OPENBLAS_NUM_THREADS": "1"}
LIBRARIES = ("aiohttp.web", "eccodes", "numpy", "prometheus_client", "pyproj")  # keep real locks
MEMORY_DISK = Path("/dev/shm")


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=1, show_default=True, help="So many, from --seed on.")
@click.option("--jobs", default=os.cpu_count(), help="Seeds at a time. By default, the cores.")
@click.option("--seconds", default=200.0, show_default=True, help="Simulated, of load and faults.")
@click.option("--fault", "faults", multiple=True, help="Only these. By default the seed chooses.")
@click.option("--bug", help="Take out a fix, by the name of a function in bugs.py.")
@click.option("--keep", type=click.Path(path_type=Path), help="Copy disks, logs and records here.")
def main(
    seed: int,
    seeds: int,
    jobs: int,
    seconds: float,
    faults: tuple[str, ...],
    bug: str | None,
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
    from checks.simulation import bugs, run, stand_ins
    from checks.simulation.faults import KINDS

    if unknown := set(faults).difference(KINDS):
        raise click.BadParameter(f"no fault is named {min(unknown)}: {', '.join(KINDS)}")
    if bug and bug not in bugs.BUGS:
        raise click.BadParameter(f"no bug is named {bug}: {', '.join(bugs.BUGS)}")
    stand_ins.put_in_place()
    if bug:
        bugs.BUGS[bug]()
    install.freeze_for_real()

    def simulate(seed: int, folder: Path) -> "Outcome":
        with contextlib.redirect_stdout(io.StringIO() if seeds > 1 else sys.stdout):
            outcome = run.simulate(seed, seconds, faults, folder)
        if keep and (outcome.broken or seeds == 1):
            shutil.copytree(folder, keep / str(seed), dirs_exist_ok=True)
        return outcome

    outcomes = []
    for outcome in _in_forks(simulate, range(seed, seed + seeds), jobs):
        outcomes.append(outcome)
        if seeds > 1:
            verdict = "; ".join(outcome.broken) or "kept"
            click.echo(f"seed {outcome.seed}: {outcome.digest} {verdict}")
    _report(outcomes)
    sys.exit(any(outcome.broken for outcome in outcomes))


def _in_forks(
    simulate: Callable[[int, Path], "Outcome"], seeds: range, jobs: int
) -> Iterator["Outcome"]:
    from checks.simulation.run import Outcome

    running: dict[int, tuple[int, Path]] = {}
    waiting = list(reversed(seeds))
    place = MEMORY_DISK if os.access(MEMORY_DISK, os.W_OK) else Path(tempfile.gettempdir())
    while waiting or running:
        if waiting and len(running) < jobs:
            seed = waiting.pop()
            folder = place / f"cubelake-{os.getpid():08}-{seed:010}"  # always as long
            folder.mkdir(mode=0o700)
            if not (pid := os.fork()):
                try:
                    (folder / "outcome").write_bytes(pickle.dumps(simulate(seed, folder)))
                except BaseException:
                    traceback.print_exc()
                sys.stdout.flush()
                os._exit(0)
            running[pid] = seed, folder
            continue
        pid, status = os.wait()
        seed, folder = running.pop(pid)
        if (folder / "outcome").exists():
            yield pickle.loads((folder / "outcome").read_bytes())
        else:
            yield Outcome(seed, "", [f"the simulator died with status {status}"])
        shutil.rmtree(folder)


def _report(outcomes: list["Outcome"]) -> None:
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    simulated = sum(outcome.seconds for outcome in outcomes)
    speed = f"{simulated:,.0f} simulated seconds, {simulated / (used.ru_utime + used.ru_stime):.1f}"
    if len(outcomes) == 1:
        (outcome,) = outcomes
        click.echo(f"{outcome.report or outcome.broken[0]}\n{speed} a CPU second\n{outcome.digest}")
        return
    faults = sum((outcome.faults for outcome in outcomes), Counter[str]())
    click.echo(", ".join(f"{kind} {count:,}" for kind, count in faults.most_common()))
    click.echo(
        f"{len(outcomes):,} seeds, {faults.total():,} faults, "
        f"{sum(outcome.calls for outcome in outcomes):,} calls, {speed} a CPU second. "
        f"{sum(bool(outcome.broken) for outcome in outcomes):,} seeds broke a promise."
    )


main()
