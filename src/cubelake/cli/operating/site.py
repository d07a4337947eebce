"""`site create` and `site resume`: beginning a site, and going on after a power cut."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from cubelake.catalog.log.creating import (
    CreationOrder,
    IsSiteNew,
    creation_record,
    is_listed_as_new,
)
from cubelake.cli.operating.folder_keys import send_order
from cubelake.cli.operating.health import ANSWER_WAIT, complaint_about
from cubelake.cli.options import config_argument
from cubelake.config import GatewayConfig, LakeConfig, SiteConfig, load_config, save_config
from cubelake.deploy.earlier import running_config
from cubelake.errors import BadRequest, Conflict, Unavailable
from cubelake.protocol.operations import RESUME_PATH, Awaited, ResumeOrder
from cubelake.transport import Credentials, Peer

ASK_WAIT, RESUME_WAIT = 20.0, 120.0
QUESTION = "Was any of its machines or disks restored from a snapshot or a backup? (yes/no)"
RETRY_PAUSE = 0.25
NOT_NEW = (
    "is not a new site, and may have held data. Mount its disks, and restart its processes."
    " If it has no data left anywhere, add --data-lost-for-good"
)


@click.command()
@click.argument("lake", type=click.Path(path_type=Path))
@click.argument("name", metavar="SITE")
@click.option("--yes", is_flag=True, help="Say that nothing was restored, without being asked.")
def resume(lake: Path, name: str, yes: bool) -> None:
    """Let SITE go on after a power cut, without the disks and machines that are away.

    LAKE is the lake's folder, which has its secret. The site must not have been restored from
    snapshots or backups, since what is away could then hold its latest changes.
    """
    config = running_config(lake)
    if not config or not (lake / "secret").exists():
        raise BadRequest(f"{lake} is not the folder of a lake, with its lake.yaml and its secret")
    if name not in config.sites:
        raise BadRequest(f"the lake has no site {name!r}, only {', '.join(config.sites)}")
    gateway, awaited = _ask_any_gateway(config, lake, name)
    if awaited.serves:
        return click.echo(f"{name} serves already.")
    if not (away := list(_away(config.sites[name], awaited))):
        raise Unavailable(f"{name} misses no disk or machine: `cubelake status` says why it waits")
    click.echo("\n  ".join([f"{name} does not serve, and these do not answer:", *away]))
    if not yes and click.prompt(QUESTION, type=bool):
        raise Unavailable(
            f"{name} keeps waiting, since those may have its latest changes. Bring them back"
        )
    send_order(config, lake, gateway, RESUME_PATH, ResumeOrder(awaited.turn), RESUME_WAIT)
    click.echo(f"{name} serves. It rebuilds what those held, unless they return soon.")


def _ask_any_gateway(config: LakeConfig, lake: Path, site: str) -> tuple[GatewayConfig, Awaited]:
    errors = []
    for gateway in config.sites[site].gateways:
        try:
            said = send_order(config, lake, gateway, RESUME_PATH, ResumeOrder(), ASK_WAIT)
            return gateway, msgspec.convert(said, Awaited)
        except Unavailable as error:
            errors.append(str(error))
    raise Unavailable(f"no gateway of {site} answers, so start one first: {'; '.join(errors)}")


def _away(site: SiteConfig, awaited: Awaited) -> Iterator[str]:
    """A line for each node, or for each of its disks if some answer."""
    for node in site.nodes:
        silent = [disk for disk in node.all_disks() if disk.name in awaited.disks]
        if len(silent) == len(node.all_disks()):
            yield f"the node {node.name}, on {node.host}"
        else:
            yield from (f"the disk {one.name}, at {one.data} on {node.host}" for one in silent)
    for member in site.members:
        if member.name in awaited.members:
            yield f"the etcd member {member.name}, on {member.host}"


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
