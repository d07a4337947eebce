"""Sustained ingest of 100 MB fields at one site, with expiry, sealing and checked reads.

Making such a field takes longer than saving it. So a few are made once, and each field that is
sent is one of them, drawn by its key, with a date, a level and a reference value of its own.

A writer starts a new simulation every `--run-steps`, as if its volumes had filled. Thus a short
trial on small disks seals each field once, as a site with a long window does.
"""

import itertools
import mmap
import multiprocessing
import queue
import random
import secrets
import struct
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np

import cubelake
from cubelake.bench.driving.crew import sleep_until
from cubelake.grib import decode, describe
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.host.files import write_whole

FIRST_DAY = datetime(2020, 1, 1)
PLACES = [[48.86, 2.35], [-33.9, 151.2], [64.1, -21.9], [1.3, 103.8], [-54.8, -68.3], [30.0, 31.2]]
DATE_AT, LEVEL_AT, REFERENCE_AT = 12, 23, 11  # in sections 1, 4 and 5
MARGIN = 2.0  # seconds before its expiry, from which a step may be absent from an answer


@dataclass(frozen=True)
class Trial:
    access: dict[str, Any]
    files: list[Path]
    levels: int
    run_steps: int
    window: float
    interval: float  # between a writer's steps; 0 for no pause
    start: float
    end: float

    def recipe(self, expver: str, day: int, level: int) -> tuple[int, float]:
        """Which file a field is made of, and what is added to its values."""
        draw = random.Random(f"{expver} {day} {level}")
        return draw.randrange(len(self.files)), draw.randrange(1 << 16) / 1024


class Saved(NamedTuple):
    expver: str
    day: int
    size: int
    due: float
    acknowledged: float
    expires: float


class Answer(NamedTuple):
    expver: str
    level: int
    cell: int
    days: list[int]
    values: np.ndarray
    asked: float
    answered: float


def make_files(folder: Path, nside: int, count: int) -> list[Path]:
    folder.mkdir(parents=True, exist_ok=True)
    files = [folder / f"{nside}-{seed}.grib" for seed in range(count)]
    for seed, path in enumerate(files):
        if not path.exists():
            write_whole(path, climate_field("icon", "t", FIRST_DAY, nside=nside, seed=seed))
    return files


def simulations() -> Iterator[str]:
    while True:
        yield "".join(secrets.choice("abcdefghijklmnopqrstuvwxyz") for _ in range(4))


def write(trial: Trial, first_due: float, events: "multiprocessing.Queue[Saved | str]") -> None:
    lake, messages = cubelake.connect(**trial.access), []
    for path in trial.files:
        with path.open("rb") as file:  # Writers share every page but the first.
            messages.append(memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)))
    references = [describe(message).packing.reference for message in messages]
    steps = ((expver, day) for expver in simulations() for day in range(trial.run_steps))
    for number, (expver, day) in enumerate(steps):
        due = first_due + number * trial.interval if trial.interval else max(first_due, time.time())
        if max(due, time.time()) >= trial.end:
            return
        sleep_until(due)
        when, size = FIRST_DAY + timedelta(day), 0
        try:
            with lake.step(expires=f"{trial.window:.0f}s", set={"expver": expver}) as step:
                for level in range(1, trial.levels + 1):
                    file, shift = trial.recipe(expver, day, level)
                    field = only_field(messages[file])
                    struct.pack_into(">H2B", field.identification, DATE_AT, *when.timetuple()[:3])
                    struct.pack_into(">BI", field.product, LEVEL_AT, 0, 100 * level)
                    struct.pack_into(
                        ">f", field.representation, REFERENCE_AT, references[file] + shift
                    )
                    step.put(messages[file])
                    size += len(messages[file])
            (receipt,) = step.receipt.steps
            if receipt.status != "saved":
                raise cubelake.CubelakeError(f"the receipt says {receipt.status}")
            events.put(Saved(expver, day, size, due, time.time(), receipt.expires))
        except cubelake.CubelakeError as error:
            events.put(f"a step failed: {error}")
            time.sleep(1)


