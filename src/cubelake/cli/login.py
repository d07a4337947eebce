"""`login` and `logout`: signing in through the centre's OIDC provider."""

import os
from pathlib import Path

import click

import cubelake
from cubelake.cli.display import printable
from cubelake.client.connecting import how_to_sign_in
from cubelake.client.net.login import Login, Prompt, login_path, sign_in, sign_out


@click.command()
@click.argument("url")
@click.option(
    "--ca",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    envvar="CUBELAKE_CA",
    help="The federation's ca.pem, for an https URL. It is remembered.  [default: CUBELAKE_CA]",
)
def login(url: str, ca: Path | None) -> None:
    """Sign in through your centre's provider.

    Later commands and cubelake.connect(URL) use this sign-in, and renew it.
    """
    earlier = Login.find(login_path(url))
    authority = ca.read_text() if ca else earlier.saved.authority if earlier else None
    sign_in(url, authority, how_to_sign_in(url, authority), _show)
    if os.environ.get("CUBELAKE_TOKEN"):
        click.echo("Signed in, but CUBELAKE_TOKEN is used instead until you unset it.")
        return
    with cubelake.connect(url) as lake:  # The lake may still refuse this user.
        click.echo(f"Signed in to {', '.join(lake.sites)}.")


def _show(prompt: Prompt) -> None:
    address = prompt.verification_uri_complete or prompt.verification_uri
    click.echo(printable(f"In a browser on any machine, open {address}"), err=True)
    click.echo(printable(f"and confirm the code {prompt.user_code}"), err=True)


@click.command()
@click.argument("url")
def logout(url: str) -> None:
    """Forget this machine's sign-in."""
    click.echo("Signed out." if sign_out(url) else f"There is no sign-in for {url}.")
