"""Arguments that several commands share."""

import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import click

from cubelake.errors import BadRequest

if TYPE_CHECKING:
    from cubelake.client import Lake

Command = TypeVar("Command", bound=Callable[..., Any])

folder_argument = click.argument(
    "folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path)
)
config_argument = click.argument("config", type=click.Path(dir_okay=False, path_type=Path))
TOKEN_HELP = "The token.  [default: CUBELAKE_TOKEN, or else DIR/token or what `login` saved]"
token_option = click.option("--token", help=TOKEN_HELP)
json_option = click.option("--json", "as_json", is_flag=True, help="Print JSON.")
partial_option = click.option(
    "--partial", is_flag=True, help="Take what can be delivered, and list what is missing."
)


def assignments(_: click.Context, __: click.Parameter, texts: tuple[str, ...]) -> dict[str, str]:
    """The callback of a repeatable NAME=VALUE option."""
    pairs = [text.partition("=") for text in texts]
    for text, (name, _sign, value) in zip(texts, pairs, strict=True):
        if not name or not value:
            raise click.BadParameter(f"{text!r} is not NAME=VALUE")
    return {name: value for name, _sign, value in pairs}


def request_text(_: click.Context, __: click.Parameter, given: str | None) -> str | None:
    """The callback of a REQUEST: MARS or JSON text, a file that holds it, or - for the input."""
    if given is None or (given != "-" and not os.path.exists(given)):
        if given is not None and "=" not in given and "{" not in given:
            raise click.BadParameter(f"{given!r} is neither a file nor a request like param=2t")
        return given
    return read_request(given)


def read_request(given: str) -> str:
    content = sys.stdin.buffer.read() if given == "-" else Path(given).read_bytes()
    try:
        return content.decode("utf-8-sig")
    except UnicodeDecodeError as error:
        raise click.BadParameter(f"{given} is not UTF-8 text (byte {error.start})") from error


def holder(lake: "Lake", stream: str) -> str:
    """The one site that holds this stream."""
    listing = lake.ls().sites
    sites = [site.site for site in listing if any(each.name == stream for each in site.streams)]
    if len(sites) != 1:
        where = " and ".join(sites) or "no site"
        raise BadRequest(f"the stream {stream!r} is at {where}: say which with --site")
    return sites[0]
