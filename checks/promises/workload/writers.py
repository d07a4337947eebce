"""Simulations that write streams, with the mishaps that real ones have."""

import contextlib
import copy
import random
import tempfile
import time
from collections.abc import Callable, Hashable
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, Literal, TypeVar
from urllib.parse import urlencode

import msgspec
import numpy as np

from checks.promises.record import Extend, Key, Message, Saved, Write, date_text, day_of
from checks.promises.workload import fields
from checks.promises.workload.clients import NAME_IT, Clients, Progress, ToldToName
from cubelake import Unavailable
from cubelake.client import Lake
from cubelake.protocol.api import IDEMPOTENCY_KEY, Receipt

KEPT = 2 * 3600  # outlasts the run, but not a clock that is hours fast
LONGEST_BRIEF = 12  # seconds; every lifetime other than KEPT is at most this
RETRY_PAUSE = 0.3
NAMES_AFTER = 2.0  # seconds of being asked for the project, which another site's silence causes
POST_WAIT = 20.0  # for one gateway, over bare HTTP
T = TypeVar("T")


class _Abort(Exception):
    """The simulation fails inside `with lake.step()`."""


class Writer:
    """Writes one stream, a step after the last was acknowledged."""

    def __init__(
        self, clients: Clients, progress: Progress, dice: random.Random, lifetime: int
    ) -> None:
        self.clients, self.progress, self.dice, self.lifetime = clients, progress, dice, lifetime
        self.stream, progress.kept = progress.stream, lifetime == KEPT
        self.lake = clients.lakes[self.stream.site]
        self._noise = np.random.default_rng(dice.getrandbits(64))
        self.refused = False
        self._saved_twice = False  # a step expired before its retry, so sequences have moved on
        self._given_name = progress.name
        self._made: dict[int, list[bytes]] = {}
        self._grids: dict[Key, str] = {}
        self._forms = {param: self._any_form() for param in self.stream.params}

    def messages(self, sequence: int) -> list[bytes]:
        if sequence not in self._made:
            if self.dice.random() < 0.05:  # grid and packing belong to the field
                self._forms[self.dice.choice(self.stream.params)] = self._any_form()
            self._made[sequence] = [self._make(key) for key in self.stream.keys(sequence)]
        return self._made[sequence]

    def save(self, sequence: int, parts: int = 1) -> bool:
        """Send a step until it is acknowledged. False if the run ended first."""
        self.messages(sequence)
        return self._insist(sequence, lambda: self._send_parts(sequence, range(parts), parts))

    def save_once(self, sequence: int) -> str | None:
        """Why it was not acknowledged, if it was not."""
        (call,) = self._send_parts(sequence, range(1), 1)
        if call.error:
            return f"{call.error}: {call.message}"
        self.progress.saved = max(self.progress.saved, sequence)
        return None

    def save_by_post(self, sequence: int) -> bool:
        return self._insist(sequence, lambda: [self.post(sequence)])

    def post(self, sequence: int) -> Write:
        """Over bare HTTP, so all bytes pass a gateway. A step always has one idempotency key."""
        body, call = b"".join(self.messages(sequence)), self._write("save", [sequence])
        call.upload = key = f"{self.progress.name}/{sequence}"
        query = {"mode": "step", "stream": self.progress.name, "expires": f"{self.lifetime}s"}

        def send(project: str | None) -> Receipt:
            path = "/v1/ingest?" + urlencode(query | ({"project": project} if project else {}))

            def attempt(url: str) -> Receipt:
                headers = {IDEMPOTENCY_KEY: key}
                with self.clients.target.get(url, path, headers, POST_WAIT, body) as response:
                    return msgspec.json.decode(response.read(), type=Receipt)

            return self.clients.at_any_gateway(self.dice, self.stream.site, _noting(call, attempt))

        with self.clients.calling(call):
            call.receipt = _steps(self.clients.upload(*self._place(call)[1:], send))
        return call

    def save_files(self, sequences: list[int]) -> bool:
        messages = [message for sequence in sequences for message in self.messages(sequence)]
        self.dice.shuffle(messages)
        return self._insist(sequences[-1], lambda: [self._send_files(sequences, messages)])

    def replay(self, sequence: int, parts: int) -> None:
        """If the step has expired, this saves it again."""
        lifetime = self.dice.randint(2, LONGEST_BRIEF)
        calls = self._send_parts(sequence, range(parts), parts, lifetime)
        replayed = all(call.receipt and call.receipt[0].status == "replayed" for call in calls)
        self._saved_twice |= self.lifetime != KEPT and not replayed

    def abandon(self, sequence: int, parts: int) -> None:
        """Every part but the last."""
        self.messages(sequence)
        self._send_parts(sequence, range(parts - 1), parts)

    def abort(self, sequence: int) -> None:
        keys = self.stream.keys(sequence)[: self.dice.randint(1, len(self.stream.params))]
        decoys = [self._make(key, decoy=True) for key in keys]
        call = self._write("abort", [sequence])
        step = self.lake.step(stream=self.progress.name, expires=f"{self.lifetime}s")
        with self.clients.calling(call), contextlib.suppress(_Abort), step:
            for message in decoys:
                step.put(message)
            self.clients.rest(self.dice, 0.1)
            raise _Abort

    def contradict(self, sequence: int) -> bool:
        """A saved step with one field changed: in its own stream or, if it is kept, in another.

        False if the step may have expired, and so the change may have been saved.
        """
        kept = self.lifetime == KEPT
        messages = list(self.messages(sequence))
        changed = self.dice.randrange(len(messages))
        key = self.stream.keys(sequence)[changed]
        rival = kept and self.dice.random() < 0.5
        # On another grid it is a new field, which only its own stream must refuse: see rivals.py.
        grid = self._grids[key] if rival else self.dice.choice(fields.SMALL_GRIDS)
        messages[changed] = self._make(key, decoy=True, grid=grid)
        name = f"{self.progress.name}-rival" if rival else self.progress.name
        self._send_step(call := self._write("conflict", [sequence]), messages, name)
        return kept or call.error == "conflict"

    def extend(self) -> None:
        last = self.dice.randint(1, self.progress.saved)
        first = self.dice.randint(max(1, last - 8), last)
        call = Extend(
            stream=self.stream.id,
            sequences=list(range(first, last + 1)),
            lifetime=KEPT if self.dice.random() < 0.1 else self.dice.randint(2, LONGEST_BRIEF),
        )
        assert self.progress.name
        stream, lifetime = self.stream, timedelta(seconds=call.lifetime)
        with self.clients.calling(call):
            if self._saved_twice:  # Sequences have moved on, so it names the dates.
                dates = [date_text(stream.day(sequence)) for sequence in call.sequences]
                selector = {"source": self.progress.name, "date": dates}
                done = self.lake.extend(selector, lifetime, stream.site)
            else:
                done = self.lake.extend(self.progress.name, lifetime, first=first, last=last)
            call.expired, call.expires = done.expired, done.expires

    def _insist(self, sequence: int, send: Callable[[], list[Write]]) -> bool:
        while True:
            calls = send()
            if any(step.status != "pending" for call in calls for step in call.receipt):
                break
            self.refused = any(call.error == "conflict" for call in calls)
            if self.refused or self.clients.final or not self.clients.rest(self.dice, RETRY_PAUSE):
                return False
        numbers = [step.sequence for call in calls for step in call.receipt if step.sequence]
        self._saved_twice |= max(numbers) != sequence
        self.progress.saved = max(self.progress.saved, sequence)
        return True

    def _send_parts(
        self, sequence: int, which: range, parts: int, lifetime: int | None = None
    ) -> list[Write]:
        def send(part: int) -> Write:
            call = self._write("save", [sequence])
            call.part, call.parts, call.lifetime = part, parts, lifetime or self.lifetime
            self._send_step(call, self.messages(sequence)[part::parts], self.progress.name)
            return call

        with ThreadPoolExecutor(self.dice.choice([1, parts])) as threads:
            return list(threads.map(send, self.dice.sample(which, len(which))))

    def _send_step(self, call: Write, messages: list[bytes], name: str | None) -> None:
        part, of, attempt = (call.part, call.parts, 0) if call.parts > 1 else (None, None, None)
        with self.clients.calling(call):
            terms = {"stream": name, "part": part, "of": of, "attempt": attempt}
            receipt = self.clients.step(
                *self._place(call), messages, expires=_expiry(call), **terms
            )
            call.receipt = _steps(receipt)

    def _send_files(self, sequences: list[int], messages: list[bytes]) -> Write:
        call = self._write("save", sequences)
        with tempfile.TemporaryDirectory() as folder:
            for number in range(min(2, len(messages))):
                Path(folder, f"{number}.grib2").write_bytes(b"".join(messages[number::2]))
            with self.clients.calling(call):
                call.receipt = _steps(
                    self.clients.ingest(
                        *self._place(call), folder, None, _expiry(call), self._given_name
                    )
                )
                self.progress.name = call.receipt[0].name
        return call

    def _place(self, call: Write) -> tuple[Lake, Hashable, str]:
        """Returns the client, the run and the site of a write."""
        stream = self.stream
        return self._lake_for(call), (stream.generation, stream.realization), stream.site

    def _lake_for(self, call: Write) -> Lake:
        """The client tries again without a word, so this copy of it notes each refusal."""
        lake, try_gateways = copy.copy(self.lake), self.lake._gateways.call
        lake._gateways = copy.copy(lake._gateways)
        vars(lake._gateways)["call"] = lambda attempt, **options: try_gateways(
            _noting(call, attempt), **options
        )
        return lake

    def _write(self, intent: Literal["save", "abort", "conflict"], sequences: list[int]) -> Write:
        return Write(
            stream=self.stream.id, intent=intent, sequences=sequences, lifetime=self.lifetime
        )

    def _any_form(self) -> tuple[str, str]:
        if self.stream.is_large:
            return fields.LARGE_GRID, self.dice.choice(["grid_ccsds", "grid_simple"])
        if self.progress.merging:
            return fields.MERGING_GRID, self.dice.choice(["grid_ccsds", "grid_simple"])
        if self.progress.bulky:
            return fields.BULKY_GRID, "grid_ccsds"
        grid = fields.GRIDSPECS.get(self.stream.gridspec or "")
        return grid or self.dice.choice(fields.SMALL_GRIDS), self.dice.choice(fields.PACKINGS)

    def _make(self, key: Key, decoy: bool = False, grid: str | None = None) -> bytes:
        usual, packing = self._forms[key.param]
        if not decoy:
            self._grids[key] = usual
        grib = fields.make_field(self.clients.expver, key, grid or usual, packing, self._noise)
        self.clients.recorder.add(Message(stream=self.stream.id, key=key, decoy=decoy, grib=grib))
        return grib


def _noting(call: Write, attempt: Callable[[Any], T]) -> Callable[[Any], T]:
    asked_at: list[float] = []

    def attempt_and_note(gateway: Any) -> T:
        try:
            return attempt(gateway)
        except Unavailable as error:
            call.refused_at.append(now := time.monotonic())
            if NAME_IT in str(error):
                asked_at.append(now)
                if now > asked_at[0] + NAMES_AFTER:
                    raise ToldToName(str(error)) from error
            raise

    return attempt_and_note


def _expiry(call: Write) -> str | datetime:
    """A lifetime, or for every other kept stream a date."""
    if call.lifetime == KEPT and call.stream % 2:
        return datetime.now(UTC) + timedelta(seconds=KEPT)
    return f"{call.lifetime}s"


def _steps(receipt: Receipt) -> list[Saved]:
    return [
        Saved(step.stream, day_of(step.key["date"]), step.status, step.sequence, step.expires)
        for step in receipt.steps
    ]
