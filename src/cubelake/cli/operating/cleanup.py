"""`cleanup`: what a node has put aside, and the operator's say in it."""

import asyncio
from pathlib import Path

import click

from cubelake.cli.display import counted, print_table, size_text, time_text
from cubelake.cli.operating.disks import ask_disk
from cubelake.cli.options import config_argument
from cubelake.config import DiskEntry, LakeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.node.calls import Cleanup, CleanupReport
from cubelake.node.storage.disk import LAYOUT
from cubelake.node.storage.saving import save_aside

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

    NAME is a node or one of its disks. Run it on the node's machine, whose certificate it uses.
    """
    lake = load_config(config)
    disks = lake.disks_named(name)
    if restore and free:
        raise BadRequest("give either --restore or --free")
    saved: dict[str, list[str]] = {}
    if save:
        for one in disks:
            if free:  # What the node sets aside from now on may not be saved, so it stays.
                report = asyncio.run(ask_disk(lake, one, Cleanup()))
                saved[one.disk.name] = [kept.folder for kept in report.kept]
            _save(lake, one, save / one.disk.name if len(disks) > 1 else save, shards)
    for one in disks:
        order = Cleanup(go_on=go_on, restore=restore, free=free, only=saved.get(one.disk.name))
        _show(one.disk.name, asyncio.run(ask_disk(lake, one, order)))


def _show(name: str, report: CleanupReport) -> None:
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


def _save(lake: LakeConfig, entry: DiskEntry, folder: Path, shards: tuple[Path, ...]) -> None:
    """Fails if more could be saved, so that `--free` does not follow."""
    own, others = Path(entry.disk.data), [Path(d.data) for _, d in lake.sites[entry.site].disks()]
    if not (own / LAYOUT).is_dir():
        raise BadRequest(f"{own} holds no disk: run this on the node's machine")
    saved = save_aside(own / LAYOUT, folder, [*others, *shards])
    click.echo(f"Saved {counted(saved.fields, 'field')} in {folder}.")
    if saved.shortfalls:
        raise BadRequest(
            f"not all is saved, so nothing was changed: {'; '.join(saved.shortfalls)}."
            " For a volume, check the disk and try again. For a stripe, copy the files STRIPE.shard"
            " from the other nodes' disks, and name their folder with --shards"
        )
