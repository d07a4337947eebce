"""Sustained ingest of 100 MB fields at one site, with expiry, sealing and checked reads.

Making such a field takes longer than saving it. So a few are made once, and each field that is
sent is one of them, drawn by its key, with a date, a level and a reference value of its own.

A writer starts a new simulation every `--run-steps`, as if its volumes had filled. Thus a short
trial on small disks seals each field once, as a site with a long window does. The writers' first
simulations differ in length, so that their volumes do not all close together.
"""

import itertools
import mmap
import multiprocessing
import queue
import random
import string
import struct
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np

import cubelake
from cubelake.bench.driving.asking import failure
from cubelake.bench.driving.crew import sleep_until
from cubelake.bench.figures.records import Measurement, Recording, Usage
from cubelake.bench.figures.summary import commonest_causes, waits_by_kind
from cubelake.grib import decode, describe
from cubelake.grib.messages.sections import only_field
from cubelake.grib.synthetic import climate_field
from cubelake.host.files import write_whole

FIRST_DAY = datetime(2020, 1, 1)
PLACES = [[48.86, 2.35], [-33.9, 151.2], [64.1, -21.9], [1.3, 103.8], [-54.8, -68.3], [30.0, 31.2]]
DATE_AT, LEVEL_AT, REFERENCE_AT = 12, 23, 11  # in sections 1, 4 and 5
MARGIN = 2.0  # seconds before its expiry, from which a step may be absent from an answer
PATIENCE = 60.0  # seconds after the end, in which a writer may still send what was due
RETURN_WAIT = 180.0  # seconds after that, in which all that was saved must be readable


@dataclass(frozen=True)
class Trial:
    access: dict[str, Any]
    files: list[Path]
    writers: int  # of all generators
    levels: int
    run_steps: int
    window: float
    interval: float  # between a writer's steps; 0 for no pause
    start: float
    end: float
    expires_whole: bool = False  # The window begins at a run's end, for all its steps.

    def life_of(self, day: int) -> float:
        return self.window + self.expires_whole * (self.run_steps - 1 - day) * self.interval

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
    record: Measurement


def make_files(folder: Path, nside: int, count: int) -> list[Path]:
    folder.mkdir(parents=True, exist_ok=True)
    files = [folder / f"{nside}-{seed}.grib" for seed in range(count)]
    for seed, path in enumerate(files):
        if not path.exists():
            write_whole(path, climate_field("icon", "t", FIRST_DAY, nside=nside, seed=seed))
    return files


class Fields:
    """Makes any of the trial's fields in place. Processes share every page but the first."""

    def __init__(self, trial: Trial) -> None:
        self._trial, self._messages = trial, []
        for path in trial.files:
            with path.open("rb") as file:
                mapped = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_COPY)
            self._messages.append(memoryview(mapped))
        self._references = [describe(message).packing.reference for message in self._messages]

    def make(self, expver: str, day: int, level: int) -> memoryview:
        file, shift = self._trial.recipe(expver, day, level)
        field, when = only_field(self._messages[file]), FIRST_DAY + timedelta(day)
        struct.pack_into(">H2B", field.identification, DATE_AT, *when.timetuple()[:3])
        struct.pack_into(">BI", field.product, LEVEL_AT, 0, 100 * level)
        struct.pack_into(">f", field.representation, REFERENCE_AT, self._references[file] + shift)
        return self._messages[file]


