"""`ls`: what exists, where, and until when."""

import click
import msgspec
from rich.text import Text

from cubelake.cli.access import lake_options, open_lake
from cubelake.cli.display import counted, print_table, printable, size_text, time_text, warn_missing
from cubelake.cli.options import json_option, partial_option, request_text
from cubelake.model.api import Listing, StreamListing
from cubelake.model.field import key_text

VALUES_SHOWN = 8


@click.command()
@lake_options
@click.argument("selector", required=False, callback=request_text)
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

    SELECTOR, such as model=icon,param=2t, keeps the streams that hold such fields.
    """
    with open_lake(lake, site) as connected:
        if keys:
            found = connected.keys(selector, partial)
            for key in found:
                print(msgspec.json.encode(key).decode() if as_json else printable(key_text(key)))
            warn_missing(found.missing)
            return
        listing = connected.ls()
        if selector:
            matching = connected.keys(selector, partial=True).streams
            for each in listing.sites:
                if each.reachable:  # of the others, nobody can say what matches
                    each.streams = [s for s in each.streams if (each.site, s.name) in matching]
    if as_json:
        click.echo(msgspec.json.encode(listing))
    else:
        _print_listing(listing)


def _print_listing(listing: Listing) -> None:
    rows: list[list[str | Text]] = [
        [site.site if site.reachable else Text(f"{site.site}\nUNREACHABLE", "red"), *_row(stream)]
        for site in listing.sites
        for stream in site.streams
    ]
    if rows:
        print_table(["site", "stream", "holds", "size", "expires"], rows)
    else:
        click.echo("No streams.")
    for site in listing.sites:
        if not site.reachable:
            heard = f"last heard {time_text(site.heard)}" if site.heard else "never heard from"
            click.secho(f"{site.site} is UNREACHABLE, {heard}.", err=True, fg="red")


def _row(stream: StreamListing) -> list[str]:
    params = [stream.names.get(param, param) for param in stream.keys.get("param", [])]
    varying = {k: values for k, values in stream.keys.items() if len(values) > 1 and k != "param"}
    holds = [f"{key}={_some(values)}" for key, values in {"param": params, **varying}.items()]
    if stream.first:
        holds += [f"from {key_text(stream.first)}", f"to   {key_text(stream.last)}"]
    size = [counted(stream.steps, "step"), counted(stream.fields, "field"), size_text(stream.bytes)]
    ends = (stream.first_expiry, stream.last_expiry)
    expires = ["\nto ".join(dict.fromkeys(time_text(end) for end in ends if end))]
    if stream.expired_steps:
        expires.append(f"{counted(stream.expired_steps, 'step')} expired")
    return [stream.name, *("\n".join(filter(None, lines)) for lines in (holds, size, expires))]


def _some(values: list[str]) -> str:
    if len(values) <= VALUES_SHOWN:
        return "/".join(values)
    return "/".join([*values[: VALUES_SHOWN - 1], "...", values[-1]]) + f" ({len(values)})"
