"""The jobs that read: the design's analysts, a greedy one, and slow ones."""

import contextlib
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from cubelake.bench.driving.asking import ask
from cubelake.bench.driving.crew import Duty, sleep_until
from cubelake.bench.driving.simulation import ANY_CELL
from cubelake.bench.driving.target import Target
from cubelake.bench.figures.records import Measurement
from cubelake.bench.workload.classes import CLASSES
from cubelake.bench.workload.oracle import AS_LOADED, Oracle
from cubelake.bench.workload.schedule import Arrival
from cubelake.errors import CubelakeError

# Past these, requests queue in the generator. That shows as lateness, and counts in their wait.
MOST_IN_FLIGHT = 128
MOST_BYTES_IN_FLIGHT = 3 << 30
GREEDY_PAUSE = 0.05  # after a refusal, whatever the lake asked for


class Analysts(Duty):
    """Open loop: each request leaves when it is due, whatever became of the earlier ones."""

    def __init__(
        self,
        target: Target,
        sites: Sequence[str],
        oracles: list[Oracle],
        arrivals: list[Arrival],
        tokens: dict[int, str],
        gained: int | None,
    ) -> None:
        super().__init__()
        self._target, self._oracles, self._arrivals = target, oracles, arrivals
        self._sites = sites  # to enter by
        self._gained = gained  # by the first archive's running simulations
        self._tokens = {arrival.identity: tokens[arrival.identity] for arrival in arrivals}
        self._answers: dict[int, Measurement] = {}

    def prepare(self) -> None:
        entries = [self._target.connect(site) for site in self._sites]
        for entry in entries:  # opens a connection
            entry.status()
        with contextlib.suppress(CubelakeError):  # A process's first answer imports for 0.1 s.
            entries[0].extract(self._oracles[0].request_for(AS_LOADED), feature=ANY_CELL).series()
        self._lakes = {
            identity: entries[identity % len(entries)].with_token(token)
            for identity, token in self._tokens.items()
        }

    def run(self, start: float, end: float) -> None:
        cells = max(len(arrival.place.cells) for arrival in self._arrivals)
        fitting = MOST_BYTES_IN_FLIGHT // (8 * cells * self._oracles[0].fields)
        with ThreadPoolExecutor(max(1, min(MOST_IN_FLIGHT, fitting))) as pool:
            asked = []
            for number, arrival in enumerate(self._arrivals):
                sleep_until(start + arrival.due)
                asked.append(pool.submit(self._ask, number, arrival, start + arrival.due))
            for future in asked:
                future.result()

    def close(self, start: float) -> list[Measurement]:
        def unanswered(arrival: Arrival) -> Measurement:
            due = start + arrival.due
            return Measurement(arrival.kind, due, 0, time.time() - due, "failed", cause="no answer")

        return [self._answers.get(n) or unanswered(each) for n, each in enumerate(self._arrivals)]

    def _ask(self, number: int, arrival: Arrival, due: float) -> None:
        lake, oracle = self._lakes[arrival.identity], self._oracles[arrival.archive]
        dates = oracle.draw_dates(arrival.turn, None if arrival.archive else self._gained)
        asked = lake, oracle, arrival.kind, arrival.place, dates, due
        self._answers[number] = ask(*asked, later=self.checks)


class BasinReader(Duty):
    """Closed loop: one full basin after another. A slow reader takes `pace` seconds over each."""

    def __init__(
        self, target: Target, site: str, oracle: Oracle, seed: list[int], pace: float
    ) -> None:
        super().__init__()
        self._target, self._site, self._oracle = target, site, oracle
        self._rng, self._pace = np.random.default_rng(seed), pace

    def prepare(self) -> None:
        self._lake, self._atlas = self._target.connect(self._site), self._oracle.atlas()
        self._oracle.prepare()

    def run(self, start: float, end: float) -> None:
        def dawdle(done: int, total: int) -> None:
            # The client reads on only once this returns.
            sleep_until(min(began + self._pace * done / total, end))

        kind, progress = ("slow", dawdle) if self._pace else ("greedy", None)
        sleep_until(start)
        while (began := time.time()) < end:
            place = self._atlas.basin(CLASSES["full"].cells, self._rng)
            self.records.append(ask(self._lake, self._oracle, kind, place, progress=progress))
            if self.records[-1].outcome != "ok":
                time.sleep(GREEDY_PAUSE)
