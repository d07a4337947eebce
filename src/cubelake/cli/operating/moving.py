"""`catalog move`: another store for a site's catalog, once no gateway can use the old one."""

from collections.abc import Collection
from pathlib import Path

import click
from msgspec.structs import replace

from cubelake.cli.operating.folder_keys import send_order, with_folders_keys
from cubelake.cli.options import folder_argument
from cubelake.config import LakeConfig
from cubelake.deploy.bundles import Federation, next_config, write_federation
from cubelake.deploy.description import Description, read_description
from cubelake.deploy.earlier import running_config
from cubelake.errors import BadRequest, Unavailable
from cubelake.local.control import call_gateway
from cubelake.protocol.operations import MOVE_PATH, MOVED_TO, MoveOrder

ANSWER_WAIT, STOPPED_WAIT = 60.0, 5.0


@click.group()
def catalog() -> None:
    """Move a site's catalog."""


@catalog.command()
@click.argument("hosts", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@folder_argument
@click.argument("name", metavar="SITE")
@click.option(
    "--stopped",
    multiple=True,
    metavar="GATEWAY",
    help="Go on without this gateway, which you know to have stopped. Repeatable.",
)
def move(hosts: Path, folder: Path, name: str, stopped: tuple[str, ...]) -> None:
    """Move the catalog of SITE to where the file HOSTS now puts it.

    The site's gateways give every node a checkpoint, and stop serving. DIR then gets the new
    config, as from `federation init`. The site serves again once its gateways start with that.
    """
    moved = move_catalog(read_description(hosts), folder, name, stopped)
    click.echo(
        f"The catalog of {name} moves to {moved.config.sites[name].store}.\n"
        "The site is paused. Stop its gateways, empty the folders of its etcd members, and deploy."
    )


def move_catalog(
    description: Description, folder: Path, site: str, stopped: Collection[str] = ()
) -> Federation:
    """`stopped` names gateways that need not answer, by the operator's word."""
    earlier = running_config(folder)
    if not earlier or site not in earlier.sites.keys() & description.sites.keys():
        raise BadRequest(f"{site!r} is not a site of both the hosts file and {folder}")
    config = next_config(description, folder, earlier, moving=site)
    before, after = earlier.sites[site], config.sites[site]
    if after.store == before.store:
        if _awaits_deploy(earlier, folder, site):  # An earlier try wrote the config.
            return write_federation(description, folder, earlier, config)
        raise BadRequest(f"{site} keeps its catalog in {after.store} already")
    # The new store is rebuilt from the nodes, and a new node looks like one that lost its log.
    if sorted(d.data for _, d in after.disks()) != sorted(d.data for _, d in before.disks()):
        raise BadRequest(
            f"{site} would gain or lose nodes while its catalog moves. Nothing was changed."
            " Deploy the change of nodes by itself, before or after the move"
        )
    if unknown := set(stopped).difference(gateway.name for gateway in before.gateways):
        raise BadRequest(f"{site} has had no gateway named {min(unknown)!r}")
    order = MoveOrder("prepare", after.store, config.moves[site])
    tell_gateways(earlier, folder, site, stopped, order)
    tell_gateways(earlier, folder, site, stopped, replace(order, stage="stop"))
    return write_federation(description, folder, earlier, config)


def _awaits_deploy(config: LakeConfig, folder: Path, site: str) -> bool:
    """Whether a gateway has paused for the move to the config's store, and none serves."""
    config, refusals = with_folders_keys(config, folder), []
    for gateway in config.sites[site].gateways:
        try:
            call_gateway(config, gateway, "GET", "/v1/health", timeout=STOPPED_WAIT)
            return False
        except Unavailable as error:
            refusals.append(str(error))
    return any(f"{MOVED_TO} {config.sites[site].store}," in one for one in refusals)


def tell_gateways(
    config: LakeConfig, folder: Path, site: str, stopped: Collection[str], order: MoveOrder
) -> None:
    for gateway in config.sites[site].gateways:
        wait = STOPPED_WAIT if gateway.name in stopped else ANSWER_WAIT
        try:
            send_order(config, folder, gateway, MOVE_PATH, order, wait)
        except Unavailable as error:
            if gateway.name in stopped:
                continue
            raise Unavailable(
                f"{error}. The catalog has not moved, since that gateway could go on answering"
                f" from the old one. Try again, or stop it and add `--stopped {gateway.name}`"
            ) from error
