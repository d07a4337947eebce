"""`site create`: beginning a site, which no deploy does."""

import asyncio
import contextlib
import time
from pathlib import Path

import click

from cubelake.catalog.log.creating import CreationOrder
from cubelake.cli.operating.health import complaint_about
from cubelake.cli.options import config_argument
from cubelake.config import load_config
from cubelake.errors import BadRequest, Conflict, Unavailable

RETRY_PAUSE = 0.25


@click.group()
def site() -> None:
    """Create a site."""


@site.command()
@config_argument
@click.argument("gateway")
@click.option("--wait", default=120.0, metavar="SECONDS", help="Give up after this long.")
def create(config: Path, gateway: str, wait: float) -> None:
    """Begin the empty catalog of a new site, whose processes have been started.

    Run it once, on the machine of GATEWAY, which is any of the site's. It erases nothing: if a
    node or the catalog has data, the site goes on from that.
    """
    lake, deadline = load_config(config), time.monotonic() + wait
    name, role, _ = lake.locate(gateway)
    if role != "gateway":
        raise BadRequest(f"{gateway} is not a gateway")
    if not asyncio.run(complaint_about(lake, gateway)):
        raise Conflict(f"{name} exists already")
    record = config.with_name(f"created.{name}")  # It is there when the site's disks are not.
    if record.exists():
        raise Conflict(
            f"{name} was created before. Mount its disks, and restart its processes."
            f" If all its data is lost for good, delete {record} and try again"
        )
    order = CreationOrder(lake, gateway)
    order.give()
    try:
        while complaint := asyncio.run(complaint_about(lake, gateway)):
            if time.monotonic() >= deadline:
                raise Unavailable(f"{name} does not serve: {complaint}")
            time.sleep(RETRY_PAUSE)
    finally:
        order.remove()
    with contextlib.suppress(OSError):  # A container's config may be read-only.
        record.touch()
    click.echo(f"{name} serves.")
