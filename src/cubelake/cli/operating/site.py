"""`site create`: beginning a site, which no deploy does."""

import asyncio
import contextlib
import time
from pathlib import Path

import click

from cubelake.catalog.log.creating import (
    CreationOrder,
    IsSiteNew,
    creation_record,
    is_listed_as_new,
)
from cubelake.cli.operating.health import ANSWER_WAIT, complaint_about
from cubelake.cli.operating.resume import resume
from cubelake.cli.options import config_argument
from cubelake.config import LakeConfig, load_config, save_config
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.transport import Credentials, Peer

RETRY_PAUSE = 0.25
NOT_NEW = (
    "is not a new site, and may have held data. Mount its disks, and restart its processes."
    " If it has no data left anywhere, add --data-lost-for-good"
)


@click.group()
def site() -> None:
    """Create a site, or let one go on after a power cut."""


site.add_command(resume)


@site.command()
@config_argument
@click.argument("gateway")
@click.option("--wait", default=120.0, metavar="SECONDS", help="Give up after this long.")
@click.option(
    "--data-lost-for-good", is_flag=True, help="Begin a site that is not new again, with no data."
)
def create(config: Path, gateway: str, wait: float, data_lost_for_good: bool) -> None:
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
    if not data_lost_for_good:
        if not is_listed_as_new(config, name):
            raise Conflict(f"{name} {NOT_NEW}")
        asyncio.run(_require_new_to_siblings(lake, gateway, deadline))
    order, record = CreationOrder(lake, gateway), creation_record(config, name)
    is_first = name in lake.new_sites and not record.exists()
    if is_first:
        _write_record(record, name)
    may_have_begun = False
    try:
        order.give()
        may_have_begun = True
        while complaint := asyncio.run(complaint_about(lake, gateway)):
            if time.monotonic() >= deadline:
                raise Unavailable(f"{name} does not serve: {complaint}")
            time.sleep(RETRY_PAUSE)
    except BaseException:
        if is_first and (not may_have_begun or order.is_given()):
            record.unlink()  # No gateway has acted on the order.
        raise
    finally:
        order.remove()
    with contextlib.suppress(OSError):  # The file itself may be read-only.
        record.touch()
        if (lake := load_config(config)).new_sites.pop(name, None):
            mode = config.stat().st_mode  # The site's processes may run as another user.
            save_config(lake, config)
            config.chmod(mode)
    click.echo(f"{name} serves.")


def _write_record(record: Path, site: str) -> None:
    try:
        record.touch()
    except OSError as error:
        raise BadRequest(
            f"{site} was not created, since {record} could not record that: {error.strerror}. Run"
            " this as a user who may write there, or keep the config in a folder that is writable"
        ) from error


async def _require_new_to_siblings(lake: LakeConfig, gateway: str, deadline: float) -> None:
    """Until the next deploy, only the machine on which a site was created has a record of that."""
    name, credentials = lake.locate(gateway).site, Credentials.of(lake, gateway)
    waiting = [one for one in lake.sites[name].gateways if one.name != gateway]
    while waiting:
        other = waiting[-1]
        peer = Peer(other.name, other.host, other.peer_port, credentials)
        try:
            if not await peer.ask(IsSiteNew(), ANSWER_WAIT):
                raise Conflict(f"{other.name} knows that {name} {NOT_NEW}")
            waiting.pop()
        except Unavailable as error:
            if time.monotonic() >= deadline:
                raise Unavailable(
                    f"{name} may have been created through {other.name}. Start that gateway,"
                    f" and try again: {error}"
                ) from error
            await asyncio.sleep(RETRY_PAUSE)
        finally:
            peer.close()
