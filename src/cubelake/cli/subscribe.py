"""`subscribe`: a line for each new step of a stream."""

import itertools
import json

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.options import holder, holder_option
from cubelake.model.api import Event


@click.command()
@click.argument("lake")
@click.argument("stream")
@click.option("--after", type=click.IntRange(0), help="Start after this sequence.  [default: 0]")
@click.option("--cursor", metavar="NAME", help="Resume from this cursor, which the site keeps.")
@click.option("--count", type=click.IntRange(1), help="Stop after this many steps.")
@click.option("--timeout", type=click.FloatRange(0), help="Stop after this many quiet seconds.")
@holder_option
@access_options
def subscribe(
    lake: str,
    stream: str,
    after: int | None,
    cursor: str | None,
    count: int | None,
    timeout: float | None,
    site: str | None,
) -> None:
    """Print a line of JSON for each step of a stream, in order.

    A cursor moves after each line is printed, so a crash in between repeats that one line.
    """
    with open_lake(lake) as connected:
        events = connected.subscribe(
            stream, site or holder(connected, stream), after, cursor, timeout
        )
        for event in itertools.islice(events, count):
            click.echo(json.dumps({name: getattr(event, name) for name in Event.__struct_fields__}))
            if cursor is not None:
                event.ack()
