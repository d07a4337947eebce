"""How a command reaches its LAKE."""

import gc
import socket
from pathlib import Path
from typing import TYPE_CHECKING
from urllib.parse import urlsplit

import click

import cubelake
from cubelake.cli.options import TOKEN_HELP, Command
from cubelake.errors import Unavailable
from cubelake.host.extras import MissingExtra

if TYPE_CHECKING:
    from cubelake.local import LocalCluster


def access_options(command: Command) -> Command:
    """--token and --ca. They go to `open_lake`, not to the command."""
    token = click.option("--token", expose_value=False, callback=_remember, help=TOKEN_HELP)
    authority = click.option(
        "--ca",
        type=click.Path(exists=True, dir_okay=False),
        envvar="CUBELAKE_CA",
        expose_value=False,
        callback=_remember,
        help="The federation's ca.pem, for an https URL.  [default: CUBELAKE_CA]",
    )
    return token(authority(command))


def lake_options(command: Command) -> Command:
    """LAKE and --site as well."""
    site = click.option("--site", help="Enter by this site's gateways.")
    return click.argument("lake")(site(access_options(command)))


def open_lake(
    lake: str,
    site: str | None = None,
    timeouts: "cubelake.Timeouts | None" = None,
    *,
    even_if_down: bool = False,
) -> "cubelake.Lake":
    given = click.get_current_context().meta
    gc.disable()  # Modules are no garbage, and looking through them takes a tenth of a short run.
    connect = cubelake.connect
    gc.freeze()
    gc.enable()
    connected = connect(lake, site, given["token"], given["ca"], timeouts=timeouts)
    # The client would keep trying for a while, as it should when a gateway restarts.
    if not even_if_down and Path(lake, "run", "lock").exists() and not _listens(connected):
        cluster = local_cluster(lake)
        if cluster and cluster.is_down():
            raise Unavailable(f"the cluster in {lake} is not running; `cubelake up` starts it")
    return connected


def _listens(lake: "cubelake.Lake") -> bool:
    """Far quicker than loading what looks at a cluster's processes."""
    address = urlsplit(lake.sites[lake.site][0])
    try:
        socket.create_connection((address.hostname, address.port or 0), 1).close()
    except OSError:
        return False
    return True


def local_cluster(lake: str) -> "LocalCluster | None":
    """None if it is none, or if this install is only a client."""
    try:
        from cubelake.local import LocalCluster
    except MissingExtra:
        return None
    return LocalCluster(lake) if is_local_cluster(lake) else None


def is_local_cluster(lake: str) -> bool:
    """As against a URL, or the folder that `federation init` writes."""
    return "://" not in lake and not Path(lake, "machines").is_dir()


def _remember(ctx: click.Context, option: click.Parameter, value: str | None) -> None:
    ctx.meta[str(option.name)] = value