def steps_of(trial: Trial, writer: int) -> Iterator[tuple[str, int]]:
    """Each step's expver and day. No two writers of a trial share an expver."""
    first_day = trial.run_steps * writer // trial.writers
    for number in itertools.count(int(trial.start) * 1009 + writer, trial.writers):
        expver = "".join(string.ascii_lowercase[number // 26**place % 26] for place in range(4))
        yield from ((expver, day) for day in range(first_day, trial.run_steps))
        first_day = 0


def write(trial: Trial, writer: int, events: "multiprocessing.Queue[Saved | Measurement]") -> None:
    lake, fields = cubelake.connect(**trial.access), Fields(trial)
    first_due = trial.start + trial.interval * writer / trial.writers
    for number, (expver, day) in enumerate(steps_of(trial, writer)):
        due = first_due + number * trial.interval if trial.interval else max(first_due, time.time())
        if due >= trial.end:
            return
        sleep_until(due)
        while time.time() < trial.end + PATIENCE:
            try:
                size, life = 0, f"{trial.life_of(day):.0f}s"
                with lake.step(expires=life, set={"expver": expver}) as step:
                    for level in range(1, trial.levels + 1):
                        step.put(message := fields.make(expver, day, level))
                        size += len(message)
                (receipt,) = step.receipt.steps
                if receipt.status not in ("saved", "replayed"):
                    raise click.ClickException(f"the receipt says {receipt.status}")
                events.put(Saved(expver, day, size, due, time.time(), receipt.expires))
                break
            except cubelake.CubelakeError as error:  # A run with a gap could not be read whole.
                events.put(failure("ingest", due, 0, error))
                time.sleep(1)
        else:
            events.put(Measurement("ingest", due, 0, 0, "failed", cause="it was never saved"))


class Observer:
    """Follows the writers, and reads what they have saved."""

    def __init__(self, trial: Trial) -> None:
        self.saved: list[Saved] = []
        self.answers: list[Answer] = []  # of points, to be checked afterwards
        self.records: list[Measurement] = []
        self._trial, self._fields = trial, Fields(trial)
        self._lake = cubelake.connect(**trial.access)

    def follow(self, events: "multiprocessing.Queue[Any]", writers: list[Any]) -> None:
        while any(writer.is_alive() for writer in writers) or not events.empty():
            try:
                event = events.get(timeout=0.1)
            except queue.Empty:
                continue
            if isinstance(event, Saved):
                self.saved.append(event)
                event = Measurement("ingest", event.due, 0, event.acknowledged - event.due, "ok")
            self.records.append(event)
        if any(writer.exitcode for writer in writers):
            raise click.ClickException("a writer died")

    def read(self, rate: float, ask: Callable[[Saved, int, float], None]) -> None:
        """One request at a time, each timed from when it was due."""
        trial = self._trial
        for due in itertools.count(trial.start + random.random() / rate, 1 / rate):
            if due >= trial.end:
                return
            sleep_until(due)
            soon = time.time() + MARGIN + trial.window / 8
            if live := [step for step in self.saved if step.expires > soon]:
                ask(random.choice(live), random.randint(1, trial.levels), due)

    def read_all_that_lives(self) -> None:
        """A point of each series, and its last field. The site may still be coming back."""
        give_up = time.time() + RETURN_WAIT
        for step in {step.expver: step for step in self.saved}.values():
            for level, ask in itertools.product(
                range(1, self._trial.levels + 1), (self.extract, self.download)
            ):
                while step.expires > time.time() + MARGIN + self._trial.window / 8:
                    ask(step, level, time.time())
                    if (record := self.records[-1]).outcome in ("ok", "wrong"):
                        break
                    if time.time() > give_up:
                        record.outcome = "wrong"  # It was saved, and cannot be read.
                        break
                    time.sleep(1)

    def download(self, step: Saved, level: int, due: float) -> None:
        date = f"{FIRST_DAY + timedelta(step.day):%Y%m%d}"
        request = {"expver": step.expver, "param": "t", "levelist": level, "date": date}
        try:
            message = self._lake.download(request)
        except cubelake.CubelakeError as error:
            self.records.append(failure("download", due, 0, error))
            return
        record = Measurement("download", due, 0, time.time() - due, "ok")
        if message != self._fields.make(step.expver, step.day, level).tobytes():
            record.outcome, record.cause = "wrong", "it has other bytes"
        self.records.append(record)

    def extract(self, step: Saved, level: int, due: float) -> None:
        point = {"type": "timeseries", "points": [random.choice(PLACES)]}
        request = {"expver": step.expver, "param": "t", "levelist": level, "date": "all"}
        sent = time.time()
        try:
            (series,) = self._lake.extract(request, feature=point).series()
        except cubelake.CubelakeError as error:
            self.records.append(failure("point", due, sent - due, error))
            return
        days = (series.times.astype("M8[D]") - np.datetime64(FIRST_DAY, "D")).astype(int).tolist()
        cell, values = int(series.index[0]), series.values[:, 0]
        self.records.append(
            record := Measurement("point", due, sent - due, time.time() - due, "ok")
        )
        self.answers.append(Answer(step.expver, level, cell, days, values, record))


def check(trial: Trial, saved: list[Saved], answers: list[Answer]) -> None:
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
        record, days = answer.record, set(answer.days)
        if answer.values.tobytes() != np.array(expected).tobytes():
            record.outcome, record.cause = "wrong", "it has other values"
        if any(
            step.day not in days
            for step in saved
            if step.expver == answer.expver
            and step.acknowledged < record.due + record.late
            and step.expires > record.due + record.wait + MARGIN
        ):
            record.outcome, record.cause = "wrong", "it lacks a saved step"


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
@click.option("--expire-whole", is_flag=True, help="Count the window from the end of a step's run.")
@click.option("--run-steps", default=20, help="Of one simulation.")
@click.option("--reads", default=5.0, help="Point series a second.")
@click.option("--downloads", default=0.0, help="Whole fields a second.")
@click.option("--may-refuse", is_flag=True, help="Fail only on a wrong answer or a lost step.")
@click.option("--distinct", default=3, help="Fields that are made.")
@click.option("--keep", type=Path, default=Path(tempfile.gettempdir()) / "cubelake-true-size")
@click.option("--generators", default=1, help="Machines that run this together.")
@click.option("--generator", default=0, help="Which of them this is.")
@click.option("--records", type=Path, help="A file for `cubelake bench report`.")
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
        count * options["generators"],
        levels,
        options["run_steps"],
        options["window"],
        interval,
        start,
        start + seconds,
        options["expire_whole"],
    )
    processes = multiprocessing.get_context("spawn")
    events, observer = processes.Queue(), Observer(trial)
    own = range(options["generator"], trial.writers, options["generators"])
    writers = [processes.Process(target=write, args=[trial, writer, events]) for writer in own]
    readers = (options["reads"], observer.extract), (options["downloads"], observer.download)
    threads = [threading.Thread(target=observer.read, args=one) for one in readers if one[0]]
    for worker in (*writers, *threads):
        worker.start()
    observer.follow(events, writers)
    for thread in threads:
        thread.join()
    observer.read_all_that_lives()

    saved, records = observer.saved, observer.records
    check(trial, saved, observer.answers)
    if options["records"]:
        an_hour = 3600 * options["reads"] * options["generators"]
        Recording(an_hour, start, seconds, 0, 0, records, Usage()).save(options["records"])
    for name, since in (("whole trial", 0), ("second half", seconds / 2)):
        size = sum(step.size for step in saved if start + since < step.acknowledged <= trial.end)
        click.echo(f"Saved, {name}: {size / 1e9:.1f} GB, {size / 1e6 / (seconds - since):.0f} MB/s")
    for kind, waits in waits_by_kind(records).items():
        click.echo(f"{kind}: {waits.requests}, p50 {waits.p50:.3f} s, p99 {waits.p99:.3f} s")
    if causes := "; ".join(f"{n} x {what}" for what, n in commonest_causes(records).items()):
        if not options["may_refuse"] or any(record.outcome == "wrong" for record in records):
            raise click.ClickException(causes)
        click.echo(causes)
    click.echo(f"All {sum(len(answer.days) for answer in observer.answers)} values were exact.")


if __name__ == "__main__":
    main()
