"""`rescue`: going on after a site has lost its catalog and too many nodes to rebuild it."""

import asyncio
import math
import textwrap
from pathlib import Path

import click

from cubelake.cli.display import counted, print_table, printable, size_text, time_text
from cubelake.cli.options import config_argument
from cubelake.config import LakeConfig, load_config
from cubelake.errors import BadRequest
from cubelake.gateway.operations.rescue import (
    Findings,
    install,
    reach_site,
    save_unrecorded,
    survey,
)
from cubelake.model.field import key_text
from cubelake.model.moments import time_key


@click.command()
@config_argument
@click.argument("gateway")
@click.option(
    "--accept-loss",
    "folder",
    type=click.Path(file_okay=False, path_type=Path),
    help="Go ahead. Fields that the catalog does not name are first saved in this new folder.",
)
def rescue(config: Path, gateway: str, folder: Path | None) -> None:
    """Make a lost catalog from what is left of it.

    Without --accept-loss it only says what may be lost. Run it on the machine of GATEWAY, whose
    certificate it uses, and leave running gateways running: they may remember the catalog.
    """
    lake = load_config(config)
    if lake.locate(gateway).role != "gateway":
        raise BadRequest(f"{gateway} is not a gateway")
    asyncio.run(_rescue(lake, gateway, folder))


async def _rescue(config: LakeConfig, gateway: str, folder: Path | None) -> None:
    async with reach_site(config, gateway) as (catalog, nodes):
        findings = await survey(config, gateway, catalog, nodes)
        now = nodes.now()
        spared_until = now + config.settings.keep_aside
        _report(findings, spared_until)
        if folder is None:
            click.echo("Nothing was changed. To go ahead, add --accept-loss FOLDER.")
            return
        if fields := len(findings.unrecorded_sizes()):
            saved = await save_unrecorded(findings, folder)
            damaged = f" {fields - saved:,} more had no intact copy." if saved < fields else ""
            click.echo(f"Saved {counted(saved, 'field')} in {folder}.{damaged}")
        await install(catalog.store, findings, now, spared_until)
        site = config.locate(gateway).site
        click.echo(f"{site} has a catalog again. `cubelake settle` waits for its copies.")


def _report(findings: Findings, spared_until: float) -> None:
    view = findings.view
    for label, names in [
        ("Nodes that do not answer", findings.silent),
        ("Nodes without records", findings.blank),
        ("Gateways that do not remember the catalog", findings.forgetful),
    ]:
        click.echo(printable(f"{label}: {', '.join(names) or 'none'}"))
    click.echo(f"What is left of the catalog reaches entry {view.index:,}.\n")
    rows = [
        [stream.name, str(stream.last), key_text(time_key(stream.axes, *stream.ends))]
        for stream in sorted(view.streams_changed_since(-1), key=lambda stream: stream.name)
    ]
    print_table(["stream", "last sequence", "last step"], rows)
    click.echo()
    lines = (
        ["No acknowledged change to it is lost."]
        if findings.whole
        else _risks(findings, spared_until)
    )
    if absent := findings.volumes_not_found():
        lines.append(f"No node that answers has a copy of {counted(absent, 'volume')}.")
    for line in lines:
        click.echo(textwrap.fill(line, 100, initial_indent="- ", subsequent_indent="  "))


def _risks(findings: Findings, spared_until: float) -> list[str]:
    view, sizes = findings.view, findings.unrecorded_sizes()
    lines = [
        "Later changes MAY BE LOST: steps after those above, other streams, longer expiries,"
        " mirrors, cursors, drains, quotas, schedules, grid files, publications, and revocations"
        " that no other site has heard of.",
        "Steps that have since been withdrawn, corrected or replaced by a new attempt MAY BE SERVED"
        " AGAIN, and reinstated ones hidden. Repeat those changes.",
    ]
    if findings.failed_entry:
        lines.append(f"Entry {findings.failed_entry:,} cannot be applied, and is left out.")
    elif findings.known > view.index:
        lines.append(f"Entries up to {findings.known:,} existed, and ARE lost.")
    lines += [
        f"The nodes hold {counted(len(sizes), 'field')} ({size_text(sum(sizes))}) that the catalog"
        " does not name, of lost steps or unfinished uploads. They will be saved in FOLDER as GRIB,"
        " and then put aside on the nodes. The files keep no project or expiry: ingest each run"
        " with its own --project (- for none) and --expires."
        if sizes
        else "The nodes that answer hold no field of a later step.",
        "The streams above will be ended, so that no sequence number is used twice: writers need"
        " new stream names. A stream that is not listed would count from 1 again.",
    ]
    if findings.may_lack_maintenance:
        lines.append(
            "The site will take no writes until it has reached every other site, since they may"
            " take it to be in maintenance. See `cubelake maintenance --end`."
        )
    if findings.silent:
        lines.append("A silent node that returns puts aside whatever this catalog does not name.")
    if staged := len(view.staged):
        lines.append(f"All parts of {counted(staged, 'unfinished step')} must be sent again.")
    for first in view.expiries_due(math.inf)[:1]:
        earliest = time_text(max(first, spared_until))
        lines.append(
            f"No step that the nodes hold will expire before {earliest}."
            " Repeat any recent `extend` by then."
        )
    return lines
