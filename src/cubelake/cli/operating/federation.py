"""`federation` and `token`: setting up real machines, and letting people in."""

import contextlib
import json
import time
from pathlib import Path
from typing import Any

import click

from cubelake.cli.access import access_options, lake_options, open_lake
from cubelake.cli.display import print_table, time_text
from cubelake.cli.options import json_option
from cubelake.errors import Unauthorized


@click.group()
def federation() -> None:
    """Set up a federation on real machines."""


@federation.command()
@click.argument("hosts", type=click.Path(exists=True, dir_okay=False, path_type=Path))
@click.argument("folder", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
def init(hosts: Path, folder: Path) -> None:
    """Write the secret, certificates, config, admin token and systemd units into DIR.

    HOSTS is a YAML file like this one. After a change, run the command again on the same DIR.

    \b
        sites:
          kestrel:
            gateways: [k1.example.org]
            nodes:
              - k1.example.org
              - {host: k2.example.org, data: /mnt/lake}
              - {host: k3.example.org, disks: [/mnt/a, /mnt/b]}
    """
    from cubelake.deploy import init_federation, read_description
    from cubelake.security.certificates import AUTHORITY

    description = read_description(hosts)
    made = init_federation(description, folder)
    click.echo(
        f"Sites: {len(made.config.sites)}, machines: {len(made.bundles)},"
        f" processes: {len(made.config.processes())}, new certificates: {len(made.issued)}.\n"
        f"On each machine, install {folder / 'machines' / 'HOST'} as {description.config},"
        f" owned by {description.user}, and enable the units in its systemd folder.\n"
        f"Keep {folder} private: it holds the authority's key and an admin token."
        f" Analysts need only {folder / 'tls' / 'ca.pem'} and a token of their own."
    )
    if AUTHORITY in made.issued:
        click.echo("The authority's certificate was renewed. Give every analyst the new ca.pem.")
    for name, site in made.config.sites.items():
        if site.members:
            hosts_text = ", ".join(member.host for member in site.members)
            click.echo(f"{name} keeps its catalog in etcd, so install etcd on {hosts_text}.")
        else:
            click.echo(f"{name} keeps its catalog in a file on {site.gateways[0].host}.")


@click.group()
def token() -> None:
    """Issue, list and revoke tokens, as an admin, or print your own."""


@token.command()
@click.argument("lake")
@click.argument("subject")
@click.option("--role", type=click.Choice(["read", "write", "admin"]), default="read")
@click.option("--site", help="The one site that the bearer may change. A writer needs it.")
@click.option("--lifetime", default="30d", show_default=True)
@click.option("--project", "projects", multiple=True, help="Make the bearer a member. Repeatable.")
@access_options
def issue(
    lake: str, subject: str, role: str, site: str | None, lifetime: str, projects: tuple[str, ...]
) -> None:
    """Print a token for SUBJECT. Its id and expiry go to standard error."""
    with open_lake(lake) as admin:
        issued = admin.issue_token(subject, role, site=site, lifetime=lifetime, projects=projects)
    expires = time.strftime("%Y-%m-%d at %H:%M", time.gmtime(issued["expires"]))
    click.echo(f"Token {issued['id']} expires on {expires} UTC.", err=True)
    click.echo(issued["token"])


@token.command()
@click.argument("lake")
@click.option("--id", "token_id", help="One token or sign-in, by the id that `list` prints.")
@click.option("--subject", help="Every token issued so far to this subject, and its sign-ins.")
@click.option("--keep-issued", is_flag=True, help="Spare the tokens that this admin has issued.")
@click.option("--site", help="Enter by this site's gateways.")
@access_options
def revoke(
    lake: str, token_id: str | None, subject: str | None, keep_issued: bool, site: str | None
) -> None:
    """End tokens before they expire, and those that were issued with them."""
    if (token_id is None) == (subject is None):
        raise click.UsageError("give either --id or --subject")
    with open_lake(lake, site) as admin:
        done = admin.revoke(id=token_id, subject=subject, keep_issued=keep_issued)
        click.echo("Revoked." + " So is any token that was issued with it." * (not keep_issued))
        for one in done.get("of_unknown_issuer", ()):
            click.echo(f"So is token {one['id']} of {one['subject']!r}, whose issuer is unknown.")
        for name in done["unreached"]:
            if name in admin.sites:
                warning = f"{name} cannot be reached, and accepts the token until it is back."
            else:
                warning = f"{name} cannot be reached. Deploy to its machine before it is back."
            click.echo(warning, err=True)
        # No error: a subject may be blocked before it signs in, and some tokens are not listed.
        key, value = ("id", token_id) if subject is None else ("subject", subject)
        try:
            tokens = admin.tokens()["tokens"]
        except Unauthorized:  # The caller's own token has ended, so the name was right.
            return
        if all(listed[key] != value for listed in tokens):
            click.echo(f"But `token list` has no {key} {value!r}: check the spelling.", err=True)


@token.command()
@click.argument("lake")
@click.argument("subject")
@click.option("--site", help="Enter by this site's gateways.")
@access_options
def readmit(lake: str, subject: str, site: str | None) -> None:
    """Let a revoked SUBJECT sign in again."""
    with open_lake(lake, site) as admin:
        unreached = admin.readmit(subject)["unreached"]
    click.echo("Readmitted.")
    for name in unreached:
        click.echo(f"{name} cannot be reached, and is told when it is back.", err=True)


@token.command("list")
@lake_options
@json_option
def list_tokens(lake: str, site: str | None, as_json: bool) -> None:
    """List the unexpired tokens, and who is signed in."""
    with open_lake(lake, site) as admin:
        listing = admin.tokens()
    if as_json:
        click.echo(json.dumps(listing, indent=2))
    else:
        headers = ["subject", "id", "from", "role", "site", "projects", "expires"]
        print_table(headers, map(_row, listing["tokens"]))
    for name in listing["unreached"]:
        click.echo(f"{name} cannot be reached, so the list may lack some tokens.", err=True)


def _row(token: dict[str, Any]) -> list[str]:
    return [
        token["subject"],
        token["id"],
        "sign-in" if token["signed_in"] else "lake",
        token["role"],
        token["site"] or "",
        ", ".join(token["projects"]),
        "revoked" if token["revoked"] else time_text(token["expires"]),
    ]


@token.command("print")
@click.argument("url")
def print_token(url: str) -> None:
    """Print a fresh token from your sign-in, for curl or a Polytope client."""
    from cubelake.client.net.login import Login, login_path

    if (login := Login.find(login_path(url))) is None:
        raise Unauthorized(f"you are not signed in: run `cubelake login {url}`")
    with contextlib.suppress(Unauthorized):  # While the provider is down, the old one may do.
        login.renew(login.saved.token)
    click.echo(login.token())
