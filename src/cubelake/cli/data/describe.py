"""`describe`: a run's title, institution, licence and citation."""

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import printable


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.option("--title")
@click.option("--institution")
@click.option("--licence", help="Such as CC-BY-4.0, or the terms in words.")
@click.option("--citation")
@access_options
def describe(lake: str, simulation: str, **credits: str | None) -> None:
    """Say what a stored simulation is, whose, and on what terms. Its results then say so too.

    SIMULATION is a name, or keys such as expver=0002. An empty text removes one.
    """
    with open_lake(lake) as connected:
        done = connected.describe(simulation, **credits)
    lines = [
        f"{run}: {name}: {text}" for run, own in done.credits.items() for name, text in own.items()
    ]
    lines += [f"{site} cannot be reached, and will learn of it later." for site in done.waiting]
    click.echo(printable("\n".join(lines)))
