"""What the workload's clients share: connections, the record, and the streams made so far."""

import contextlib
import copy
import itertools
import random
import ssl
import threading
import time
import traceback
from collections.abc import Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import msgspec

import cubelake
from checks.promises.record import Call, Extend, Read, Recorder, Stream, Unnamed
from cubelake.client import Lake
from cubelake.errors import Problem
from cubelake.protocol.api import Receipt

STREAMS_IN_GENERATION = 12  # `realization=all` covers this many simulations
NAME_IT = "name the `project`"
T = TypeVar("T")


class ToldToName(cubelake.CubelakeError):
    """A site keeps asking for the project. The client does not try again after this error."""


@dataclass(frozen=True)
class Target:
    """A local cluster's folder, or any gateway's URL with an admin token."""

    lake: str
    token: str | None = None
    ca: str | None = None

    def connect(self) -> dict[str, Lake]:
        """A client for each site to enter by."""
        sites = cubelake.connect(self.lake, token=self.token, ca=self.ca).sites
        return {site: cubelake.connect(self.lake, site, self.token, self.ca) for site in sites}

    @property
    def admin_token(self) -> str:
        return self.token or Path(self.lake, "token").read_text().strip()

    @contextlib.contextmanager
    def get(
        self, url: str, path: str, headers: dict[str, str], wait: float, post: bytes | None = None
    ) -> Iterator[HTTPResponse]:
        """One bare call to one gateway, which is never tried again."""
        folder, address = Path(self.lake), urlsplit(url)
        connection = HTTPConnection(address.netloc, timeout=wait)
        if address.scheme == "https":
            authority = self.ca or (None if "://" in self.lake else folder / "tls" / "ca.pem")
            trust = ssl.create_default_context(cafile=authority)
            connection = HTTPSConnection(address.netloc, timeout=wait, context=trust)
        try:
            headers = headers | {"Authorization": f"Bearer {self.admin_token}"}
            connection.request("POST" if post else "GET", path, post, headers)
            with connection.getresponse() as response:
                if response.status >= 400:
                    raise error_of(response.read())
                yield response
        except (OSError, HTTPException) as error:
            raise cubelake.Unavailable(repr(error)) from error
        finally:
            connection.close()


def expver_of(seed: int) -> str:
    return f"p{seed % 4096:03x}"


def send_step(lake: Lake, messages: list[bytes], project: str | None, **terms: Any) -> Receipt:
    with lake.step(project=project, **terms) as step:
        for message in messages:
            step.put(message)
    assert step.receipt
    return step.receipt


def error_of(problem: bytes) -> cubelake.CubelakeError:
    """EDR has its own names for the first two members."""
    names = {"code": "error", "description": "message"}
    members = {names.get(name, name): value for name, value in msgspec.json.decode(problem).items()}
    return cubelake.CubelakeError.from_problem(msgspec.convert(members, Problem))


@dataclass
class Progress:
    """How far a stream has come. It only steers clients; the judge works from the record."""

    stream: Stream
    name: str | None  # None until a receipt tells the default name
    bulky: bool = False
    merging: bool = False
    kept: bool = False  # beyond the run
    saved: int = 0
    finished: bool = False
    continued: bool = False


