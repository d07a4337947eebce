"""The command line. `run` does everything; the other commands are its parts, for remote lakes."""

import math
import os
import sys
from pathlib import Path

import click

from checks.promises import record
from checks.promises.census import take_census
from checks.promises.faults import KINDS
from checks.promises.faults.flash import FLASH_KINDS
from checks.promises.faults.second_copies import COPY_KINDS
from checks.promises.judge import History, Verdict, judge
from checks.promises.local import Plan, check_locally
from checks.promises.setups import MACHINES, TIMERS, Machines, Setup, Timers
from checks.promises.workload import run_workload
from checks.promises.workload.clients import Target
from checks.promises.workload.sweep import sweep

ALL_KINDS = [*KINDS, *FLASH_KINDS, *COPY_KINDS]
INSIDE = "CHECK_PROMISES_ISOLATED"
folder_argument = click.argument("folder", type=click.Path(file_okay=False, path_type=Path))
seed_option = click.option("--seed", default=1, show_default=True)
seconds_option = click.option("--seconds", default=120.0, show_default=True)
analysts_option = click.option("--analysts", default=8, show_default=True)
token_option = click.option("--token", envvar="CUBELAKE_TOKEN", help="An admin token.")
ca_option = click.option("--ca", help="The certificate authority's PEM file.")


@click.group()
def main() -> None:
    """Check cubelake's promises under load and faults."""


@main.command("run")
@folder_argument
@seed_option
@seconds_option
@analysts_option
@click.option("--fault", "faults", multiple=True, type=click.Choice(ALL_KINDS), help="Only these.")
@click.option("--setting", "settings", multiple=True, metavar="NAME=VALUE")
@click.option("--catalog", type=click.Choice(["etcd", "embedded"]), default="etcd")
@click.option("--nodes", default=4, show_default=True, help="Of each site, at the start.")
@click.option("--disks", type=int, help="Of each node. From seed 100 on, the seed may choose.")
@click.option("--machines", type=click.Choice(MACHINES), help="By default the seed chooses.")
@click.option("--timers", type=click.Choice(TIMERS), help="By default the seed chooses.")
@click.option("--cached", is_flag=True, help="Sites keep cached copies of sealed fields.")
@click.option("--mirrored", is_flag=True, help="The workload of mirrors and maintenance instead.")
@click.option("--flash", is_flag=True, help="The last disk of each node is flash.")
@click.option("--popular", is_flag=True, help="A crowd reads, so that shards get second copies.")
@click.option("--tls", is_flag=True)
@click.option("--isolate", is_flag=True, help="As root: also full disks and cuts inside a site.")
def run_command(
    folder: Path,
    seed: int,
    seconds: float,
    analysts: int,
    faults: tuple[str, ...],
    settings: tuple[str, ...],
    catalog: str,
    nodes: int,
    disks: int | None,
    machines: Machines | None,
    timers: Timers | None,
    cached: bool,
    mirrored: bool,
    flash: bool,
    popular: bool,
    tls: bool,
    isolate: bool,
) -> None:
    """Start three sites in the new FOLDER, load them, break them and judge them."""
    if isolate and INSIDE not in os.environ:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {INSIDE: "1"})
    changes = dict(setting.partition("=")[::2] for setting in settings)
    shape = {"tls": tls, "catalog": catalog, "nodes": nodes}
    plan = Plan(seed, seconds, analysts, faults or ALL_KINDS, isolate, shape, changes)
    given = {"cached": cached, "mirrored": mirrored, "flash": flash, "has_all_faults": not faults}
    plan.setup = Setup.draw(seed, machines, timers, disks, **given, popular=popular)
    plan.workload = plan.setup.workload
    click.echo(plan.setup)
    _conclude(check_locally(folder, plan))


@main.command("workload")
@click.argument("lake")
@folder_argument
@seed_option
@seconds_option
@analysts_option
@token_option
@ca_option
def workload_command(
    lake: str,
    folder: Path,
    seed: int,
    seconds: float,
    analysts: int,
    token: str | None,
    ca: str | None,
) -> None:
    """Load LAKE while something else breaks it, and keep the record in FOLDER."""
    unknown = record.Fault(kind="outside", targets=[], start=0.0, end=math.inf)
    record.Recorder(folder, "faults").add(unknown)
    run_workload(Target(lake, token, ca), folder, seed, seconds, analysts)


@main.command("sweep")
@click.argument("lake")
@folder_argument
@token_option
@ca_option
def sweep_command(lake: str, folder: Path, token: str | None, ca: str | None) -> None:
    """Read everything back, on the workload's machine, once every fault is undone."""
    sweep(Target(lake, token, ca), folder)


@main.command("census")
@click.argument("node")
@click.argument("data", type=click.Path(exists=True, file_okay=False, path_type=Path))
@folder_argument
def census_command(node: str, data: Path, folder: Path) -> None:
    """Add to FOLDER what NODE holds in DATA. Do it for every node after the sweep, or for none."""
    record.Recorder(folder, f"census-{node}").add(take_census(node, data))


@main.command("judge")
@folder_argument
def judge_command(folder: Path) -> None:
    """Judge the record in FOLDER."""
    _conclude(judge(History(record.load(folder))))


def _conclude(verdict: Verdict) -> None:
    click.echo(verdict)
    sys.exit(bool(verdict.findings))


if __name__ == "__main__":
    main()
