"""`drain`, `seal`, `settle` and `accept-clocks`: ordering a site's upkeep, and waiting for it."""

import math
import time
from pathlib import Path

import click
import msgspec

import cubelake
from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import counted, printable, size_text, time_text
from cubelake.cli.operating.status import why_a_drain_stays, why_copies_stay_missing
from cubelake.config import load_config
from cubelake.errors import Conflict, Unavailable
from cubelake.protocol.status import SiteStatus

LOOK_EVERY = 0.5
CALM_FOR = 2.0  # a restart takes a heartbeat or two to be noticed


@click.command()
@click.argument("lake")
@click.argument("node")
@click.option("--site", help="The node's site.  [default: found in DIR, or the URL's]")
@click.option("--undo", is_flag=True, help="Put the node back in service.")
@access_options
def drain(lake: str, node: str, site: str | None, undo: bool) -> None:
    """Move the data of a node, or of one of its disks, to the others."""
    with open_lake(lake, site) as connected:
        if site is None and "://" not in lake:
            site = load_config(Path(lake, "lake.yaml")).disks_named(node)[0].site
        connected.drain(node, site, not undo)
    state = "is back in service" if undo else "is draining; `cubelake status` shows what is left"
    click.echo(f"{node} {state}.")


@click.command()
@click.argument("lake")
@click.option("--site", help="Only this site.")
@click.option("--timeout", type=float, metavar="SECONDS", help="Then give up.  [default: never]")
@access_options
def seal(lake: str, site: str | None, timeout: float | None) -> None:
    """Seal whatever can be, and wait until its copies are freed."""
    with open_lake(lake, site) as connected:
        connected.seal(site, timeout)
        for name in [site] if site else connected.sites:
            seen = connected.status(name)
            live, left = size_text(seen["live_bytes"]), size_text(seen["unsealed_bytes"])
            click.echo(f"{name}: {live} of GRIB, of which {left} is not sealed.")


@click.command()
@click.argument("lake")
@click.option("--site", help="Only this site.")
@click.option("--timeout", type=float, metavar="SECONDS", help="Then give up.  [default: never]")
@access_options
def settle(lake: str, site: str | None, timeout: float | None) -> None:
    """Wait for all nodes, members, copies and drains."""
    began, calm_since = time.monotonic(), math.inf
    said: list[str] = []
    with open_lake(lake, site, cubelake.Timeouts(retry=0, silence=10)) as connected:
        names = [connected.site] if site else list(connected.sites)
        while True:
            now = time.monotonic()
            waited = max(now - began, CALM_FOR - 2 * LOOK_EVERY)
            found = ((name, _trouble_at(connected, name, waited)) for name in names)
            troubles = [f"{name}: {trouble}" for name, trouble in found if trouble]
            calm_since = math.inf if troubles else min(calm_since, now)
            if now - calm_since >= CALM_FOR - LOOK_EVERY:
                break
            if troubles:
                if timeout is not None and time.monotonic() - began > timeout:
                    raise Unavailable("not settled. " + "; ".join(troubles))
                if troubles != said:
                    click.echo(printable("; ".join(said := troubles)), err=True)
            time.sleep(LOOK_EVERY)
    click.echo("Settled.")


def _trouble_at(lake: "cubelake.Lake", site: str, waited: float) -> str | None:
    """A node that has just hung still counts as up, so each must have been heard since `waited`."""
    try:
        seen = msgspec.convert(lake.status(site), SiteStatus)
    except Unavailable as error:
        return str(error)
    if not seen.catalog.available:
        return "the catalog is not available"
    absent = [member.name for member in seen.catalog.members if not member.healthy]
    absent += [node.name for node in seen.nodes if not node.up or node.since_heard > waited]
    if absent:
        return f"waiting for {', '.join(absent)}"
    if seen.lost_fields:
        return f"lost, until sent again: {counted(seen.lost_fields, 'field')}"
    if why := why_a_drain_stays(seen):
        raise Conflict(f"{site} cannot settle: {why}")
    if seen.missing_copies:
        if why := why_copies_stay_missing(seen):
            raise Conflict(f"{site} cannot settle: {why}")
        return f"{seen.missing_copies:,} copies are missing"
    to_move = sum(node.volumes if node.draining else node.damaged_volumes for node in seen.nodes)
    waiting = max(to_move, seen.repairs_waiting - seen.repairs_sweeping)
    return f"{counted(waiting, 'volume')} to check or copy" if waiting else None


@click.command()
@click.argument("lake")
@click.option("--site", help="The site whose clocks have jumped, if the lake has several.")
@access_options
def accept_clocks(lake: str, site: str | None) -> None:
    """Believe a site's clocks after a jump, and let steps expire by them.

    Check first that the time which `cubelake status` shows is right.
    """
    with open_lake(lake, site) as connected:
        if not site and len(connected.sites) > 1:
            raise click.UsageError("each site has clocks of its own: say which with --site")
        now = connected.accept_clocks()
        click.echo(f"{connected.site} now takes the time to be {time_text(now)}.")
