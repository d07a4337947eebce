"""A gateway's copy of the OIDC provider's addresses and public keys, kept fresh and on disk."""

import asyncio
import contextlib
import functools
import logging
import urllib.request
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import aiohttp
import jwt
import msgspec

from cubelake.config import SignInConfig
from cubelake.errors import BadRequest, CubelakeError, Unavailable
from cubelake.host.files import write_whole
from cubelake.protocol.access import SignIn
from cubelake.security import claims
from cubelake.security.tls import is_loopback
from cubelake.security.tokens import KNOWN_TOKENS, Identity, check_project

log = logging.getLogger(__name__)
T = TypeVar("T")
FETCH_EVERY = 55.0  # With the next two, a key that is withdrawn opens nothing after a minute.
LEAST_PAUSE = 1.0  # between fetches, however many tokens name an unknown key
FETCH_WAIT = 3.0


class Addresses(msgspec.Struct):
    """The part of the provider's discovery document that is used."""

    issuer: str
    jwks_uri: str
    authorization_endpoint: str
    token_endpoint: str
    device_authorization_endpoint: str | None = None


class KeySet(msgspec.Struct):
    keys: list[dict[str, Any]]


class Published(msgspec.Struct):
    addresses: Addresses
    key_set: KeySet


def check_config(config: SignInConfig, sites: list[str]) -> None:
    _require_https(config.issuer)
    for grant in config.grants:
        if grant.role == "write" and grant.site is None:
            raise BadRequest(f"the grant for {grant.value!r} needs the site that it may write to")
        if grant.site not in (None, *sites):
            raise BadRequest(f"the grant for {grant.value!r} names {grant.site!r}: no such site")
        for name in grant.projects:
            check_project(name)


class Provider:
    def __init__(self, config: SignInConfig, site: str, folder: Path) -> None:
        """The copy in `folder` lets a gateway restart while the provider is down."""
        self.config, self._site, self._path = config, site, folder / "provider.json"
        self._published: Published | None = None
        self._keys: list[jwt.PyJWK] = []
        self.outside: claims.Outside = {}
        self._trouble = ""  # why the last fetch failed
        self._wanted, self._next_fetch = asyncio.Event(), asyncio.Event()
        self._wanted.set()
        self._verified = functools.lru_cache(KNOWN_TOKENS)(self._verify)
        with contextlib.suppress(OSError, msgspec.MsgspecError, BadRequest):
            self._adopt(msgspec.json.decode(self._path.read_bytes(), type=Published))

    def identify(self, token: str) -> Identity:
        """Expiry is left to the caller."""
        try:
            return self._verified(token)
        except claims.UnknownKey:
            if self._trouble:  # Another gateway may know the key.
                raise Unavailable(f"the token's key is not known here: {self._trouble}") from None
            raise

    async def look_for_key(self, token: str) -> None:
        """Fetches the keys again if the token may be signed by a new one."""
        try:
            self._verified(token)
        except claims.UnknownKey:
            await self._await_fetch()
        except CubelakeError:
            pass  # `identify` refuses it, in the form that the route's clients expect.

    async def describe(self) -> SignIn:
        if self._published is None:
            await self._await_fetch()
        if self._published is None:
            raise Unavailable(self._trouble)
        config, addresses = self.config, self._published.addresses
        return SignIn(
            config.issuer,
            config.client_id,
            config.scope,
            addresses.authorization_endpoint,
            addresses.token_endpoint,
            addresses.device_authorization_endpoint,
        )

    @property
    def token_endpoint(self) -> str | None:
        return self._published.addresses.token_endpoint if self._published else None

    async def keep_fresh(self) -> None:
        try:
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(FETCH_EVERY):
                        await self._wanted.wait()
                self._wanted.clear()
                done, self._next_fetch = self._next_fetch, asyncio.Event()
                try:
                    await self._refresh()
                finally:
                    done.set()
                await asyncio.sleep(LEAST_PAUSE)
        finally:  # A reload has replaced this provider.
            self._next_fetch.set()

    async def _await_fetch(self) -> None:
        """Waits for one that begins after this call. All who wait share it."""
        self._wanted.set()
        await self._next_fetch.wait()

    async def _refresh(self) -> None:
        try:
            async with asyncio.timeout(FETCH_WAIT):
                published = await _fetch_published(self.config.issuer)
            if published != self._published:
                self._adopt(published)
                await self._save(published)
            self._trouble = ""
        except (aiohttp.ClientError, OSError, ValueError, BadRequest) as error:
            self._trouble = f"cannot read the keys of {self.config.issuer}: {_reason(error)}"
            log.warning("%s", self._trouble)

    async def _save(self, published: Published) -> None:
        try:
            await asyncio.to_thread(write_whole, self._path, msgspec.json.encode(published))
        except OSError as error:
            log.warning("cannot save the provider's keys: %s", error)

    def _adopt(self, published: Published) -> None:
        if published.addresses.issuer != self.config.issuer:
            raise BadRequest(f"the provider calls itself {published.addresses.issuer!r}")
        signing = [key for key in published.key_set.keys if key.get("use", "sig") == "sig"]
        self._keys = list(filter(None, map(_usable, signing)))
        self._published = published
        self._verified.cache_clear()

    def _verify(self, token: str) -> Identity:
        return claims.verify(self.config, self._keys, self._site, token, self.outside)


def _usable(key: dict[str, Any]) -> jwt.PyJWK | None:
    """One key that cannot be read must not keep the others from being replaced."""
    try:
        return jwt.PyJWK(key)
    except (jwt.PyJWTError, ValueError, TypeError, LookupError):
        return None


def _reason(error: Exception) -> str:
    """Says why a fetch failed, to anyone. A library's own words may quote the proxy's password."""
    match error:
        case BadRequest() | msgspec.MsgspecError():
            return str(error)
        case aiohttp.ClientHttpProxyError():
            return f"the proxy answers {error.status}"
        case aiohttp.ClientResponseError():
            return f"it answers {error.status}"
        case aiohttp.ClientConnectorError():  # It gives only a host and a port.
            return str(error)
        case TimeoutError():
            return "it does not answer"
        case ValueError():
            return "its address, or that of the proxy, is malformed"
    return f"the connection failed ({type(error).__name__})"


async def _fetch_published(issuer: str) -> Published:
    async with aiohttp.ClientSession(raise_for_status=True, proxy=_proxy_for(issuer)) as session:
        discovery = f"{issuer.rstrip('/')}/.well-known/openid-configuration"
        addresses = await _fetch(session, discovery, Addresses)
        for url in filter(None, msgspec.structs.astuple(addresses)):
            _require_https(url)
        return Published(addresses, await _fetch(session, addresses.jwks_uri, KeySet))


async def _fetch(session: aiohttp.ClientSession, url: str, kind: type[T]) -> T:
    async with session.get(url, allow_redirects=False) as response:
        return msgspec.json.decode(await response.read(), type=kind)


def _proxy_for(url: str) -> str | None:
    host = urlsplit(url).hostname or ""
    if is_loopback(host) or urllib.request.proxy_bypass(host):
        return None
    return urllib.request.getproxies().get("https")


def _require_https(url: str) -> None:
    address = urlsplit(url)
    is_local = address.scheme == "http" and is_loopback(address.hostname or "")
    if address.scheme != "https" and not is_local:
        raise BadRequest(f"the provider's address {url!r} must begin with https://")
