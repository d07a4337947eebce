"""`withdraw`, `reinstate`, `declare`, `describe`, `publish` and `quota`: changing stored runs."""

import os
import re

import click

from cubelake.cli.access import access_options, lake_options, open_lake
from cubelake.cli.display import counted, printable, size_text, time_text
from cubelake.cli.options import read_request
from cubelake.model.field import key_text
from cubelake.protocol.api import Access, Changed, RunSchedule

DRY_RUN = "This was a dry run: nothing has changed."
dry_run_option = click.option(
    "--dry-run", is_flag=True, help="Say what would happen, and change nothing."
)
site_option = click.option("--site", help="Of rival versions, the one at this site.")
PARAMS_SHOWN = 6
UNITS = {"": 0, "K": 1, "M": 2, "G": 3, "T": 4, "P": 5}

UNSETTLED = "private until every site has answered, then open to all unless a project has its keys"


@click.command()
@click.argument("lake")
@click.argument("selector")
@click.option("--reason", required=True, help="What readers and subscribers are told.")
@click.option("--free", is_flag=True, help="Also let whole steps expire, after `keep_aside`.")
@dry_run_option
@site_option
@access_options
def withdraw(
    lake: str, selector: str, reason: str, free: bool, dry_run: bool, site: str | None
) -> None:
    """Take steps out of answers, at every site. `reinstate` brings them back.

    SELECTOR is a simulation's name, or such as expver=0002,date=20300107/to/20301231.
    """
    with open_lake(lake) as connected:
        done = connected.withdraw(
            read_selector(selector), reason, site=site, free=free, dry_run=dry_run
        )
    where = f"{', '.join(done.simulations)} at {', '.join(done.sites)}"
    lines = [f"{counted(done.steps, 'step')} {'to be ' * dry_run}withdrawn from {where}"]
    lines += describe_changes("Would hide" if dry_run else "Hid", done.hidden)
    if done.free_at:
        lines.append(f"Steps with no field left expire by {time_text(done.free_at)}.")
    click.echo(printable("\n".join(lines + [DRY_RUN] * dry_run)))


@click.command()
@click.argument("lake")
@click.argument("selector")
@dry_run_option
@site_option
@access_options
def reinstate(lake: str, selector: str, dry_run: bool, site: str | None) -> None:
    """Undo a withdrawal, for fields that have neither expired nor been replaced.

    SELECTOR is as for `withdraw`.
    """
    with open_lake(lake) as connected:
        done = connected.reinstate(read_selector(selector), site=site, dry_run=dry_run)
    lines = describe_changes("Would reinstate" if dry_run else "Reinstated", done.shown)
    lines += [f"{describe_changes('Left', [one])[0]}, since {one.note}" for one in done.left]
    lines = lines or ["None of those fields is withdrawn."]
    click.echo(printable("\n".join(lines + [DRY_RUN] * dry_run)))


def describe_changes(verb: str, changes: list[Changed]) -> list[str]:
    return [
        f"{verb} {counted(one.fields, 'field')} in {counted(one.steps, 'step')} of {one.stream}"
        f" at {one.site}: {' to '.join(dict.fromkeys(map(key_text, (one.first, one.last))))}"
        for one in changes
    ]


def read_selector(selector: str) -> str:
    return read_request(selector) if selector == "-" or os.path.isfile(selector) else selector


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.argument("schedule")
@access_options
def declare(lake: str, simulation: str, schedule: str) -> None:
    """Correct the schedule of a stored simulation, at every site.

    SIMULATION is a name, or keys such as expver=0002. SCHEDULE is such as 6h, or
    "date=20100101/to/20191231, every=1d". With irregular, nothing is due.
    """
    with open_lake(lake) as connected:
        done = connected.declare(simulation, schedule)
    lines = []
    for name in dict.fromkeys(one.simulation for one in done.schedules):
        lines += [f"{name}: {line}" for line in schedule_lines(done.schedules, name)]
    lines += [f"{site} cannot be reached, and will learn of it later." for site in done.waiting]
    click.echo(printable("\n".join(lines)))


def schedule_lines(schedules: list[RunSchedule], simulation: str) -> list[str]:
    """Parameters are named only where the simulation has several schedules."""
    own, lines = [one for one in schedules if one.simulation == simulation], []
    for one in own:
        params = "/".join(one.params[:PARAMS_SHOWN]) + "/..." * (len(one.params) > PARAMS_SHOWN)
        source = "declared" if one.declared else "inferred"
        lines.append(f"schedule {one.schedule} ({source})" + f" for {params}" * (len(own) > 1))
    return lines


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.option("--title")
@click.option("--institution")
@click.option("--licence", help="Such as CC-BY-4.0, or the terms in words.")
@click.option("--citation")
@access_options
def describe(lake: str, simulation: str, **credits: str | None) -> None:
    """Say what a stored simulation is, whose, and on what terms. Its results then say so too.

    SIMULATION is a name, or keys such as expver=0002. An empty text removes one.
    """
    with open_lake(lake) as connected:
        done = connected.describe(simulation, **credits)
    lines = [
        f"{run}: {name}: {text}" for run, own in done.credits.items() for name, text in own.items()
    ]
    lines += [f"{site} cannot be reached, and will learn of it later." for site in done.waiting]
    click.echo(printable("\n".join(lines)))


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.option("--site", help="Only what this site has. Its parts at other sites follow.")
@access_options
def publish(lake: str, site: str | None, simulation: str) -> None:
    """Let every reader see a project's simulation, for good.

    SIMULATION is a name, or keys such as model=icon,experiment=hist.
    """
    with open_lake(lake) as connected:
        done = connected.publish(simulation, site)
    click.echo(printable(f"Published {', '.join(done.simulations)} at {', '.join(done.sites)}"))


@click.command()
@lake_options
@click.argument("project")
@click.argument("size")
def quota(lake: str, site: str | None, project: str, size: str) -> None:
    """Limit the GRIB that a project keeps at a site. `status` shows its use.

    SIZE is such as 500TB or 2TiB, or none.
    """
    most = None if size.lower() == "none" else _bytes_in(size)
    with open_lake(lake, site) as connected:
        if not site and len(connected.sites) > 1:
            raise click.UsageError("each site has quotas of its own: say which with --site")
        now = connected.set_quota(project, most)
    limit = "has no quota" if most is None else f"may keep {size_text(most)}"
    click.echo(f"{project} keeps {size_text(now.bytes)} at {connected.site}, and {limit}")


def _bytes_in(size: str) -> int:
    if not (
        read := re.fullmatch(r"([0-9]{1,18}(?:\.[0-9]+)?) ?(?:([KMGTP])(I?))?B?", size.upper())
    ):
        raise click.BadParameter(f"{size!r} is not a size such as 500TB", param_hint="SIZE")
    return round(float(read[1]) * (1024 if read[3] else 1000) ** UNITS[read[2] or ""])


def access_text(access: Access) -> str:
    if not access.project:
        return "open to all" if access.open else UNSETTLED
    return f"project {access.project}, {'published' if access.open else 'members only'}"
