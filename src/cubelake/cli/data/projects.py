"""`publish` and `quota`: ending an embargo, and what a project may keep."""

import re

import click

from cubelake.cli.access import access_options, lake_options, open_lake
from cubelake.cli.display import printable, size_text
from cubelake.protocol.api import Access

UNITS = {"": 0, "K": 1, "M": 2, "G": 3, "T": 4, "P": 5}

UNSETTLED = "private until every site has answered, then open to all unless a project has its keys"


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
