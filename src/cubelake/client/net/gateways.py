"""Which gateway gets a call, and which one next when it fails."""

import contextlib
import copy
import functools
import itertools
import os
import random
import ssl
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any, NamedTuple, TypeVar
from urllib.parse import urlencode

import msgspec
from cachetools import TTLCache

from cubelake.client.net.connection import Endpoint, Timeouts
from cubelake.client.net.exchange import Exchange, GatewayLate, GatewayLost, Untrusted
from cubelake.client.net.lateness import Lateness
from cubelake.client.net.login import Login
from cubelake.errors import (
    BadRequest,
    CubelakeError,
    GatewayBusy,
    Incomplete,
    Unauthorized,
    Unavailable,
)
from cubelake.protocol.answer import CALL_HEADER, CHAINED_HEADER, FILLED_IN_HEADER, MAY_MOVE_HEADER
from cubelake.protocol.api import IDEMPOTENCY_KEY, Sites, with_address
from cubelake.scheduling.hedging import HedgeBudget

T = TypeVar("T")
RECHECK_EVERY = 1.0  # seconds between health checks of a gateway that failed
FIRST_PAUSE, LONGEST_PAUSE = 0.05, 1.0  # between rounds of tries
LONGEST_REST = 600.0
NO_SITES = Sites("", {})
RELAYED_ROUTES = (
    "/v1/events",
    "/v1/cursors",
    "/v1/expiry",
    "/v1/withdrawals",
    "/v1/publications",
    "/v1/schedules",
)


@contextlib.contextmanager
def _refusing_non_characters() -> Iterator[None]:
    """Such as those that stand for the bytes of a command line that are not UTF-8."""
    try:
        yield
    except UnicodeEncodeError as error:
        raise BadRequest(f"{error.object[:200]!a} is not valid Unicode text") from None


def target(path: str, **parameters: Any) -> str:
    with _refusing_non_characters():
        query = urlencode({k: v for k, v in parameters.items() if v is not None}, doseq=True)
    return f"{path}?{query}" if query else path


class Suspects:
    """Gateways that failed a call. Each is tried last, until it passes a health check."""

    def __init__(self, check_wait: float) -> None:
        self._check_wait = check_wait
        self._due: dict[Endpoint, float] = {}  # when each is next checked
        self._rested: dict[Endpoint, float] = {}  # from when on any check that it passes counts

    def __contains__(self, endpoint: Endpoint) -> bool:
        return endpoint in self._due

    def add(self, endpoint: Endpoint) -> None:
        self._rested[endpoint] = time.monotonic() + RECHECK_EVERY
        self._due.setdefault(endpoint, self._rested[endpoint])

    def discard(self, endpoint: Endpoint) -> None:
        self._due.pop(endpoint, None)

    def put_last(self, order: list[Endpoint]) -> list[Endpoint]:
        """Checks run in the background, so that no call waits on a gateway that is still paused."""
        now = time.monotonic()
        for endpoint, due in self._due.copy().items():
            if endpoint.pulse.healthy > self._rested.get(endpoint, now):
                self.discard(endpoint)
            elif due <= now:
                self._due[endpoint] = now + RECHECK_EVERY + self._check_wait
                threading.Thread(target=self._recheck, args=[endpoint], daemon=True).start()
        return sorted(order, key=self.__contains__)

    def _recheck(self, endpoint: Endpoint) -> None:
        if endpoint.health() == 200:
            self.discard(endpoint)
        else:
            self._due[endpoint] = time.monotonic() + RECHECK_EVERY


class Rest:
    """A time for which something that has failed is not tried. It grows with each failure."""

    def __init__(self) -> None:
        self._seconds = self._until = 0.0

    def begin(self) -> None:
        if self.is_over():
            self._seconds = min(4 * self._seconds, LONGEST_REST) or 1.0
            self._until = time.monotonic() + self._seconds

    def is_over(self) -> bool:
        return time.monotonic() >= self._until

    def forget(self) -> None:
        self._seconds = 0.0


READ_TOKEN_REUSE = 600.0  # seconds. Dask pickles a view for each of its tasks.


class Recipe(NamedTuple):
    """All that another process needs to make the same calls."""

    token: str
    authority: str | None  # as PEM text, for a process that has not the file
    timeouts: Timeouts
    sites: tuple[tuple[str, tuple[str, ...]], ...]
    entry: str
    login: Path | None = None  # A process that can read this file renews the token.
    may_fill_in: bool = True


