"""`up` and `down`: a federation on this machine."""

import signal
import time
from pathlib import Path
from typing import Any

import click

from cubelake.cli.options import assignments, folder_argument
from cubelake.cli.trying.link import condition_options, take_conditions
from cubelake.local import LocalCluster


@click.command()
@folder_argument
@click.option("--nodes", type=click.IntRange(1), help="Storage nodes a site.  [default: 3]")
@click.option("--disks", type=click.IntRange(1), help="Disks of each node.  [default: 1]")
@click.option("--flash-disks", type=click.IntRange(0), help="Beside those.  [default: 0]")
@click.option("--gateways", type=click.IntRange(1), help="Gateways a site.  [default: 2]")
@click.option("--catalog", type=click.Choice(["embedded", "etcd"]), help="[default: embedded]")
@click.option("--copies", type=click.IntRange(1), help="Of each field.  [default: 3]")
@click.option("--sites", metavar="A,B,...", help="[default: kestrel,orca,lynx]")
@click.option("--tls", is_flag=True, default=None, help="Encrypt, with generated certificates.")
@click.option("--setting", "settings", multiple=True, metavar="NAME=VALUE", callback=assignments)
@condition_options
@click.option("--detach", is_flag=True, help="Return, and leave the cluster running.")
def up(folder: Path, sites: str | None, detach: bool, **options: Any) -> None:
    """Start a federation on this machine.

    Run again on DIR, it restarts what is down and adds what is new.
    """
    interrupt_on_termination()
    cluster = LocalCluster(folder)
    links = take_conditions(options)
    cluster.up(sites=None if sites is None else sites.split(","), links=links, **options)
    if detach:
        announce(cluster)
        return
    with cluster:
        announce(cluster)
        stay_up(cluster)


@click.command()
@folder_argument
def down(folder: Path) -> None:
    """Stop a local cluster. Its data stays in DIR."""
    LocalCluster(folder).down()
    click.echo("Stopped.")


def announce(cluster: LocalCluster) -> None:
    for name, site in cluster.config.sites.items():
        copies = "a single copy" if site.copies == 1 else f"{site.copies} copies"
        nodes, disks = len(site.nodes), len(site.disks())
        size = f"nodes: {nodes}, disks: {disks}" if disks > nodes else f"nodes: {nodes}"
        if flash := sum(disk.flash for _, disk in site.disks()):
            size += f" ({flash} flash)"
        click.echo(f"{name:<10} {cluster.url(name)}  {size}, keeping {copies}")
    click.echo(f"The admin token is in {cluster.folder / 'token'}")


def interrupt_on_termination() -> None:
    """So that being told to end, or losing the terminal, cleans up as Ctrl-C does."""
    for number in (signal.SIGINT, signal.SIGTERM):  # a shell's `&` starts with SIGINT ignored
        signal.signal(number, signal.default_int_handler)
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:  # nohup
        signal.signal(signal.SIGHUP, signal.default_int_handler)


def stay_up(cluster: LocalCluster) -> None:
    """Until Ctrl-C, or until `down` has stopped everything."""
    try:
        click.echo("Running. Ctrl-C stops everything.")
        while any(cluster.pid(name) for name in cluster.processes.names()):
            time.sleep(0.5)
    except KeyboardInterrupt:
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(number, signal.SIG_IGN)  # a second one would leave processes behind
