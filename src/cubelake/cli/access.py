"""How a command reaches its LAKE."""

from pathlib import Path

import click

import cubelake
from cubelake.cli.options import TOKEN_HELP, Command
from cubelake.errors import Unavailable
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
    # The client would keep trying for a while, as it should when a gateway restarts.
    if not even_if_down and Path(lake, "run", "lock").exists() and LocalCluster(lake).is_down():
        raise Unavailable(f"the cluster in {lake} is not running; `cubelake up` starts it")
    given = click.get_current_context().meta
    return cubelake.connect(lake, site, given["token"], given["ca"], timeouts=timeouts)


def is_local_cluster(lake: str) -> bool:
    """As against a URL, or the folder that `federation init` writes."""
    return "://" not in lake and not Path(lake, "machines").is_dir()


def _remember(ctx: click.Context, option: click.Parameter, value: str | None) -> None:
    ctx.meta[str(option.name)] = value
