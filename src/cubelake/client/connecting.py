"""Finds a lake's gateways, by a URL or by a local cluster's folder."""

import contextlib
import os
from pathlib import Path

from cubelake.client.lake import Lake, PathLike
from cubelake.client.net.connection import Timeouts
from cubelake.client.net.gateways import Endpoints
from cubelake.client.net.login import Login, login_path
from cubelake.client.net.tokens import given_or_set
from cubelake.config import load_config
from cubelake.errors import BadRequest
from cubelake.protocol.access import SignIn


def connect(
    lake: PathLike,
    site: str | None = None,
    token: str | None = None,
    ca: PathLike | None = None,
    *,
    timeouts: Timeouts | None = None,
    memory_limit: int | None = None,
) -> Lake:
    """Open a lake by a gateway's URL, or by the folder of a local cluster.

    It is opened with `token`, or else CUBELAKE_TOKEN. Without either, a URL is opened with what
    `cubelake login` saved, and a folder with the admin's token that it holds.
    `site` is the site to enter by. An answer of more than `memory_limit` bytes (a
    quarter of the machine's memory by default) is backed by a temporary file.
    """
    address, timeouts = os.fspath(lake), timeouts or Timeouts()
    authority = Path(ca) if ca else None
    has_token = token or os.environ.get("CUBELAKE_TOKEN")
    if "://" in address:
        if not authority and (named := os.environ.get("CUBELAKE_CA")):
            authority = Path(named)
        if not has_token and (login := Login.find(login_path(address))):
            gateways = Endpoints(login, authority or login.saved.authority, timeouts)
        else:
            gateways = Endpoints(given_or_set(token), authority, timeouts)
        gateways.entry = gateways.discover(address.rstrip("/"))
    else:
        folder = Path(address).expanduser()
        if not (folder / "lake.yaml").is_file():
            raise BadRequest(f"{address} is neither an http(s):// URL nor a local cluster's folder")
        config = load_config(folder / "lake.yaml")
        address = str(folder.resolve())
        if not has_token and os.access(folder / "token", os.R_OK):
            token = (folder / "token").read_text()
        if not authority and config.tls:
            authority = folder / "tls" / "ca.pem"
        gateways = Endpoints(given_or_set(token), authority, timeouts)
        gateways.adopt(config.urls())
        gateways.entry = next(iter(config.sites))
    gateways.entry, gateways.address = gateways.site_named(site), address
    return Lake(gateways, memory_limit)


def how_to_sign_in(url: str, authority: str | None) -> SignIn:
    gateways = Endpoints("", authority, Timeouts(retry=0))
    gateways.adopt({gateways.entry: [url.rstrip("/")]})
    with contextlib.closing(gateways):
        return gateways.json(SignIn, "GET", "/v1/sign-in")