@dataclass
class Clients:
    target: Target
    lakes: dict[str, Lake] = field(init=False)
    recorder: Recorder
    expver: str
    final: bool = False
    first_stream: int = 0
    subject: str | None = None  # None is the admin
    streams: list[Progress] = field(default_factory=list)
    # Of each run: the sites that have saved any of it, and whether it now names its project.
    saved_at: set[tuple[Hashable, str]] = field(default_factory=set)
    naming: set[Hashable] = field(default_factory=set)
    stopping: threading.Event = field(default_factory=threading.Event)
    lock: threading.RLock = field(default_factory=threading.RLock)

    def __post_init__(self) -> None:
        self.lakes = self.target.connect()

    def acting_as(self, subject: str, token: str) -> "Clients":
        other = copy.copy(self)
        other.subject = subject
        other.lakes = {site: lake.with_token(token) for site, lake in self.lakes.items()}
        return other

    @contextlib.contextmanager
    def calling(self, call: Call) -> Iterator[None]:
        """Time the block, and record `call` with whatever the block raised."""
        call.start, call.final = time.monotonic(), self.final
        try:
            yield
        except cubelake.CubelakeError as error:
            call.error, call.message = error.code, str(error)[:1000]
            if isinstance(call, Read):
                call.missing = error.missing
            elif isinstance(call, Extend):
                call.expired = sum(missing.count or 0 for missing in error.missing)
        except Exception as error:
            call.error, call.message = type(error).__name__, traceback.format_exc()
        call.end = time.monotonic()
        self.recorder.add(call)

    def upload(
        self, run: Hashable, site: str, send: Callable[[str | None], Receipt], project: str = "-"
    ) -> Receipt:
        """Sends with no project. A run whose upload is refused for that names it from then on."""
        call = Unnamed(site=site, start=time.monotonic(), was_saved=(run, site) in self.saved_at)
        is_named = run in self.naming  # Another part of the step may be told so meanwhile.
        try:
            receipt = send(project if is_named else None)
        except (cubelake.Unavailable, ToldToName) as error:
            if is_named or NAME_IT not in str(error):
                raise
            call.end = time.monotonic()
            self.recorder.add(call)
            self.naming.add(run)
            receipt = send(project)
        if any(step.status != "pending" for step in receipt.steps):
            self.saved_at.add((run, site))
        return receipt

    def step(
        self, lake: Lake, run: Hashable, site: str, messages: Iterable[bytes], /, **terms: Any
    ) -> Receipt:
        return self.upload(run, site, partial(send_step, lake, list(messages), **terms))

    def ingest(self, lake: Lake, run: Hashable, site: str, *given: Any, **terms: Any) -> Receipt:
        return self.upload(run, site, lambda name: lake.ingest(*given, project=name, **terms))

    def open_stream(
        self,
        site: str,
        params: list[int],
        *,
        named: bool = True,
        simulation: Stream | None = None,
        **plan: Any,
    ) -> Progress:
        """A stream of a new simulation, or another one of `simulation`. `plan` overrides either."""
        with self.lock:
            number = self.first_stream + len(self.streams)
            generation, realization = divmod(number, STREAMS_IN_GENERATION)
            stream = Stream(
                id=number,
                site=site,
                generation=simulation.generation if simulation else generation + 1,
                realization=simulation.realization if simulation else realization + 1,
                params=params,
                first_day=0,
            )
            stream = msgspec.structs.replace(stream, **plan)
            self.recorder.add(stream)
            name = f"{self.expver}-{number}" if named else None
            self.streams.append(Progress(stream, name, continued=not stream.is_ordinary))
            return self.streams[-1]

    def pick_stream(self, dice: random.Random) -> Progress:
        """An ordinary one, and mostly one that is being written."""
        with self.lock:
            streams = [each for each in self.streams if each.stream.is_ordinary]
            running = [each for each in streams if not each.finished]
            return dice.choice(dice.choice([running or streams] * 2 + [streams[-30:], streams]))

    def pick_entry(self, dice: random.Random) -> str:
        return dice.choice(list(self.lakes))

    def at_any_gateway(self, dice: random.Random, entry: str, attempt: Callable[[str], T]) -> T:
        """Of the entry site, in turn, for as long as the Python client would try them."""
        urls, deadline = self.lakes[entry].sites[entry], 0.0
        turns = itertools.cycle(dice.sample(urls, len(urls)))
        while True:
            try:
                return attempt(next(turns))
            except cubelake.Unavailable:
                deadline = deadline or time.monotonic() + cubelake.Timeouts().retry
                if time.monotonic() > deadline or not self.rest(dice, 0.3):
                    raise

    def rest(self, dice: random.Random, mean: float) -> bool:
        """False once it is time to stop."""
        return not self.stopping.wait(dice.uniform(0, 2 * mean))


Role = Callable[[Clients, random.Random, float], None]  # The last is its mean pause.
