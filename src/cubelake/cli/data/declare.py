"""`declare`: saying when a stored simulation was meant to write."""

import click

from cubelake.cli.access import access_options, open_lake
from cubelake.cli.display import printable
from cubelake.protocol.api import RunSchedule

PARAMS_SHOWN = 6


@click.command()
@click.argument("lake")
@click.argument("simulation")
@click.argument("schedule")
@access_options
def declare(lake: str, simulation: str, schedule: str) -> None:
    """Correct the schedule of a stored simulation, at every site.

    SIMULATION is a name, or keys such as expver=0002. SCHEDULE is such as 6h, or
    "date=20100101/to/20191231, every=1d". With irregular, nothing is due.
    """
    with open_lake(lake) as connected:
        done = connected.declare(simulation, schedule)
    lines = []
    for name in dict.fromkeys(one.simulation for one in done.schedules):
        lines += [f"{name}: {line}" for line in schedule_lines(done.schedules, name)]
    lines += [f"{site} cannot be reached, and will learn of it later." for site in done.waiting]
    click.echo(printable("\n".join(lines)))


def schedule_lines(schedules: list[RunSchedule], simulation: str) -> list[str]:
    """Parameters are named only where the simulation has several schedules."""
    own, lines = [one for one in schedules if one.simulation == simulation], []
    for one in own:
        params = "/".join(one.params[:PARAMS_SHOWN]) + "/..." * (len(one.params) > PARAMS_SHOWN)
        source = "declared" if one.declared else "inferred"
        lines.append(f"schedule {one.schedule} ({source})" + f" for {params}" * (len(own) > 1))
    return lines
