"""`site resume`: going on after a power cut, without the machines and disks that stay away."""

from collections.abc import Iterator
from pathlib import Path

import click
import msgspec

from cubelake.cli.operating.folder_keys import send_order
from cubelake.config import GatewayConfig, LakeConfig, SiteConfig
from cubelake.deploy.earlier import running_config
from cubelake.errors import BadRequest, Unavailable
from cubelake.protocol.resume import RESUME_PATH, Awaited, ResumeOrder

ASK_WAIT, RESUME_WAIT = 20.0, 120.0
QUESTION = "Was any of its machines or disks restored from a snapshot or a backup? (yes/no)"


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