class Observer:
    """Follows the writers, reads what they have saved, and prints the site's state."""

    def __init__(self, trial: Trial) -> None:
        self.saved: list[Saved] = []
        self.answers: list[Answer] = []
        self.failures: Counter[str] = Counter()
        self._trial = trial
        self._first: Counter[str] = Counter()
        self._lake = cubelake.connect(**trial.access)

    def follow(self, events: "multiprocessing.Queue[Saved | str]", writers: list[Any]) -> None:
        while any(writer.is_alive() for writer in writers) or not events.empty():
            try:
                event = events.get(timeout=0.1)
            except queue.Empty:
                continue
            if isinstance(event, Saved):
                self.saved.append(event)
            else:
                self.failures[event] += 1
        self.failures.update("a writer died" for writer in writers if writer.exitcode)

    def read(self, rate: float) -> None:
        """One request at a time, each timed from when it was due."""
        for due in itertools.count(self._trial.start, 1 / rate):
            if due >= self._trial.end:
                return
            sleep_until(due)
            if live := [step for step in self.saved if step.expires > time.time() + MARGIN]:
                self._ask(random.choice(live).expver, due)

    def _ask(self, expver: str, due: float) -> None:
        level = random.randint(1, self._trial.levels)
        point = {"type": "timeseries", "points": [random.choice(PLACES)]}
        request = {"expver": expver, "param": "t", "levelist": level, "date": "all"}
        try:
            (series,) = self._lake.extract(request, feature=point).series()
        except cubelake.CubelakeError as error:
            self.failures[f"a read failed: {type(error).__name__}"] += 1
            return
        days = (series.times.astype("M8[D]") - np.datetime64(FIRST_DAY, "D")).astype(int).tolist()
        cell, values = int(series.index[0]), series.values[:, 0]
        self.answers.append(Answer(expver, level, cell, days, values, due, time.time()))

    def watch(self, every: float) -> None:
        """`sealed` is of the fields lately read."""
        click.echo("      | MB/s         | the site's nodes")
        click.echo("    s | here    site | fullest  used GB  unsealed GB  sealing MB/s  sealed")
        sleep_until(self._trial.start)
        self._first = before = self._totals()
        for tick in itertools.count(1):
            if (now := self._trial.start + tick * every) > self._trial.end:
                return
            sleep_until(now)
            totals = self._totals()
            new = totals - before
            own = sum(step.size for step in self.saved if now - every < step.acknowledged <= now)
            read = new["sealed_fields"] + new["indexed_fields"]
            click.echo(
                f"{tick * every:5.0f} | {own / every / 1e6:4.0f}"
                f" {new['written_bytes'] / totals['copies'] / every / 1e6:7.0f} |"
                f" {totals['fullest']:6}% {totals['used'] / 1e9:8.1f}"
                f" {totals['unsealed'] / 1e9:12.1f}"
                f" {new['sealed_bytes'] / every / 1e6:13.0f}"
                f" {new['sealed_fields'] / max(read, 1):7.0%}"
            )
            before = totals

    def await_sealing(self) -> None:
        self._lake.seal(self._lake.site)
        new = self._totals() - self._first
        ingested = new["written_bytes"] / self._first["copies"]
        click.echo(
            f"All was sealed {time.time() - self._trial.end:.0f} s after the end;"
            f" each byte {new['sealed_bytes'] / max(1, ingested):.2f} times."
        )

    def _totals(self) -> Counter[str]:
        status = self._lake.status()
        totals = Counter(copies=status["copies"], unsealed=status["unsealed_bytes"])
        for node in status["nodes"]:
            totals.update(node["counters"], used=node["used_bytes"])
            room = node["used_bytes"] + node["free_bytes"]
            totals["fullest"] = max(totals["fullest"], 100 * node["used_bytes"] // max(room, 1))
        return totals


def check(trial: Trial, saved: list[Saved], answers: list[Answer]) -> Iterator[str]:
    """Each value against ecCodes' for its file, and each answer for the steps that it owed."""
    cells = sorted({answer.cell for answer in answers})
    references, offsets = [], []
    for path in trial.files:
        message = path.read_bytes()
        references.append(describe(message).packing.reference)
        offsets.append(dict(zip(cells, decode(message)[cells] - references[-1], strict=True)))
    for answer in answers:
        recipes = [trial.recipe(answer.expver, day, answer.level) for day in answer.days]
        expected = [
            offsets[file][answer.cell] + float(np.float32(references[file] + shift))
            for file, shift in recipes
        ]
        if answer.values.tobytes() != np.array(expected).tobytes():
            yield "an answer has wrong values"
        if any(
            step.day not in answer.days
            for step in saved
            if step.expver == answer.expver
            and step.acknowledged < answer.asked
            and step.expires > answer.answered + MARGIN
        ):
            yield "an answer lacks a saved step"


def spread(waits: list[float]) -> str:
    p50, p99 = np.percentile(waits or [np.nan], [50, 99])
    return f"{len(waits)}, waiting {p50:.3f} s at the median and {p99:.3f} s at p99"


@click.command(context_settings={"show_default": True})
@click.argument("address")
@click.option("--token", envvar="CUBELAKE_TOKEN")
@click.option("--ca")
@click.option("--nside", default=2048)
@click.option("--writers", default=4, help="Processes, each with a stream of its own.")
@click.option("--levels", default=1, help="Fields in a step.")
@click.option("--rate", default=0.0, help="MB/s of all these writers; 0 for as fast as they can.")
@click.option("--seconds", default=120.0, help="0 only makes the fields.")
@click.option("--window", default=60.0, help="Seconds after which a step expires.")
@click.option("--run-steps", default=20, help="Of one simulation.")
@click.option("--reads", default=5.0, help="Point series a second.")
@click.option("--distinct", default=3, help="Fields that are made.")
@click.option("--keep", type=Path, default=Path(tempfile.gettempdir()) / "cubelake-true-size")
@click.option("--every", default=10.0, help="Seconds from one line to the next.")
@click.option("--start-at", default=0.0, help="Seconds since 1970, for machines to start together.")
def main(address: str, token: str, ca: str, **options: Any) -> None:
    files = make_files(options["keep"], options["nside"], options["distinct"])
    if not (seconds := options["seconds"]):
        return
    count, levels, rate = options["writers"], options["levels"], options["rate"]
    interval = count * levels * files[0].stat().st_size / (rate * 1e6) if rate else 0.0
    start = max(options["start_at"], time.time() + 3)
    access = {"lake": address, "token": token, "ca": ca}
    trial = Trial(
        access,
        files,
        levels,
        options["run_steps"],
        options["window"],
        interval,
        start,
        start + seconds,
    )
    processes = multiprocessing.get_context("spawn")
    events, observer = processes.Queue(), Observer(trial)
    writers = [
        processes.Process(target=write, args=[trial, start + interval * at / count, events])
        for at in range(count)
    ]
    threads = [threading.Thread(target=observer.watch, args=[options["every"]])]
    if options["reads"]:
        threads.append(threading.Thread(target=observer.read, args=[options["reads"]]))
    for worker in (*writers, *threads):
        worker.start()
    observer.follow(events, writers)
    for thread in threads:
        thread.join()
    observer.await_sealing()

    saved, answers = observer.saved, observer.answers
    for name, since in (("whole trial", 0), ("second half", seconds / 2)):
        size = sum(step.size for step in saved if start + since < step.acknowledged <= trial.end)
        click.echo(f"Saved, {name}: {size / 1e9:.1f} GB, {size / 1e6 / (seconds - since):.0f} MB/s")
    click.echo(f"Steps: {spread([step.acknowledged - step.due for step in saved])}")
    click.echo(f"Points: {spread([answer.answered - answer.asked for answer in answers])}")
    if failures := observer.failures + Counter(check(trial, saved, answers)):
        raise click.ClickException("; ".join(f"{n} x {what}" for what, n in failures.items()))
    click.echo(f"All {sum(len(answer.days) for answer in answers)} values read back exact.")


if __name__ == "__main__":
    main()
