"""`link`: delay, loss, rate and cuts between two local sites."""

import re
from pathlib import Path
from typing import Any

import click

from cubelake.cli.display import describe_link
from cubelake.cli.options import Command, folder_argument
from cubelake.local import LocalCluster
from cubelake.local.links.model import Conditions


class Quantity(click.ParamType):
    """A number and one of some units. Zero needs none."""

    name = "quantity"

    def __init__(self, example: str, units: dict[str, float], suffix: str = "") -> None:
        self._example, self._units, self._suffix = example, units, suffix

    def convert(
        self, value: Any, param: click.Parameter | None, ctx: click.Context | None
    ) -> float:
        match = re.fullmatch(rf"(\d+\.?\d*|\.\d+) ?([a-z%]*?)(?:{self._suffix})?", value.lower())
        if match and (match[2] in self._units or float(match[1]) == 0):
            return float(match[1]) * self._units.get(match[2], 0)
        self.fail(f"{value!r} is not like {self._example}", param, ctx)


CONDITIONS = {
    "delay": (Quantity("60ms or 0.5s", {"ms": 1e-3, "s": 1}), "Round trip between sites: 60ms."),
    "loss": (Quantity("0.1%", {"%": 0.01}), "Packets lost each way: 0.1%."),
    "rate": (
        Quantity("10G or 100M", {"k": 1e3, "m": 1e6, "g": 1e9}, "bit/s|bit|bps"),
        "Bits a second each way: 10G. 0 lifts the cap.",
    ),
    "window": (
        Quantity("4MiB or 64KiB", {"kib": 1 << 10, "mib": 1 << 20}),
        "Bytes in flight on one connection.  [default: 4MiB]",
    ),
}


def condition_options(command: Command) -> Command:
    for name, (quantity, text) in reversed(CONDITIONS.items()):
        command = click.option(f"--{name}", type=quantity, metavar=name.upper(), help=text)(command)
    return command


def take_conditions(options: dict[str, Any]) -> dict[str, Any]:
    """Remove the conditions from a command's options, and return those that were given."""
    given = {name: value for name in CONDITIONS if (value := options.pop(name)) is not None}
    if "window" in given:
        given["window"] = int(given["window"])
    Conditions(**given)  # refuses what is out of range before anything is started
    return given


@click.command()
@folder_argument
@click.argument("a")
@click.argument("b")
@condition_options
@click.option("--cut", is_flag=True, help="Let nothing through, and tell neither side.")
@click.option("--one-way", is_flag=True, help="With --cut: only what A sends.")
@click.option("--heal", is_flag=True, help="End a cut. The other conditions stay.")
def link(
    folder: Path, a: str, b: str, cut: bool, one_way: bool, heal: bool, **options: Any
) -> None:
    """Slow, cut or heal a link between local sites."""
    conditions = take_conditions(options)
    if cut and heal:
        raise click.UsageError("give --cut or --heal, not both")
    if one_way and not cut:
        raise click.UsageError("--one-way goes with --cut")
    if not (conditions or cut or heal):
        raise click.UsageError("give --delay, --loss, --rate, --window, --cut or --heal")
    links = LocalCluster(folder).links
    if conditions:
        spec = links.set(a, b, **conditions)
    if cut or heal:
        spec = links.cut(a, b, one_way=one_way) if cut else links.heal(a, b)
    now = spec.conditions
    click.echo(f"{a} - {b}: {describe_link(now.delay, now.loss, now.rate, [*spec.cut_from])}")
