"""`ls`: what exists, where, and until when."""

import functools
import os
import re
from typing import TYPE_CHECKING

import click
import msgspec
from rich.text import Text

from cubelake.cli.access import lake_options, open_lake
from cubelake.cli.data.runs import access_text, schedule_lines
from cubelake.cli.display import counted, print_table, printable, size_text, time_text, warn_missing
from cubelake.cli.options import json_option, partial_option, request_text
from cubelake.errors import Incomplete, NotFound
from cubelake.model.field import key_text
from cubelake.protocol.simulations import GLOBE, Holding, Parameter, Simulation, Simulations
from cubelake.query.window import time_text as valid_text

if TYPE_CHECKING:
    from cubelake.client.lake import Lake
    from cubelake.client.read.frames import Keys

VALUES_SHOWN = 8
NAME = re.compile(r"[\w.+-]+")
WORDS = re.compile(r"[^=:{]+|(.*\s)?(at|frequency)=.*|([^,]*\s)?area=[^,]*")  # and no selector


def _name_or_request(
    context: click.Context, option: click.Parameter, given: str | None
) -> str | None:
    is_name = given and given != "-" and WORDS.fullmatch(given) and not os.path.isfile(given)
    return given if is_name else request_text(context, option, given)


@click.command()
@lake_options
@click.argument("selector", required=False, callback=_name_or_request)
@click.option("--keys", is_flag=True, help="Print each matching field's key instead, one a line.")
@json_option
@partial_option
def ls(
    lake: str,
    selector: str | None,
    keys: bool,
    as_json: bool,
    partial: bool,
    site: str | None,
) -> None:
    """List what exists, where, and until when.

    SELECTOR, such as model=icon,param=2t, keeps the simulations that hold such fields.
    So do words, such as "hourly rain 2090 at=48.1/11.6". A simulation's name instead lists its
    credits and parameters, with the keys that each is stored under.
    """
    with open_lake(lake, site) as connected:
        if keys:
            _print_keys(connected.keys(selector, partial), as_json)
            return
        listed, streams = _selected(connected, selector)
        sites = connected.ls().sites if as_json else []
    for each in sites:
        if streams is not None and each.reachable:  # Of the others, nobody can say what matches.
            each.streams = [s for s in each.streams if (each.site, s.name) in streams]
    if as_json:
        document = {"partial": listed.partial, "simulations": listed.simulations, "sites": sites}
        click.echo(msgspec.json.encode(document))
    else:
        _print_listing(listed)


def _print_keys(found: "Keys", as_json: bool) -> None:
    for key in found:
        print(msgspec.json.encode(key).decode() if as_json else printable(key_text(key)))
    warn_missing(found.missing)


def _selected(
    lake: "Lake", selector: str | None
) -> tuple[Simulations, set[tuple[str, str]] | None]:
    """The simulations that a selector keeps, and their streams by site and name. None is all."""
    if not selector:
        return lake.simulations(), None
    if NAME.fullmatch(selector):
        listed = _named_or_found(lake, selector)
        return listed, _streams(listed)
    if WORDS.fullmatch(selector):
        return (listed := lake.simulations(selector)), _streams(listed)
    listed = lake.simulations()
    return listed, _keep_matching(listed, lake.keys(selector, partial=True))


def _named_or_found(lake: "Lake", word: str) -> Simulations:
    try:
        return lake.simulations(name=word)
    except (NotFound, Incomplete):
        if (found := lake.simulations(word)).simulations:
            return found
        raise


def _streams(listed: Simulations) -> set[tuple[str, str]]:
    holdings = [held for simulation in listed.simulations for held in simulation.sites]
    return {(held.site, stream) for held in holdings for stream in held.streams}


