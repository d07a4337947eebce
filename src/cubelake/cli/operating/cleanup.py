"""`cleanup`: what a node has put aside, and the operator's say in it."""

import asyncio
from contextlib import closing
from pathlib import Path

import click

from cubelake.cli.display import counted, print_table, size_text, time_text
from cubelake.cli.options import config_argument
from cubelake.config import LakeConfig, NodeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.node.calls import Cleanup, CleanupReport
from cubelake.node.storage.disk import LAYOUT
from cubelake.node.storage.saving import save_aside
from cubelake.transport import Credentials, Peer

REASONS = {
    "surplus": "its other copies were verified",
    "drained": "drained, and its other copies verified",
    "unnamed": "the catalog does not name these fields",
    "unstated": "removed by a gateway of an older release",
}


@click.command()
@config_argument
@click.argument("name")
@click.option("--go-on", is_flag=True, help="Let a clean-up that has stopped continue.")
@click.option("--restore", is_flag=True, help="Put all that was kept back into its volumes.")
@click.option("--save", type=click.Path(file_okay=False, path_type=Path), help="As GRIB, here.")
@click.option(
    "--shards",
    multiple=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="For --save: a folder with shards from other machines, at any depth.",
)
@click.option("--free", is_flag=True, help="Delete all that was kept, now and for good.")
def cleanup(
    config: Path,
    name: str,
    go_on: bool,
    restore: bool,
    save: Path | None,
    shards: tuple[Path, ...],
    free: bool,
) -> None:
    """List what a node has kept aside, and act on it.

    Run it on the machine of the node NAME, whose certificate it uses.
    """
    lake = load_config(config)
    section = lake.locate(name).section
    if not isinstance(section, NodeConfig):
        raise BadRequest(f"{name} is not a storage node")
    if restore and free:
        raise BadRequest("give either --restore or --free")
    if save:
        _save(lake, name, save, shards)

    async def ask() -> CleanupReport:
        with closing(Peer(name, section.host, section.port, Credentials.of(lake, name))) as peer:
            return await peer.ask(Cleanup(go_on=go_on, restore=restore, free=free))

    report = asyncio.run(ask())
    rows = [
        [
            str(kept.volume),
            size_text(kept.bytes),
            time_text(kept.due(report.keep_aside)),
            REASONS.get(kept.reason, kept.reason),
        ]
        for kept in report.kept
    ]
    if rows:
        print_table(["volume", "size", "kept until", "why"], rows)
    click.echo(f"{name} keeps {size_text(sum(kept.bytes for kept in report.kept))} aside.")
    if report.held:
        click.echo("Its clean-up is unusually large, and has stopped. If all is well: --go-on.")


def _save(lake: LakeConfig, name: str, folder: Path, shards: tuple[Path, ...]) -> None:
    """Fails if more could be saved, so that `--free` does not follow."""
    disks = {node.name: Path(node.data) for node in lake.sites[lake.locate(name).site].nodes}
    if not (disks[name] / LAYOUT).is_dir():
        raise BadRequest(f"{disks[name]} holds no disk: run this on the node's machine")
    saved = save_aside(disks[name] / LAYOUT, folder, [*disks.values(), *shards])
    click.echo(f"Saved {counted(saved.fields, 'field')} in {folder}.")
    if saved.shortfalls:
        raise BadRequest(
            f"not all is saved, so nothing was changed: {'; '.join(saved.shortfalls)}."
            " Copy the files STRIPE.shard from the other nodes' disks, and name their folder"
            " with --shards"
        )
