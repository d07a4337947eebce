"""`federation` and `token`: setting up real machines, and letting people in."""

from datetime import UTC, datetime
from pathlib import Path

import click

from cubelake.cli.access import access_options, open_lake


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
            nodes: [k1.example.org, k2.example.org, {host: k3.example.org, data: /mnt/lake}]
    """
    from cubelake.security.federation import init_federation, read_description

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
    for name, site in made.config.sites.items():
        if site.members:
            hosts_text = ", ".join(member.host for member in site.members)
            click.echo(f"{name} keeps its catalog in etcd, so install etcd on {hosts_text}.")
        else:
            click.echo(f"{name} keeps its catalog in a file on {site.gateways[0].host}.")


@click.group()
def token() -> None:
    """Issue and revoke tokens. Needs an admin's."""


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
    expires = datetime.fromtimestamp(issued["expires"], UTC)
    click.echo(f"Token {issued['id']} expires on {expires:%Y-%m-%d at %H:%M} UTC.", err=True)
    click.echo(issued["token"])


@token.command()
@click.argument("lake")
@click.option("--id", "token_id", help="One token, by the id that `issue` printed.")
@click.option("--subject", help="Every token issued so far to this subject.")
@click.option("--site", help="Enter by this site's gateways.")
@access_options
def revoke(lake: str, token_id: str | None, subject: str | None, site: str | None) -> None:
    """Withdraw tokens before they expire."""
    if (token_id is None) == (subject is None):
        raise click.UsageError("give either --id or --subject")
    with open_lake(lake, site) as admin:
        unreached = admin.revoke(id=token_id, subject=subject)["unreached"]
    click.echo("Revoked.")
    for name in unreached:
        click.echo(f"{name} cannot be reached, and accepts the token until it is back.", err=True)
