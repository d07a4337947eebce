"""`subscribe`: a line for each change of a simulation."""

import itertools
import tempfile
import warnings
from pathlib import Path

import click
import msgspec

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import printable
from cubelake.protocol.api import Event


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.option("--after", metavar="POSITION", help="Start after this event's position or sequence.")
@click.option("--cursor", metavar="NAME", help="Resume from this cursor, which the lake keeps.")
@click.option("--count", type=click.IntRange(1), help="Stop after this many events.")
@click.option("--timeout", type=click.FloatRange(0), help="Stop after this many quiet seconds.")
@click.option("--site", help="The run's site. Other sites are waited for only if known to hold it.")
@click.option("--feature", help="Give each event its values there: a file, or JSON.")
@click.option("--reduce", help="Statistics of those values, such as area-mean.")
@access_options
def subscribe(
    lake: str,
    simulation: str,
    after: str | None,
    cursor: str | None,
    count: int | None,
    timeout: float | None,
    site: str | None,
    feature: str | None,
    reduce: str | None,
) -> None:
    """Print a line of JSON for each step of a simulation, in order.

    SIMULATION is a name, or keys such as model=icon,experiment=hist.

    A cursor moves after each line is printed, so a crash in between repeats that one line.
    """
    if after not in (None, "0") and cursor is not None:
        raise click.UsageError("give --after or --cursor, not both")
    with open_lake(lake) as connected, warnings.catch_warnings():
        warnings.showwarning = lambda text, *_, **__: click.echo(printable(str(text)), err=True)
        events = connected.subscribe(
            simulation, site, after, cursor, timeout, feature=feature, reduce=reduce
        )
        for event in itertools.islice(events, count):
            line = {n: getattr(event, n) for n in Event.__struct_fields__ if hasattr(event, n)}
            if event.result is not None:
                with tempfile.TemporaryDirectory() as folder:
                    text = event.result.save(Path(folder, "result.json"), False).read_bytes()
                line["result"] = msgspec.Raw(msgspec.json.format(text, indent=-1))
            click.echo(msgspec.json.encode(line))
            if cursor is not None:
                event.ack()
