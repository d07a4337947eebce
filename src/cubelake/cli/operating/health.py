"""`health`: whether one process of a federation does its job."""

import asyncio
import time
from contextlib import closing
from pathlib import Path
from typing import TypeVar

import click

from cubelake.catalog.supervisor import GetStatus
from cubelake.cli.operating.disks import ask_disk
from cubelake.cli.options import config_argument
from cubelake.config import DiskEntry, GatewayConfig, LakeConfig, MemberConfig, load_config
from cubelake.errors import Unavailable
from cubelake.membership.gateways import Greet
from cubelake.node.calls import Pulse
from cubelake.transport import Call, Credentials, Peer

R = TypeVar("R")
ANSWER_WAIT = 3.0
RETRY_PAUSE = 0.25


@click.command()
@config_argument
@click.argument("name")
@click.option("--wait", default=0.0, metavar="SECONDS", help="Keep asking for this long.")
def health(config: Path, name: str, wait: float) -> None:
    """Exit with 0 if a gateway, node, disk or catalog member is healthy.

    Run it on the machine of the process NAME, whose certificate it uses.
    """
    lake, deadline = load_config(config), time.monotonic() + wait
    while complaint := asyncio.run(complaint_about(lake, name)):
        if time.monotonic() >= deadline:
            raise click.ClickException(complaint)
        time.sleep(RETRY_PAUSE)
    click.echo(f"{name} is healthy.")


async def complaint_about(config: LakeConfig, name: str) -> str | None:
    if disks := [one for one in config.disks() if name in (one.node.name, one.disk.name)]:
        complaints = await asyncio.gather(*[_complaint_about_disk(config, one) for one in disks])
        return "; ".join(filter(None, complaints)) or None
    section = config.locate(name).section

    async def ask(port: int, call: Call[R]) -> R:
        with closing(Peer(name, section.host, port, Credentials.of(config, name))) as peer:
            return await peer.ask(call, ANSWER_WAIT)

    try:
        if isinstance(section, GatewayConfig):
            presence = await ask(section.peer_port, Greet())
            if presence.trouble:
                return f"{name} cannot serve: {presence.trouble}"
            return None if presence.ready else f"{name} has not read its site's catalog"
        assert isinstance(section, MemberConfig)
        status = await ask(section.control_port, GetStatus())
        return None if status.serving and status.audited else f"{name} is not ready: {status.note}"
    except Unavailable as error:
        return str(error)


async def _complaint_about_disk(config: LakeConfig, entry: DiskEntry) -> str | None:
    name = entry.disk.name
    try:
        vitals = await ask_disk(config, entry, Pulse(), ANSWER_WAIT)
    except Unavailable as error:
        return str(error) if str(error).startswith(name) else f"{name}: {error}"
    damaged = set(vitals.damaged).difference(vitals.damaged_strays)
    return f"{name} has {len(damaged)} damaged volumes to repair" if damaged else None
