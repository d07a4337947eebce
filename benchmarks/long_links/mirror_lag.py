"""A mirror at site2 of a run at site1: how fast it catches up, and how closely it follows.

python mirror_lag.py LAKE NSIDE SECONDS    (trial.sh runs it, as `mirror:SECONDS`)

Steps are kept only briefly, to spare the disk. Every byte is read back from the mirror.
"""

import secrets
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import xxhash
from copy_rate import Archive, enter, evict, plain_tcp

import cubelake

STEP_BYTES, BACKLOG = 50e6, 12  # steps
LONGEST_LAG, LEAST_SHARE = 10.0, 0.5  # of the rate of plain TCP on eight connections
KEPT, PATIENCE = 15, 60  # seconds


class Run:
    """Each step has one field on as many levels as make up its bytes."""

    def __init__(self, folder: str, nside: int) -> None:
        self.selector, self._digests = {"expver": "m" + secrets.token_hex(2)[:3]}, {}
        enter(1)
        self._source = cubelake.connect(folder, site="site1")
        self._archive = Archive(self._source, Path(folder).parent, nside)
        self._levels = -int(-STEP_BYTES // len(self._archive.message(0)))
        self.step_bytes = self._levels * len(self._archive.message(0))
        enter(2)
        self.target = cubelake.connect(folder, site="site2")

    def write(self, day: int, kept: int) -> float:
        enter(1)
        message = bytes(self._archive.message(day))
        fields = [on_level(message, level) for level in range(1, self._levels + 1)]
        self._digests[day] = sorted(map(xxhash.xxh3_64_digest, fields))
        with self._source.step(set=self.selector, expires=f"{kept}s") as step:
            for field in fields:
                step.put(field)
        return time.perf_counter()

    def arrival(self, day: int) -> float:
        """Waits until an analyst at the mirror's site finds the step there."""
        enter(2)
        gives_up = time.perf_counter() + PATIENCE
        while time.perf_counter() < gives_up:
            try:
                if list(self.target.keys(self._request(day))):
                    return time.perf_counter()
            except (cubelake.NotFound, cubelake.Incomplete):
                pass
            time.sleep(0.05)
        raise TimeoutError(f"step {day} never came: {self.target.mirrors('site2')}")

    def check(self, day: int) -> None:
        fields = self.target.download(self._request(day)).messages()
        assert sorted(map(xxhash.xxh3_64_digest, fields)) == self._digests[day]

    def _request(self, day: int) -> dict[str, object]:
        date = self._archive.request(day, 1)["date"]
        return self.selector | {"date": date, "levelist": "all", "site": "site2"}


def on_level(message: bytes, level: int) -> bytes:
    """Sets the first surface in GRIB 2's product section to so many hPa."""
    at = 16
    while message[at + 4] != 4:
        at += int.from_bytes(message[at : at + 4])
    return message[: at + 22] + bytes([100, 0]) + (100 * level).to_bytes(4) + message[at + 28 :]


def seconds_of(work: Callable[[], object]) -> float:
    began = time.perf_counter()
    work()
    return time.perf_counter() - began


def catches_up(run: Run) -> bool:
    size = BACKLOG * run.step_bytes
    one, eight = (size / 1e6 / seconds_of(lambda n=n: plain_tcp(size, n)) for n in (1, 8))
    for day in range(BACKLOG):
        run.write(day, 2 * KEPT)
    evict(Path(sys.argv[1]).parent)
    enter(2)
    began, mirror = time.perf_counter(), run.target.mirror(run.selector, "site2", f"{KEPT}s")
    rate = size / 1e6 / (run.arrival(BACKLOG - 1) - began)
    for day in range(BACKLOG):
        run.check(day)
    run.target.end_mirror(mirror)
    print(
        f"{size / 1e6:.0f} MB behind: the mirror {rate:.0f} MB/s from its order on, plain TCP"
        f" {one:.0f}, and {eight:.0f} on eight connections ({rate / eight:.0%})"
    )
    return rate >= LEAST_SHARE * eight


def follows(run: Run, seconds: int) -> bool:
    def lag_of(day: int, acknowledged: float) -> float:
        lag = run.arrival(day) - acknowledged
        run.check(day)
        return lag

    mirror = run.target.mirror(run.selector, "site2", f"{KEPT // 2}s")
    with ThreadPoolExecutor(PATIENCE) as threads:
        began, waits = time.perf_counter(), []
        for day in range(seconds):
            time.sleep(max(0.0, began + day - time.perf_counter()))
            waits.append(threads.submit(lag_of, day, run.write(day, KEPT)))
        took, lags = time.perf_counter() - began, [wait.result() for wait in waits]
    enter(2)
    run.target.end_mirror(mirror)
    print(
        f"{seconds} steps of {run.step_bytes / 1e6:.0f} MB in {took:.1f} s: the median lag is"
        f" {np.median(lags):.1f} s, and the longest {max(lags):.1f} s"
    )
    return max(lags) <= LONGEST_LAG and took <= seconds + 1


def main(folder: str, nside: int, seconds: int) -> int:
    is_quick = catches_up(Run(folder, nside))
    time.sleep(2 * KEPT)
    return 0 if follows(Run(folder, nside), seconds) and is_quick else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], *map(int, sys.argv[2:])))
