"""Calls to a site's etcd members: credentials, hedging across members, and the rollback guard."""

import asyncio
import hmac
import itertools
import ssl
from collections.abc import Callable, Sequence
from functools import partial
from typing import TypeVar

import aiohttp
import msgspec

from cubelake.catalog.stores.base import StoreSilent
from cubelake.catalog.stores.etcd.wire import ErrorReply, EtcdReply, Header, Json, TokenReply
from cubelake.config import LakeConfig
from cubelake.errors import Unavailable
from cubelake.scheduling.hedging import Hedging, first_of
from cubelake.transport.connection import is_worn

R = TypeVar("R", bound=EtcdReply)

USER = "root"
HEDGE_AFTER = 0.2  # seconds without an answer before the next member is asked too
HEDGE_GROWTH = 1.1  # so that an overloaded cluster is not buried in copies
RETRY_PAUSE = 0.03
# gRPC's invalid argument (which covers a token of an earlier cluster) and unauthenticated.
TOKEN_TROUBLE = (3, 16)


class Refused(Unavailable):
    """A member answered with an error."""


def derive_credential(config: LakeConfig, site: str, purpose: str) -> str:
    return hmac.new(config.secret(), f"etcd {purpose} {site}".encode(), "sha256").hexdigest()


def member_url(config: LakeConfig, host: str, port: int) -> str:
    host = f"[{host}]" if ":" in host else host
    return f"{'https' if config.tls else 'http'}://{host}:{port}"


class EtcdClient:
    def __init__(
        self,
        urls: Sequence[str],
        *,
        password: str | None = None,
        tls: ssl.SSLContext | None = None,
        time_limit: float = 5.0,
    ) -> None:
        self.urls = list(urls)
        self.password = password
        self._tls = tls
        self._time_limit = time_limit
        self._session: aiohttp.ClientSession | None = None
        self._carried = 0  # bytes, over that session's connections
        self._worn: aiohttp.ClientSession | None = None  # the one before it
        self._closed = False
        self._token = ""
        self._preferred = 0
        self._revisions: dict[int, int] = {}  # the highest seen, by cluster

    @classmethod
    def for_site(cls, config: LakeConfig, site: str, process_name: str) -> "EtcdClient":
        urls = [member_url(config, m.host, m.port) for m in config.sites[site].members]
        if config.tls is None:
            return cls(urls, password=derive_credential(config, site, "password"))
        from cubelake.security import tls

        # No password here: with etcd's users on, its gateway refuses any certificate with a name.
        return cls(urls, tls=tls.client_context(config, process_name))

    async def call(
        self,
        path: str,
        body: Json,
        kind: type[R],
        *,
        check: Callable[[R], object] | None = None,
        bulky: bool = False,
    ) -> R:
        """The first good answer of any member. The request may run more than once.

        `check` raises Unavailable to reject one member's answer.
        """
        payload = msgspec.json.encode(body)
        floors, behind = dict(self._revisions), set[int]()

        sent, trouble = 0, "no answer in time"

        async def attempt(turn: int) -> R:
            nonlocal sent, trouble
            sent, member = sent + 1, turn % len(self.urls)
            try:
                reply = await self._ask(self.urls[member], path, payload, kind)
                self._refuse_rollback(reply.header, floors, member, behind)
                if check:
                    check(reply)
            except Unavailable as error:
                trouble = str(error)
                raise
            self._preferred, reply.repeated = member, sent > 1
            return reply

        stretch = 4 if bulky else 1
        turns = itertools.takewhile(
            lambda _: not self._closed, itertools.count(self._preferred + 1)
        )
        attempts = (partial(attempt, turn) for turn in itertools.chain([self._preferred], turns))
        hedging = Hedging(HEDGE_AFTER * stretch, HEDGE_GROWTH, RETRY_PAUSE)
        try:
            async with asyncio.timeout(self._time_limit * stretch):
                return await first_of(attempts, hedging)
        except (TimeoutError, Unavailable):
            raise StoreSilent(f"the site's etcd cannot be used: {trouble}") from None

    async def call_member(
        self,
        url: str,
        path: str,
        body: Json,
        kind: type[R],
        *,
        timeout: float | None = None,
        anonymous: bool = False,
    ) -> R:
        """Ask one member, once."""
        send = self._post if anonymous else self._ask
        try:
            async with asyncio.timeout(timeout or self._time_limit):
                return await send(url, path, msgspec.json.encode(body), kind)
        except TimeoutError as error:
            raise Unavailable(f"{url} did not answer in time") from error

    async def close(self) -> None:
        self._closed = True
        for session in filter(None, [self._session, self._worn]):
            await session.close()

    def _refuse_rollback(
        self, header: Header, floors: dict[int, int], member: int, behind: set[int]
    ) -> None:
        """If most members are behind, the cluster was restored, and nodes must repair its log."""
        # Kept by cluster: one that is formed anew starts empty, and counts from 1 again.
        cluster, revision = header.cluster_id, header.revision
        if revision < floors.get(cluster, 0):
            behind.add(member)
            if 2 * len(behind) > len(self.urls):
                self._revisions[cluster] = revision
            raise Unavailable(f"etcd went back from revision {floors[cluster]} to {revision}")
        self._revisions[cluster] = max(revision, self._revisions.get(cluster, 0))

    async def _ask(self, url: str, path: str, payload: bytes, kind: type[R]) -> R:
        if self.password is None:
            return await self._post(url, path, payload, kind)
        if self._token:
            try:
                return await self._post(url, path, payload, kind, self._token)
            except Refused:
                if self._token:
                    raise
        login = msgspec.json.encode({"name": USER, "password": self.password})
        self._token = (await self._post(url, "auth/authenticate", login, TokenReply)).token
        return await self._post(url, path, payload, kind, self._token)

    async def _post(self, url: str, path: str, payload: bytes, kind: type[R], token: str = "") -> R:
        headers = {"Authorization": token} if token else None
        try:
            async with self._connect().post(
                f"{url}/v3/{path}", data=payload, headers=headers, allow_redirects=False
            ) as response:
                content = await response.read()
            await self._renew_if_worn(len(payload) + len(content))
            if response.ok:
                return msgspec.json.decode(content, type=kind, strict=False)
            problem = msgspec.json.decode(content, type=ErrorReply)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise Unavailable(f"{url}: {str(error) or type(error).__name__}") from error
        if problem.code in TOKEN_TROUBLE and token == self._token:
            self._token = ""
        raise Refused(f"{url}: {problem.message}")

    async def _renew_if_worn(self, carried: int) -> None:
        """Later calls get new connections, and so new TLS keys. Running ones end undisturbed."""
        self._carried += carried
        if is_worn(self._carried) and self._session:
            older, self._worn, self._session, self._carried = self._worn, self._session, None, 0
            if older:
                await older.close()

    def _connect(self) -> aiohttp.ClientSession:
        if self._closed:
            raise Unavailable("the etcd client is closed")
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, ssl=self._tls or True),
                # A member without a leader then refuses at once, instead of waiting for one.
                headers={"Grpc-Metadata-Hasleader": "true"},
                timeout=aiohttp.ClientTimeout(),
                cookie_jar=aiohttp.DummyCookieJar(),
            )
        return self._session
