"""`cleanup`: what a node has put aside, and the operator's say in it."""

import asyncio
import os
from contextlib import closing
from pathlib import Path

import click

from cubelake.cli.display import counted, print_table, size_text, time_text
from cubelake.cli.options import config_argument
from cubelake.config import NodeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.node.calls import Cleanup, CleanupReport
from cubelake.node.copies.volume import VolumeCopy
from cubelake.node.storage.disk import LAYOUT, shard_file
from cubelake.node.storage.files import sync_folder
from cubelake.node.storage.removal import list_aside, sound_fields
from cubelake.node.table import LENGTH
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
@click.option("--free", is_flag=True, help="Delete all that was kept, now and for good.")
def cleanup(
    config: Path, name: str, go_on: bool, restore: bool, save: Path | None, free: bool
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
        saved, shards = _save_as_grib(Path(section.data) / LAYOUT, save)
        click.echo(f"Saved {counted(saved, 'field')} in {save}.")
        unsaved = f"{counted(shards, 'shard')} of sealed volumes, which cannot be saved as GRIB"
        if shards and free:
            raise BadRequest(f"nothing was freed, since {name} also keeps {unsaved}")
        if shards:
            click.echo(f"NOT saved: {unsaved}.", err=True)

    async def ask() -> CleanupReport:
        with closing(Peer(name, section.host, section.port, Credentials.of(lake, name))) as peer:
            return await peer.ask(Cleanup(go_on=go_on, restore=restore, free=free))

    report = asyncio.run(ask())
    rows = [
        [
            str(kept.volume),
            size_text(kept.bytes),
            time_text(kept.since + report.keep_aside),
            REASONS.get(kept.reason, kept.reason),
        ]
        for kept in report.kept
    ]
    if rows:
        print_table(["volume", "size", "kept until", "why"], rows)
    click.echo(f"{name} keeps {size_text(sum(kept.bytes for kept in report.kept))} aside.")
    if report.held:
        click.echo("Its clean-up is unusually large, and has stopped. If all is well: --go-on.")


def _save_as_grib(root: Path, folder: Path) -> tuple[int, int]:
    """A file for each copy that was kept. Returns the intact fields, and the shards left out."""
    if not root.is_dir():
        raise BadRequest(f"{root.parent} holds no disk: run this on the node's machine")
    folder.mkdir(parents=True, exist_ok=True)
    saved = shards = 0
    for source, kept in list_aside(root).items():
        if shard_file(source, kept.volume).exists():
            shards += 1
            continue
        volume = VolumeCopy(source, kept.volume)
        with (folder / f"{source.name}.grib").open("wb") as file:
            for entries, records in sound_fields(volume, volume.entries()):
                for length, record in zip(entries[:, LENGTH], records, strict=True):
                    file.write(record[:length])
                saved += len(records)
            file.flush()
            os.fsync(file.fileno())  # --free may follow at once.
    sync_folder(folder)
    return saved, shards
