"""`reload`: bringing a changed list of processes to every gateway."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from cubelake.cli.display import print_table
from cubelake.cli.options import folder_argument
from cubelake.client.net.tokens import checked_token
from cubelake.config import GatewayConfig, TlsConfig, load_config
from cubelake.errors import CubelakeError
from cubelake.local.control import call_gateway

CURRENT = "current"


@click.command()
@folder_argument
def reload(folder: Path) -> None:
    """Have every gateway reread its config, and check that it now matches DIR's."""
    config = load_config(folder / "lake.yaml")
    token = checked_token(os.environ.get("CUBELAKE_TOKEN") or (folder / "token").read_text())
    if config.tls:
        config.tls = TlsConfig(folder=str(folder / "tls"))

    def ask(gateway: GatewayConfig) -> str:
        try:
            answer = call_gateway(config, gateway, "POST", "/v1/admin/reload", token=token)
        except CubelakeError as error:
            return str(error)
        if answer["config"] == config.fingerprint():
            return CURRENT
        return f"has another config: install the bundle for {gateway.host}"

    gateways = [gateway for site in config.sites.values() for gateway in site.gateways]
    with ThreadPoolExecutor() as threads:
        states = list(threads.map(ask, gateways))
    print_table(["gateway", "config"], zip([g.name for g in gateways], states, strict=True))
    if behind := len(states) - states.count(CURRENT):
        raise click.ClickException(f"{behind} of {len(states)} gateways do not have this config")