class Endpoints:
    def __init__(self, token: str | Login, ca: Path | str | None, timeouts: Timeouts) -> None:
        """`ca` is a PEM file, or its text."""
        self._ca = ca
        self._may_fill_in = True  # left-out keys, while a site is silent
        self._call: dict[str, str] = {}  # the headers of a call that makes several requests
        self._login_path = token.path if isinstance(token, Login) else None
        self._read_tokens: TTLCache[str, str] = TTLCache(16, READ_TOKEN_REUSE)  # by full token
        # By process, since a child may be forked while another thread holds its parent's.
        self._read_tokens_locks: dict[int, threading.Lock] = {}
        self._credential = token
        self.tls = functools.cache(lambda: _trusting(ca))
        self.rests_from_nodes = defaultdict[str, Rest](Rest)  # by site
        self.deposit_paces: dict[str, float] = {}  # by site: the last one's seconds a byte
        self._timeouts = timeouts
        self._endpoints: dict[str, Endpoint] = {}
        self._suspects = Suspects(timeouts.connect)
        # Apart, since a gateway that cannot reach another site may be the only way to its own.
        self._failed_relays = Suspects(timeouts.connect)
        # Likewise, one that refuses a step may still serve reads.
        self._refusers = Suspects(timeouts.connect)
        # One that was only late goes behind its own site's others, and no further.
        self._late = Suspects(timeouts.connect)
        self._hedges = HedgeBudget()
        self._turns = itertools.count(random.SystemRandom().randrange(1 << 20))
        self.sites: dict[str, list[Endpoint]] = {}
        self.entry = ""
        self.address = ""  # the folder or URL that the user opened the lake by

    def recipe(self) -> Recipe:
        sites = tuple((name, tuple(each.url for each in own)) for name, own in self.sites.items())
        authority = self._ca.read_text() if isinstance(self._ca, Path) else self._ca
        rest = self.entry, self._login_path, self._may_fill_in
        return Recipe(self._token(), authority, self._timeouts, sites, *rest)

    @classmethod
    def from_recipe(cls, recipe: Recipe) -> "Endpoints":
        login = recipe.login and Login.find(recipe.login)
        gateways = cls(login or recipe.token, recipe.authority, recipe.timeouts)
        gateways.adopt({name: list(urls) for name, urls in recipe.sites})
        gateways.entry, gateways._may_fill_in = recipe.entry, recipe.may_fill_in
        return gateways

    def with_token(self, token: str) -> "Endpoints":
        other = copy.copy(self)
        other._credential, other._login_path = token, None
        return other

    def without_filling_in(self) -> "Endpoints":
        other = copy.copy(self)
        other._may_fill_in = False
        return other

    def in_one_call(self) -> "Endpoints":
        other = copy.copy(self)
        other._call = self._call or {CALL_HEADER: uuid.uuid4().hex, CHAINED_HEADER: "1"}
        return other

    def for_reading(self) -> "Endpoints":
        """Its recipe still names a sign-in's file, which only its user's processes can read."""
        with self._read_tokens_locks.setdefault(os.getpid(), threading.Lock()):
            if not (token := self._read_tokens.get(own := self._token())):
                issued = self.json(dict[str, Any], "POST", "/v1/read-token", None, None)
                token = self._read_tokens[own] = issued["token"]
        other = self.with_token(token)
        other._login_path = self._login_path
        return other

    def adopt(self, sites: Mapping[str, list[str]]) -> None:
        self.sites = {site: [self._endpoint(url) for url in urls] for site, urls in sites.items()}

    def discover(self, url: str) -> str:
        """Learn every gateway from one, and return that one's site."""
        found = self._renewing(self._ask_for_sites, self._endpoint(url))
        # The URL may be a tunnel or a load balancer, and the only way in.
        own = list(dict.fromkeys([*found.sites.get(found.site, []), url]))
        self.adopt(found.sites | {found.site: own})
        return found.site

    def site_named(self, site: str | None) -> str:
        if site is None:
            return self.entry
        if site not in self.sites:
            self._relearn(self._suspects)
        for name in (site, site.lower()):
            if name in self.sites:
                return name
        raise BadRequest(f"no site is named {site!r}; there are {', '.join(self.sites)}")

    def open(
        self,
        endpoint: Endpoint,
        method: str,
        path: str,
        body: bytes,
        kind: str = "application/json",
        lateness: Lateness | None = None,
        headers: dict[str, str] | None = None,
    ) -> Exchange:
        headers = self._authorization() | {"Content-Type": kind} | (headers or {})
        if self._may_fill_in:
            headers[FILLED_IN_HEADER] = "1"
        return Exchange(endpoint, method, path, headers, body, lateness)

    def watch(self, endpoint: Endpoint) -> Lateness | None:
        """For one call that may be left for another gateway of the same site, if there is one."""
        site = next((own for own in self.sites.values() if endpoint in own), [])
        at = site.index(endpoint) if site else 0
        others = site[at + 1 :] + site[:at]
        others.sort(key=lambda one: (one in self._suspects, one in self._late))
        pulses = [one.pulse for one in others]
        return Lateness(endpoint.pulse, pulses, self._hedges) if pulses else None

    def upload(
        self, endpoint: Endpoint, path: str, key: str, lateness: Lateness | None = None
    ) -> Exchange:
        """Its body follows in chunks. Every try at one upload gives the same `key`."""
        headers = {"Content-Type": "application/octet-stream", IDEMPOTENCY_KEY: key}
        return Exchange(endpoint, "POST", path, self._authorization() | headers, None, lateness)

    def json(
        self,
        kind: type[T],
        method: str,
        path: str,
        body: Any = None,
        site: str | None = None,
        *,
        may_divert: bool = False,
    ) -> T:
        with _refusing_non_characters():
            encoded = b"" if body is None else msgspec.json.encode(body)

        relayed = path.startswith(RELAYED_ROUTES)
        only_reads = not relayed and (method == "GET" or path == "/v1/cost")

        def attempt(endpoint: Endpoint) -> T:
            lateness = self.watch(endpoint) if only_reads else None
            with self.open(endpoint, method, path, encoded, lateness=lateness) as exchange:
                return exchange.read_json(kind)

        return self.call(attempt, site=site, relayed=relayed, may_divert=may_divert)

    def read_frames(self, path: str, query: bytes, read: Callable[[Exchange], T]) -> T:
        """Posts a query, and has `read` take the answer. It starts again if the gateway fails."""
        call, offer = self._call or {CALL_HEADER: uuid.uuid4().hex}, {MAY_MOVE_HEADER: "1"}

        def attempt(endpoint: Endpoint) -> T:
            """Only the first try offers to move on, so a slow gateway serves if no other can."""
            lateness = self.watch(endpoint)
            headers = call | offer if lateness else call
            offer.clear()
            with self.open(
                endpoint, "POST", path, query, lateness=lateness, headers=headers
            ) as exchange:
                try:
                    exchange.await_reply()
                except GatewayBusy:
                    self._late.add(endpoint)
                    raise
                answer = read(exchange)
                exchange.read_rest()
                return answer

        try:
            with contextlib.suppress(GatewayBusy):
                return self.call(attempt)
            return self.call(attempt)
        except Incomplete as error:
            if self.address:
                error.args = (with_address(str(error), self.address),)
            raise

    def call(
        self,
        attempt: Callable[[Endpoint], T],
        *,
        site: str | None = None,
        affinity: int | None = None,
        retry: float | None = None,
        relayed: bool = False,
        may_divert: bool = False,
    ) -> T:
        """Try gateways until one is not Unavailable.

        With `site`, only that site's. Otherwise the entry site's, then all others.
        Calls with the same `affinity` go to the same gateway while it works.
        `relayed`: the gateway may pass it on to another site, and fails if that one is silent.
        `may_divert`: if `site` is in maintenance, it goes to one that answers for it.
        """
        suspects = self._failed_relays if relayed else self._suspects
        turn = next(self._turns) if affinity is None else affinity
        deadline, pause, told = None, FIRST_PAUSE, NO_SITES
        while True:
            order, said, distrust = self._in_order(site, turn), {}, None
            not_late = set(self.sites.get(site or self.entry, order))
            for endpoint in suspects.put_last(self._refusers.put_last(order) if site else order):
                try:
                    outcome = self._renewing(attempt, endpoint)
                except Untrusted as error:
                    distrust = error
                    suspects.add(endpoint)
                except Unavailable as error:
                    failure = error
                    if relayed and not isinstance(error, GatewayLost):
                        said[order.index(endpoint)] = error  # It names the site that is silent.
                    if (is_late := isinstance(error, GatewayLate)) or (site and not relayed):
                        self.suspect(endpoint, error)
                    else:
                        suspects.add(endpoint)
                    time_limit = self._timeouts.retry if retry is None else retry
                    deadline = deadline or time.monotonic() + time_limit
                    not_late -= {endpoint} if is_late else set()
                    if is_late and not not_late:
                        break  # The last was left for one of the others, so that one is back.
                else:
                    suspects.discard(endpoint)
                    self._late.discard(endpoint)
                    return outcome
            if deadline is None:
                raise distrust or Unavailable(f"the site {site or self.entry} has no gateway")
            if isinstance(failure, GatewayLate):  # It has not failed, and another one answers.
                continue
            if may_divert and pause == FIRST_PAUSE:
                told = self._relearn(self._suspects)
            if may_divert and site in told.in_maintenance:
                try:
                    return self.call(
                        attempt, site=told.site, retry=retry, relayed=relayed, may_divert=True
                    )
                except BadRequest:  # The other site may have ceased to answer for it.
                    if site in (told := self._relearn(self._suspects)).in_maintenance:
                        raise
            if time.monotonic() + pause > deadline:
                if site in told.in_maintenance and isinstance(failure, GatewayLost):
                    failure.args = (f"{site} is in maintenance: {failure}",)
                raise said[min(said)] if said else failure
            time.sleep(pause * random.uniform(0.5, 1))
            if pause < LONGEST_PAUSE <= 2 * pause:
                told = self._relearn(suspects)
            pause = min(2 * pause, LONGEST_PAUSE)

    def suspect(self, endpoint: Endpoint, error: Unavailable) -> None:
        """It was late, or has failed a call that only its site can take."""
        if isinstance(error, GatewayLate):
            self._late.add(endpoint)
        else:
            (self._suspects if isinstance(error, GatewayLost) else self._refusers).add(endpoint)

    def close(self) -> None:
        for endpoint in list(self._endpoints.values()):
            endpoint.close()

    def _token(self) -> str:
        credential = self._credential
        return credential.token() if isinstance(credential, Login) else credential

    def _authorization(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self._token()}"}

    def _renewing(self, attempt: Callable[[Endpoint], T], endpoint: Endpoint) -> T:
        """A sign-in's token that is refused, as after a change of keys, is renewed once."""
        if not isinstance(login := self._credential, Login):
            return attempt(endpoint)
        token = login.token()
        try:
            return attempt(endpoint)
        except Untrusted:
            raise
        except Unauthorized as refusal:
            try:
                login.renew(token)
            except Unauthorized as failure:
                raise Unauthorized(f"{refusal}, and {failure}") from refusal
        return attempt(endpoint)

    def _in_order(self, site: str | None, turn: int) -> list[Endpoint]:
        sites = self.sites
        names = [site] if site else sorted(sites, key=lambda name: name != self.entry)
        order = []
        for own in (sites.get(name, []) for name in names):
            first = turn % len(own) if own else 0
            order += self._late.put_last(own[first:] + own[:first])
        return order

    def _relearn(self, suspects: Suspects) -> Sites:
        """Add the sites and gateways that have joined, if a healthy gateway can tell."""
        known_gateways = suspects.put_last(self._in_order(None, 0))
        healthy = [each for each in known_gateways if each not in suspects]
        for endpoint in healthy:
            try:
                found = self._ask_for_sites(endpoint)
            except CubelakeError:
                suspects.add(endpoint)
                continue
            known = {site: [each.url for each in own] for site, own in self.sites.items()}
            for site, urls in found.sites.items():
                known[site] = list(dict.fromkeys(known.get(site, []) + urls))
            self.adopt(known)
            if found.site not in found.in_maintenance:
                return found
        return NO_SITES

    def _ask_for_sites(self, endpoint: Endpoint) -> Sites:
        with self.open(endpoint, "GET", "/v1/sites", b"") as exchange:
            return exchange.read_json(Sites)

    def _endpoint(self, url: str) -> Endpoint:
        return self._endpoints.setdefault(url, Endpoint(url, self.tls, self._timeouts))


def _trusting(ca: Path | str | None) -> ssl.SSLContext:
    try:
        if isinstance(ca, str):
            return ssl.create_default_context(cadata=ca)
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise BadRequest(f"cannot read the certificate authority {ca}: {error}") from error
