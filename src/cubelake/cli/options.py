"""Arguments that several commands share."""

from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import click

Command = TypeVar("Command", bound=Callable[..., Any])

folder_argument = click.argument(
    "folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path)
)
token_option = click.option(
    "--token",
    envvar="CUBELAKE_TOKEN",
    show_envvar=True,
    help="The token, for a URL. A local cluster's folder holds its own.",
)


def lake_options(command: Command) -> Command:
    """LAKE, --site and --token, to be passed to `cubelake.connect`."""
    site = click.option("--site", help="Enter by this site's gateways.")
    return click.argument("lake")(site(token_option(command)))


def assignments(_: click.Context, __: click.Parameter, texts: tuple[str, ...]) -> dict[str, str]:
    """The callback of a repeatable NAME=VALUE option."""
    pairs = [text.partition("=") for text in texts]
    for text, (name, _sign, value) in zip(texts, pairs, strict=True):
        if not name or not value:
            raise click.BadParameter(f"{text!r} is not NAME=VALUE")
    return {name: value for name, _sign, value in pairs}