def _keep_matching(listed: Simulations, found: "Keys") -> set[tuple[str, str]]:
    """Returns the matching streams. One of them may hold several simulations."""
    values_of = functools.cache(found.values_of)

    def matches(simulation: Simulation) -> bool:
        streams = {(held.site, stream) for held in simulation.sites for stream in held.streams}
        has_keys = tuple(simulation.keys.values()) in values_of(tuple(simulation.keys))
        is_unknown = not all(held.reachable for held in simulation.sites)
        return is_unknown or (has_keys and not streams.isdisjoint(found.streams))

    listed.simulations = list(filter(matches, listed.simulations))
    return found.streams


def _print_listing(listed: Simulations) -> None:
    if not listed.simulations:
        click.echo("No simulations" + " at the sites that answered" * listed.partial + ".")
    else:
        table = (row for simulation in listed.simulations for row in _rows(simulation))
        print_table(["simulation", "sites", "size", "expires"], table)
    for simulation in listed.simulations:
        if simulation.parameters:
            click.echo(printable(f"\nIts keys: {key_text(simulation.keys)}\n"))
            for name, text in simulation.credits.items():
                click.echo(printable(f"Its {name}: {text}\n"))
            rows = (_parameter_row(each, simulation.dated) for each in simulation.parameters)
            print_table(["param", "name", "stored with", "valid"], rows)
    for site in listed.sites:
        if not site.reachable:
            heard = f"last heard {time_text(site.heard)}" if site.heard else "never heard from"
            message = f"{site.site} is UNREACHABLE, {heard}. It may hold more."
            click.secho(message, err=True, fg="red")
        elif site.in_maintenance:
            message = f"{site.site} is in maintenance. What no other site has cannot be read."
            click.secho(message, err=True, fg="yellow")


def _rows(simulation: Simulation) -> list[list[str | Text]]:
    """One for each site that holds it."""
    names = [
        simulation.name,
        *[printable(simulation.credits.get("title", ""))] * ("title" in simulation.credits),
    ]
    names.append(f"param={_some(simulation.params)}")
    names += [
        f"area={n:g}/{w:g}/{s:g}/{e:g}"
        for w, s, e, n in simulation.extents
        if (w, s, e, n) != GLOBE
    ]
    names += [f"calendar={simulation.calendar}"] * bool(simulation.calendar)
    names += map(access_text, simulation.access)
    names += schedule_lines(simulation.schedules, simulation.name)
    return [
        ["" if at else "\n".join(names), *_holding_cells(simulation, held)]
        for at, held in enumerate(simulation.sites)
    ]


def _holding_cells(simulation: Simulation, held: Holding) -> list[str | Text]:
    where = held.site if held.reachable else f"{held.site} (UNREACHABLE)"
    where += " (in maintenance)" * held.in_maintenance
    site = [Text(f"{where}: {counted(held.steps, 'step')}", "red" * (not held.reachable))]
    site += [Text(f"  {_times(held.first, held.last)}")] * simulation.dated
    site += [Text(f"  with {counted(len(held.gaps), 'gap')}")] * bool(held.gaps)
    if held.streams != [simulation.name]:
        site.append(Text(printable(f"  in {_some(held.streams)}")))
    kept = held if held.first_expiry else simulation
    size = [counted(held.fields, "field"), size_text(kept.bytes)]
    ends = dict.fromkeys(map(time_text, (kept.first_expiry, kept.last_expiry)))
    return [Text("\n").join(site), "\n".join(size), "\nto ".join(ends)]


def _parameter_row(parameter: Parameter, dated: bool) -> list[str]:
    keys = [key_text({k: _some(v) for k, v in product.items()}) for product in parameter.keys]
    about = parameter.long_name + f" ({parameter.units})" * bool(parameter.units)
    return [parameter.name, about, "\n".join(keys), _times(parameter.first, parameter.last) * dated]


def _times(*ends: int) -> str:
    texts = (valid_text(end).removesuffix(":00").removesuffix("T00:00") for end in ends)
    return " to ".join(dict.fromkeys(texts))


def _some(values: list[str]) -> str:
    if len(values) <= VALUES_SHOWN:
        return "/".join(values)
    return "/".join([*values[: VALUES_SHOWN - 1], "...", values[-1]]) + f" ({len(values)})"
